// A machine that was replaced keeps its files as they were when they left, and its successor gets
// the later ones. So its seals are never lifted. They are noted beyond the job's record, in
// $FERRY_HOME/replaced, and bar that machine for as long as it has one, or a file that is known to
// be outdated.
#pragma once

#include "agent/home/record.h"

namespace ferry::cli {

// Before the job's record goes. It blocks.
Result<> note_replaced_machine(const agent::home::StoreEntry& store);

// A machine that was once replaced has got the newest files of this store's root.
Result<> clear_successor(const agent::home::StoreEntry& store);

// An error if a rank of the new job would begin on such a machine. Only those are asked.
Result<> check_replaced_machines(const protocol::JobSpec& spec);

}  // namespace ferry::cli
