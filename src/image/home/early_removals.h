// A script that moves finished output away keeps a small disk from filling. While the group is
// away, the script takes only the early copy, so the store must give that file up too.
#pragma once

#include "image/home/early_offer.h"

namespace ferry::image::home {

// The files of the store whose very version the script has taken away, if the ranks may need their
// room. Otherwise they stay, and the return saves them apart. These calls block.
std::vector<local::EarlyCopy> find_files_to_give_up(int top, const std::vector<HeldCopy>& held,
                                                    std::uint64_t free_memory_bytes);
void give_up_files(const local::StoredRoot& stored, int top,
                   const std::vector<local::EarlyCopy>& files);

}  // namespace ferry::image::home
