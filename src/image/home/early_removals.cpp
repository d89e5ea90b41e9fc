#include "image/home/early_removals.h"

#include <fcntl.h>

#include "base/log.h"
#include "image/home/free_room.h"
#include "image/local/changes.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/tree_sender.h"

namespace ferry::image::home {
namespace {

constexpr std::uint64_t free_bytes_per_spare_byte = 16;

// By its size and time. The lineage of a copy that the store has offered names the store's inode.
bool is_source_of(int place, const local::EarlyCopy& copy) {
  const std::optional<local::Status> status = local::status_at(place, "");
  return status && identity_of(local::state_of(*status, {}, 0)) == copy.lineage.own &&
         status->links == 1 && status->size == copy.present->size &&
         status->times.modified == copy.present->modified;
}

bool is_idle_source_of(int place, const local::EarlyCopy& copy) {
  return is_source_of(place, copy) && !local::is_open(place, local::OpenFor::writing);
}

}  // namespace

std::vector<local::EarlyCopy> find_files_to_give_up(int top, const std::vector<HeldCopy>& held,
                                                    std::uint64_t free_memory_bytes) {
  std::vector<local::EarlyCopy> files;
  std::uint64_t bytes = 0;
  for (const auto& [copy, is_taken_away] : held) {
    if (!is_taken_away || !copy.present || !S_ISREG(copy.present->mode) ||
        !is_source_of(local::open_below(top, copy.path, O_PATH).get(), copy))
      continue;
    files.push_back(copy);
    bytes += copy.present->size;
  }
  const std::uint64_t free_bytes =
      std::min(free_bytes_in(top), local::is_in_memory(top) ? free_memory_bytes : UINT64_MAX);
  if (free_bytes >= free_bytes_per_spare_byte * bytes) return {};
  std::erase_if(files, [top](const local::EarlyCopy& copy) {
    const Fd place = local::open_below(top, copy.path, O_PATH);
    const auto state = local::read_state_at(
        place.get(), local::status_at(place.get(), "").value_or(local::Status()), copy.path);
    return !state || !local::have_equal_contents(*state, *copy.present);
  });
  return files;
}

// A rank may give the name to a later version at any moment. So the file leaves the tree by a
// rename, and is looked at again where no rank can reach it.
void give_up_files(const local::StoredRoot& stored, int top,
                   const std::vector<local::EarlyCopy>& files) {
  constexpr const char* aside = "given-up";
  if (files.empty()) return;
  const Fd store = local::open_guarded(stored.directory, O_PATH | O_DIRECTORY).value_or(Fd());
  for (const local::EarlyCopy& copy : files) {
    const Fd directory = local::open_below(top, local::directory_of(copy.path), O_PATH);
    const std::string name = last_name_of(copy.path);
    if (!is_idle_source_of(local::open_below(directory.get(), name, O_PATH).get(), copy) ||
        renameat2(directory.get(), name.c_str(), store.get(), aside, RENAME_NOREPLACE) != 0)
      continue;
    const Fd taken(openat(store.get(), aside, O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (is_idle_source_of(taken.get(), copy)) {
      log_info("files: the script has taken {} away, so the ranks' copy goes too",
               local::joined(stored.record.root, copy.path));
    } else if (renameat2(store.get(), aside, directory.get(), name.c_str(), RENAME_NOREPLACE) ==
                   0 ||
               errno != EEXIST) {
      continue;
    }
    unlinkat(store.get(), aside, 0);
  }
}

}  // namespace ferry::image::home
