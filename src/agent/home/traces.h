// Whether a first node still has what it took from a copy that was kept. Its user may have moved or
// changed those files since, which is no loss.
#pragma once

#include "image/home/parcel.h"
#include "protocol/home/messages.h"

namespace ferry::agent::home {

protocol::home::Traces traces_of(const image::home::Parcel& parcel);

// On the first node: whether its disk is another or an older one. It blocks.
bool has_lost(const protocol::home::Traces& traces);

}  // namespace ferry::agent::home
