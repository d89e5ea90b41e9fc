// Tells the return which of the node's files are early copies; see early_copies.h.
#include <fcntl.h>

#include <ranges>

#include "image/home/early_root.h"
#include "image/home/free_room.h"
#include "image/home/planning.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

bool is_same_file(const EarlyCopy& copy, const Versions& versions) {
  const auto lineage = versions.lineages.find(copy.path);
  return lineage != versions.lineages.end() && copy.is_copy_of(lineage->second);
}

// A directory is known only by its lineage.
bool is_up_to_date(const EarlyCopy& copy, const Versions& versions) {
  const FileState* after = find(versions.after, copy.path);
  return after != nullptr && copy.present && !copy.next && is_unchanged(*copy.present, *after) &&
         (!is_directory(after) || is_same_file(copy, versions));
}

// A rename of a directory leaves the times of its entries as they were.
bool lies_in_same_directories(const EarlyRoot& early, std::string path, const Versions& versions) {
  while ((path = local::directory_of(path)) != ".") {
    const EarlyCopy* directory = early.find(path);
    if (directory != nullptr && versions.after.contains(path) &&
        !is_same_file(*directory, versions))
      return false;
  }
  return true;
}

// The disk has got the file's new times, and not all its data.
bool lacks_data(const EarlyRoot& early, const EarlyCopy& copy, const FileState& after,
                const Versions& versions) {
  const FileState& whole = *copy.present;
  const FileState* left = find(versions.before, copy.path);
  if (have_equal_contents(after, whole)) return false;
  return (after.size < whole.size && after.size % (4 * kibibyte) == 0) ||
         after.contents_digest == 0 ||
         (after.size < whole.size && early.real().starts_with(copy.path, after)) ||
         (is_same_file(copy, versions) && (after.modified == whole.modified ||
                                           (left != nullptr && have_equal_contents(after, *left))));
}

// That, or a file or a directory whose last change came before the copy's version.
bool shows_lost_write(const EarlyRoot& early, const EarlyCopy& copy, const Versions& versions) {
  if (!copy.present || !S_ISREG(copy.present->mode)) return false;
  const FileState& whole = *copy.present;
  const FileState* after = find(versions.after, copy.path);
  if (after != nullptr && S_ISREG(after->mode) && lacks_data(early, copy, *after, versions))
    return true;
  std::string nearest = copy.path;
  while (nearest != "." && !versions.after.contains(nearest))
    nearest = local::directory_of(nearest);
  const Duration made =
      after != nullptr ? whole.modified : std::min(whole.modified, copy.lineage.own.born);
  return versions.after.contains(nearest) && versions.after.at(nearest).changed < made &&
         !(after != nullptr && have_equal_contents(*after, whole)) &&
         lies_in_same_directories(early, copy.path, versions);
}

// The group may have removed a file whose successor the disk has not got.
bool has_lost_writes(const EarlyRoot& early, const Versions& versions) {
  const auto is_blank_and_unknown = [&](const auto& file) {
    const auto& [path, after] = file;
    const FileState* before = find(versions.before, path);
    return S_ISREG(after.mode) && after.contents_digest == 0 && early.find(path) == nullptr &&
           (before == nullptr || !have_equal_contents(*before, after));
  };
  return versions.was_cut_off &&
         (std::ranges::any_of(versions.after, is_blank_and_unknown) ||
          std::ranges::any_of(early.copies() | std::views::values, [&](const auto& copy) {
            return shows_lost_write(early, copy, versions);
          }));
}

// Without early copies, the return would have had the room that the outdated ones take. One that
// has replaced a file which left goes only if it has grown beyond that, and all fits then.
void make_room(EarlyRoot& early, const Versions& versions) {
  std::uint64_t needed_bytes = mebibyte;
  for (const auto& [path, after] : versions.after) {
    const FileState* before = find(versions.before, path);
    const EarlyCopy* copy = early.find(path);
    if (copy != nullptr ? !is_up_to_date(*copy, versions)
                        : before == nullptr || !have_equal_contents(*before, after))
      needed_bytes += versions.details.at(path).allocated_bytes;
  }
  std::set<std::string> added;
  std::set<std::string> grown;
  std::uint64_t grown_bytes = 0;
  for (const auto& [path, copy] : early.copies()) {
    if (!copy.present || early.is_missing(path) || is_up_to_date(copy, versions)) continue;
    if (copy.is_new) added.insert(path);
    if (copy.is_new || copy.present->size <= copy.left_bytes || !early.is_unshared(path) ||
        !versions.after.contains(path) || !versions.before.contains(path) ||
        is_unchanged(versions.before.at(path), versions.after.at(path)))
      continue;
    grown.insert(path);
    grown_bytes += copy.present->size;
  }
  const int top = early.real().top();
  const auto missing_bytes = [&] {
    const std::uint64_t free_bytes = std::min(free_bytes_in(top), needed_bytes);
    return needed_bytes - room_under_quota(top, free_bytes).value_or(free_bytes);
  };
  if ((added.empty() && grown.empty()) || missing_bytes() == 0) return;
  early.withdraw(added);
  syncfs(top);  // btrfs frees the room only now, and the return's own sync reports an error
  if (const std::uint64_t bytes = missing_bytes(); bytes == 0 || bytes > grown_bytes) return;
  early.withdraw(grown);
  syncfs(top);
}

// The version that the node has, with the times that tell whether somebody has touched it since. A
// restore from a backup leaves only the contents.
Result<std::optional<FileState>> find_version(const RealFiles& real, const EarlyCopy& copy,
                                              const FileState& here) {
  if (copy.present && looks_like(here, *copy.present)) return copy.present;
  for (const std::optional<FileState>& version : {copy.next, copy.present}) {
    if (!version || !S_ISREG(here.mode) || here.size != version->size) continue;
    const std::optional<FileState> read = FERRY_TRY(real.read(copy.path));
    if (read && have_equal_contents(*read, *version)) return version;
  }
  return std::nullopt;
}

// The copies that have lost their names, and are in the root under others.
Result<std::set<Identity>> find_renamed(const EarlyRoot& early) {
  std::set<std::uint64_t> inodes;
  for (const auto& [path, copy] : early.copies()) {
    if (copy.present && copy.present->born != Duration() && early.is_missing(path))
      inodes.insert(copy.present->inode);
  }
  std::set<Identity> found;
  if (inodes.empty()) return found;
  for (const auto& [inode, path] : early.real().find(inodes)) {
    if (const auto state = FERRY_TRY(early.real().stat(path))) found.insert(identity_of(*state));
  }
  return found;
}

class BaseReader {
 public:
  BaseReader(const EarlyRoot& early, const Versions& versions, std::set<Identity> renamed)
      : early_(early), given_(versions), renamed_(std::move(renamed)) {}

  Result<EarlyBase> run(bool keeps_outdated_copies) {
    find_separate_copies();
    for (const EarlyCopy& copy : early_.copies() | std::views::values) {
      if (!copy.is_new && copy.present && S_ISDIR(copy.present->mode)) {
        if (copy.is_used_up && early_.is_missing(copy.path))
          base_.used_up_directories.insert(copy.path);
        continue;
      }
      const std::optional<FileState> here = FERRY_TRY(early_.real().stat(copy.path));
      if (here) FERRY_TRY(read_present(copy, *here));
      if (!here && copy.present) read_missing(copy);
      if (keeps_outdated_copies && here && !S_ISDIR(here->mode) && !is_up_to_date(copy, given_))
        base_.to_keep.insert(copy.path);
    }
    return std::move(base_);
  }

 private:
  // A copy in an inode of its own has taken the place of the file that left, whose other names on
  // the node are then only outdated ones.
  void find_separate_copies() {
    std::set<std::uint64_t> copied;
    for (const auto& [path, copy] : early_.copies()) {
      const FileState* after = find(given_.after, path);
      if (after == nullptr || is_directory(after) || !copy.present) continue;
      const local::FileDetail& detail = given_.details.at(path);
      if (detail.original == identity_of(*copy.present) ||
          !(is_up_to_date(copy, given_) || is_same_file(copy, given_)))
        continue;
      copied.insert(after->inode);
      if (detail.links > 1) base_.split_inodes.insert(after->inode);
    }
    for (const auto& [path, after] : given_.after) {
      if (!is_directory(&after) && copied.contains(after.inode))
        base_.versions->details.at(path).original = {};
    }
  }

  bool is_split(const std::string& path) const {
    const FileState* after = find(given_.after, path);
    return after != nullptr && base_.split_inodes.contains(after->inode);
  }

  // The return may write in place only over a copy of that very file. A link or a reader of the
  // script's must keep any other.
  void count_as_left(const EarlyCopy& copy, const FileState& version) {
    base_.paths.insert(copy.path);
    base_.versions->before[copy.path] = version;
    if (given_.after.contains(copy.path) && !is_split(copy.path) &&
        (is_up_to_date(copy, given_) || is_same_file(copy, given_)))
      base_.versions->details.at(copy.path).original = identity_of(version);
  }

  // The script's work on the group's last version is the later one.
  void count_as_used_up(const EarlyCopy& copy) {
    count_as_left(copy, *copy.present);
    base_.used_up.insert(copy.path);
  }

  // A copy that is up to date looks like the work of a return that was cut short, which the plan
  // knows how to finish.
  Result<> read_present(const EarlyCopy& copy, const FileState& here) {
    std::optional<FileState> version = FERRY_TRY(find_version(early_.real(), copy, here));
    if (!version) {
      read_changed(copy, here);
      return {};
    }
    if (S_ISDIR(here.mode)) version->modified = here.modified;
    const FileState* after = find(given_.after, copy.path);
    const bool is_current = after != nullptr && is_unchanged(*version, *after);
    if (is_current) base_.named[copy.path] = *after;
    if (!is_current || is_directory(after)) count_as_left(copy, *version);
    return {};
  }

  // A write to one copy of a file with several names has missed the others, and is a conflict.
  void read_changed(const EarlyCopy& copy, const FileState& here) {
    if (copy.present && copy.next && identity_of(here) == identity_of(*copy.next)) {
      base_.half_written.insert(identity_of(here));
      count_as_left(copy, *copy.present);
    } else if (copy.is_used_up && is_up_to_date(copy, given_) &&
               !(identity_of(here) == identity_of(*copy.present) && is_split(copy.path))) {
      count_as_used_up(copy);
    }
  }

  // The script may have renamed it, or a return that was cut short its directory. If the group has
  // another file under that name by now, the name is simply free.
  void read_missing(const EarlyCopy& copy) {
    const bool is_renamed = renamed_.contains(identity_of(*copy.present));
    const FileState* left = find(given_.before, copy.path);
    const FileState* after = find(given_.after, copy.path);
    if (copy.is_used_up && is_up_to_date(copy, given_)) {
      count_as_used_up(copy);
    } else if (is_renamed &&
               (after == nullptr || is_up_to_date(copy, given_) || is_same_file(copy, given_))) {
      count_as_left(copy, *copy.present);
    } else if (is_renamed || (left != nullptr && after != nullptr && is_unchanged(*left, *after))) {
      base_.versions->before.erase(copy.path);
    }
  }

  const EarlyRoot& early_;
  const Versions& given_;
  const std::set<Identity> renamed_;
  EarlyBase base_{.versions = given_};
};

// Whether this group has carried the very file or directory that another job's has removed.
bool has_carried(const Versions& versions, const local::FreedName& name) {
  const FileState* carried = find(versions.before, name.path);
  return carried != nullptr && (identity_of(*carried) == name.original ||
                                identity_of(*carried) == identity_of(name.last));
}

// Another job's copy takes a name that is not free only from the version that left with that job.
// A file whose contents are older than its inode was such a copy itself.
bool has_superseded(const EarlyCopy& copy, const FileState& carried) {
  return !copy.is_new ||
         (carried.born > carried.modified && carried.modified < copy.present->modified);
}

}  // namespace

Result<EarlyBase> read_early_base(const std::string& root, local::MarkId id,
                                  const Versions& given) {
  if (FERRY_TRY(local::read_early_list(root, id)).is_empty()) return EarlyBase();
  EarlyRoot early = FERRY_TRY(EarlyRoot::open(root, id));
  Versions versions = given;
  for (const std::string& path : early.freed_names()) local::erase_tree(versions.before, path);
  if (versions.is_whole) FERRY_TRY(early.delete_removed_files());
  // Without this, a second delivery would bring back what the script has used up. It says so then.
  std::ignore = early.save();
  const bool is_store_in_doubt = has_lost_writes(early, versions);
  std::vector<EarlyCopy> linked = early.linked_copies();
  if (!is_store_in_doubt) make_room(early, versions);
  EarlyBase base =
      FERRY_TRY(BaseReader(early, versions, FERRY_TRY(find_renamed(early))).run(is_store_in_doubt));
  for (const auto& [path, left] : given.before) {
    if (!versions.before.contains(path)) base.freed.insert(path);
  }
  if (!is_store_in_doubt && versions.is_whole) base.linked = std::move(linked);
  return base;
}

std::optional<Versions> heed_others_early_copies(const std::string& root, local::MarkId id,
                                                 const Versions& versions,
                                                 std::set<std::string>& removed) {
  std::optional<Versions> rest;
  for (const local::MarkId other : local::early_lists_in(root)) {
    if (other == id) continue;
    const auto list = local::read_early_list(root, other).value_or(local::EarlyList());
    std::set<std::string> freed;
    for (const local::FreedName& name : list.freed) {
      if (has_carried(versions, name)) freed.insert(name.path);
    }
    for (const auto& [path, before] : versions.before) {
      if (!freed.empty() && is_at_or_below(path, freed)) removed.insert(path);
    }
    for (const EarlyCopy& copy : list.copies) {
      const FileState* before = find(versions.before, copy.path);
      const FileState* after = find(versions.after, copy.path);
      if (before == nullptr || after == nullptr || is_directory(after) || !copy.present ||
          !is_unchanged(*before, *after) ||
          !(is_at_or_below(copy.path, freed) || has_superseded(copy, *before)))
        continue;
      if (!rest) rest = versions;
      rest->before.erase(copy.path);
      rest->after.erase(copy.path);
    }
  }
  return rest;
}

}  // namespace ferry::image::home
