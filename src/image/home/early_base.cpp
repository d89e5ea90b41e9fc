// Tells the return which of the node's files are early copies; see early_copies.h.
#include <sys/statvfs.h>

#include "image/home/early_copies.h"
#include "image/home/early_offer.h"
#include "image/home/planning.h"
#include "image/local/early_list.h"

namespace ferry::image::home {
namespace {

using local::EarlyCopy;

bool is_up_to_date(const EarlyCopy& copy, const Versions& versions) {
  const FileState* after = find(versions.after, copy.path);
  return after != nullptr && copy.present && !copy.next && is_unchanged(*copy.present, *after);
}

// Without early copies, the return would have had the room that the outdated ones take.
void make_room(const RealFiles& real, local::MarkId id, const local::EarlyList& list,
               const Versions& versions) {
  std::set<std::string> current;
  for (const EarlyCopy& copy : list.copies) {
    if (is_up_to_date(copy, versions)) current.insert(copy.path);
  }
  std::uint64_t needed_bytes = mebibyte;
  for (const auto& [path, after] : versions.after) {
    const FileState* before = find(versions.before, path);
    if (!current.contains(path) && (before == nullptr || !have_equal_contents(*before, after)))
      needed_bytes += versions.details.at(path).allocated_bytes;
  }
  struct statvfs disk{};
  if (fstatvfs(real.top(), &disk) != 0 || disk.f_bavail * disk.f_frsize >= needed_bytes) return;
  withdraw_early_copies(real.root(), id, [&](const auto& path) { return !current.contains(path); });
}

// The version that the node has, with the times that tell whether somebody has touched it since. A
// restore from a backup leaves only the contents.
Result<std::optional<FileState>> find_version(const RealFiles& real, const EarlyCopy& copy,
                                              const FileState& here) {
  if (copy.present && looks_like(here, *copy.present)) return copy.present;
  if (copy.next && looks_like(here, *copy.next)) {
    FileState named = *copy.next;
    named.changed = here.changed;
    return named;
  }
  for (const std::optional<FileState>& version : {copy.next, copy.present}) {
    if (!version || !S_ISREG(here.mode) || here.size != version->size) continue;
    const std::optional<FileState> read = FERRY_TRY(real.read(copy.path));
    if (read && have_equal_contents(*read, *version)) return version;
  }
  return std::nullopt;
}

// The copies that have lost their names, and are in the root under others.
Result<std::set<Identity>> find_renamed(const RealFiles& real, const local::EarlyList& list) {
  std::set<std::uint64_t> inodes;
  for (const EarlyCopy& copy : list.copies) {
    if (copy.present && copy.present->born != Duration() && !FERRY_TRY(real.stat(copy.path)))
      inodes.insert(copy.present->inode);
  }
  std::set<Identity> found;
  if (inodes.empty()) return found;
  for (const auto& [inode, path] : real.find(inodes)) {
    if (const auto state = FERRY_TRY(real.stat(path))) found.insert(identity_of(*state));
  }
  return found;
}

// The group's files of which the node has a separate copy for each of several names.
std::set<std::uint64_t> find_split_inodes(const local::EarlyList& list, const Versions& versions) {
  std::set<std::uint64_t> copied;
  std::set<std::uint64_t> split;
  for (const EarlyCopy& copy : list.copies) {
    const FileState* after = find(versions.after, copy.path);
    if (after != nullptr && !copied.insert(after->inode).second) split.insert(after->inode);
  }
  return split;
}

bool is_split(const std::string& path, const EarlyBase& base) {
  const FileState* after = find(base.versions->after, path);
  return after != nullptr && base.split_inodes.contains(after->inode);
}

// The group's file of that name descends from the copy if it did from the file that left.
void count_as_left(const std::string& path, const FileState& version, EarlyBase& base) {
  base.paths.insert(path);
  Versions& versions = *base.versions;
  const FileState* left = find(versions.before, path);
  const auto detail = versions.details.find(path);
  if (detail != versions.details.end() && !is_split(path, base) &&
      (left != nullptr ? detail->second.original == identity_of(*left)
                       : !detail->second.original &&
                             is_directory(&version) == is_directory(find(versions.after, path))))
    detail->second.original = identity_of(version);
  versions.before[path] = version;
}

}  // namespace

// A copy that is up to date looks like the work of a return that was cut short, which the plan
// knows how to finish.
Result<EarlyBase> read_early_base(const std::string& root, local::MarkId id,
                                  const Versions& versions, Site site) {
  const local::EarlyList list = FERRY_TRY(local::read_early_list(root, id));
  if (list.copies.empty()) return EarlyBase();
  const RealFiles real = FERRY_TRY(RealFiles::open(root));
  make_room(real, id, list, versions);
  const std::set<Identity> renamed = FERRY_TRY(find_renamed(real, list));
  EarlyBase base{.versions = versions, .split_inodes = find_split_inodes(list, versions)};
  for (const EarlyCopy& copy : list.copies) {
    const std::optional<FileState> here = FERRY_TRY(real.stat(copy.path));
    const FileState* after = find(versions.after, copy.path);
    std::optional<FileState> version;
    if (here) version = FERRY_TRY(find_version(real, copy, *here));
    // The script may have renamed it, or a return that was cut short its directory.
    if (!here && copy.present && renamed.contains(identity_of(*copy.present))) {
      count_as_left(copy.path, *copy.present, base);
      continue;
    }
    if (here && !version && copy.present && copy.next &&
        identity_of(*here) == identity_of(*copy.next)) {
      base.half_written.insert(identity_of(*here));
      count_as_left(copy.path, *copy.present, base);
    }
    // The script has removed or changed the group's last version, so its work is the later one.
    // A write to one copy of a file with several names has missed the others, and is a conflict.
    if (!version && site == Site::kept && is_up_to_date(copy, versions) &&
        !(here && identity_of(*here) == identity_of(*copy.present) && is_split(copy.path, base)))
      count_as_left(copy.path, *copy.present, base);
    if (!version) continue;
    if (here && S_ISDIR(here->mode)) version->modified = here->modified;
    const bool is_current = after != nullptr && is_unchanged(*version, *after);
    if (is_current) base.named[copy.path] = *after;
    if (!is_current || is_directory(after)) count_as_left(copy.path, *version, base);
  }
  return base;
}

}  // namespace ferry::image::home
