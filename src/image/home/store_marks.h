// How a store that stays after its job shows what has been done with it. These calls block.
#pragma once

#include "image/local/record.h"

namespace ferry::image::home {

enum class StoreMark : std::uint8_t {
  settled,  // its files have had their real names on this node, and the user may remove them
  kept,     // its files are at home
};

Result<> set_mark(const local::StoredRoot& root, StoreMark mark);
bool has_mark(const local::StoredRoot& root, StoreMark mark);
std::optional<Duration> time_of_mark(const local::StoredRoot& root, StoreMark mark);

// What the copy held when its ranks had ended. Whatever is missing later, the job has not removed.
Result<> write_inventory(const local::StoredRoot& root, const local::FileStates& files);  // once
local::FileStates read_inventory(const local::StoredRoot& root);  // empty if there is none

// Of these files of the copy and of the store's own, as far as the user may.
void set_access_times(const local::StoredRoot& root, const local::FileStates& files, Duration time);

}  // namespace ferry::image::home
