// Which system calls pass a closed gate. A call that this does not know is held.
//
// No call passes that names a local file or locks it. So a rank reaches such files only by the
// descriptors and mappings that it had when the gate closed, and sharing.h has checked those.
#pragma once

#include "image/gate/places.h"
#include "image/trace/call_gate.h"

namespace ferry::image {

// For a thread that is stopped. A path is looked up on another thread, for a limited time.
bool may_pass_gate(const SystemCall& call, const GatePlaces& places);

// These pass too once the job of a parted group is ending, so that its ranks can write their state.
// No rename or removal does, since it could put half of a checkpoint in place of a whole one.
bool may_pass_eased_gate(const SystemCall& call);

}  // namespace ferry::image
