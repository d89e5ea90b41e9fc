// What has happened on a first node while no record kept later jobs off it: it may have lost what
// it took from a kept copy, or have new files under names that the group has removed.
#pragma once

#include "image/home/parcel.h"
#include "protocol/home/messages.h"

namespace ferry::agent::home {

protocol::home::Traces traces_of(const image::home::Parcel& parcel);  // it blocks

// On the first node, once it has the files of that root. It blocks.
enum class HasReceipt : bool { no, yes };
std::optional<protocol::home::Whereabouts> whereabouts_of(const std::string& root,
                                                          HasReceipt has_receipt);

// On the holder, in the stores, for a later traces_of(). It blocks.
void save_whereabouts(const image::home::Parcel& parcel, const protocol::home::Summary& summary);

// On the first node. It goes by the disk's receipt, and guesses from times only for a disk that has
// not taken one. A file that somebody has moved or changed is not lost. It blocks.
protocol::home::Summary look_for(const protocol::home::Traces& traces);

// The parcel without its removals of these absolute paths.
image::home::Parcel sparing(image::home::Parcel parcel, const std::vector<std::string>& paths);

}  // namespace ferry::agent::home
