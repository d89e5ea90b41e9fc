// Early copies are only a help, so they leave the room that the job and the return may need.
#include <sys/statvfs.h>

#include "image/home/early_root.h"
#include "image/home/free_room.h"
#include "image/local/tree_sender.h"

namespace ferry::image::home {
namespace {

// Without ferry, the script's node would have the group's files too. But ranks that work there in a
// store have them a second time, and may fill the rest at any moment. Copies go again when half of
// this is left.
constexpr std::uint64_t ranks_bytes_per_added_byte = 16;

std::uint64_t bytes_beyond(std::uint64_t bytes, std::uint64_t left_bytes) {
  return bytes - std::min(bytes, left_bytes);
}

}  // namespace

EarlyRoom::EarlyRoom(const EarlyRoot& root, const EarlyNeighbours& neighbours,
                     const std::set<std::string>& leaving)
    : root_(root), neighbours_(neighbours) {
  std::uint64_t largest_bytes = 0;
  for (const auto& [path, copy] : root.copies()) {
    if (!copy.present || root.is_missing(path) || leaving.contains(path)) continue;
    ++count_;
    bytes_ += copy.present->size;
    added_bytes_ += bytes_beyond(copy.present->size, copy.left_bytes);
    if (copy.present->size > largest_bytes) largest_ = path;
    largest_bytes = std::max(largest_bytes, copy.present->size);
  }
}

// A rank may arrive at any time, and must then find the memory.
bool EarlyRoom::leaves_room_for_ranks(int directory, std::uint64_t draft_bytes,
                                      std::uint64_t wanted_bytes) const {
  const std::uint64_t needed_bytes = draft_bytes + wanted_bytes;
  return (!neighbours_.are_ranks_here || free_bytes_in(directory) >= needed_bytes) &&
         (!local::is_in_memory(directory) || neighbours_.free_memory_bytes() >= needed_bytes);
}

bool EarlyRoom::book(int directory, const std::vector<const OfferedFile*>& files) {
  std::uint64_t draft_bytes = 0;
  std::uint64_t bytes = bytes_;
  std::uint64_t added_bytes = added_bytes_;
  for (const OfferedFile* file : files) {
    const EarlyCopy* copy = root_.is_missing(file->path) ? nullptr : root_.find(file->path);
    const std::uint64_t old_bytes = copy != nullptr && copy->present ? copy->present->size : 0;
    const std::uint64_t left_bytes = file->left ? file->left->size : 0;
    draft_bytes += file->state.size;
    bytes = bytes_beyond(bytes + file->state.size, old_bytes);
    added_bytes = bytes_beyond(added_bytes + bytes_beyond(file->state.size, left_bytes),
                               bytes_beyond(old_bytes, left_bytes));
  }
  struct statvfs disk{};
  const std::uint64_t count = count_ + files.size();
  if (fstatvfs(directory, &disk) != 0 ||
      (disk.f_files > 0 && disk.f_favail <= free_bytes_per_early_byte * (count + 16)) ||
      free_bytes_in(directory) < draft_bytes + free_bytes_per_early_byte * bytes ||
      !leaves_room_for_ranks(directory, draft_bytes, ranks_bytes_per_added_byte * added_bytes))
    return false;
  count_ = count;
  bytes_ = bytes;
  added_bytes_ = added_bytes;
  return true;
}

bool EarlyRoom::is_short() const {
  const local::TimedDirectory directory = root_.open_directory_of(largest_);
  return added_bytes_ > 0 && directory.top() >= 0 &&
         !leaves_room_for_ranks(directory.top(), 0, ranks_bytes_per_added_byte / 2 * added_bytes_);
}

}  // namespace ferry::image::home
