#include "image/local/writers.h"

#include <fcntl.h>

#include "base/timeouts/file_systems.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

void add_shared_mappings(int pid, std::set<std::uint64_t>& inodes) {
  const std::string maps = read_proc(pid, "maps").value_or("");
  for (const std::string_view line : lines_of(maps)) {
    const auto words = words_of(line);
    if (words.size() > 4 && words[1].ends_with('s')) inodes.insert(leading_number(words[4]));
  }
}

// A stat() of the descriptor could wait for a file server. Before Linux 5.14 fdinfo has no inode
// number, which gives 0.
void add_written(int pid, std::set<std::uint64_t>& inodes, std::set<std::uint64_t>& locked) {
  for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
    const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
    if ((leading_number(value_after(info, "flags:"), 8) & O_ACCMODE) == O_RDONLY) continue;
    const std::uint64_t inode = leading_number(value_after(info, "ino:"));
    inodes.insert(inode);
    if (info.find(" WRITE ") != info.npos) locked.insert(inode);  // in a line "lock:"
  }
}

}  // namespace

Writers::Writers(std::span<const int> ancestors, bool are_frozen) {
  for (const int ancestor : ancestors) {
    for (const int pid : with_descendants(ancestor)) {
      add_shared_mappings(pid, mapped_);
      if (!are_frozen) add_written(pid, open_, locked_);
    }
  }
}

// A second store through a mapping leaves no time. A write() sets the time before it copies, so it
// may still be under way. And a change within the same tick of the clock leaves the same time.
bool Writers::shows_changes(const Status& status) const {
  const Duration changed = status.times.changed;
  if (is_mapped(status)) return false;
  if (open_.contains(status.id.inode) || open_.contains(0))
    return changed < looked_ - timeouts::longest_write_call;
  return is_from_earlier_tick(status);
}

bool Writers::is_from_earlier_tick(const Status& status) const {
  return is_before_tick_of(looked_, status.times.changed);
}

}  // namespace ferry::image::local
