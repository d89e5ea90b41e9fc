// The removal of a file that had left goes ahead too; see FreedName in image/local/early_list.h.
#include <fcntl.h>
#include <linux/limits.h>

#include <ranges>

#include "base/hang_watch.h"
#include "image/home/early_root.h"
#include "image/home/free_room.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// No search for stores enters a directory of this kind.
std::string aside_directory_name(local::MarkId id) {
  return local::mark_name("old", id);
}

std::string aside_name(const local::FreedName& name) {
  return fmt::format("{:x}-", name.last.inode) + last_name_of(name.path).substr(0, NAME_MAX / 2);
}

}  // namespace

std::vector<std::string> EarlyRoot::freed_names() const {
  const auto names = freed_ | std::views::keys;
  return {names.begin(), names.end()};
}

// A name is on the list before its file goes, and a round may be cut short in between.
void EarlyRoot::forget_names_in_use() {
  const auto is_in_use = [this](const auto& each) {
    const std::optional<FileState> here = look(each.first);
    return here && identity_of(*here) == identity_of(each.second.last);
  };
  has_changed_ |= std::erase_if(freed_, is_in_use) > 0;
}

// `cp -p` over a file leaves only its time of change.
std::optional<FileState> EarlyRoot::idle_version(const std::string& path,
                                                 const FileState& left) const {
  const std::optional<FileState> here = look(path);
  if (!here || here->owner != real_.user()) return std::nullopt;
  const std::optional<FileState> known = has_copy(path, *here) ? find(path)->present : left;
  if (!is_untouched(*here, known)) return std::nullopt;
  if (S_ISDIR(here->mode)) return known;
  return here->changed == known->changed && is_unshared(path) ? known : std::nullopt;
}

bool EarlyRoot::may_free(const std::string& path, const FileStates& removed,
                         Duration unsent) const {
  const auto left = removed.find(path);
  const auto version = left != removed.end() ? idle_version(path, left->second) : std::nullopt;
  if (!version || real_.is_bound(path)) return false;
  if (!S_ISDIR(version->mode)) return version->modified > unsent;
  const auto names = real_.list(path);
  return names && std::ranges::all_of(*names, [&](const std::string& name) {
           return may_free(local::joined(path, name), removed, unsent);
         });
}

// Its files may have been in a closed directory. In one like /tmp, another user may have its name.
Result<Fd> EarlyRoot::open_aside_directory() const {
  const std::string name = aside_directory_name(id_);
  const local::TimedDirectory top = open_directory_of(name);
  if (mkdirat(top.top(), name.c_str(), S_IRWXU) == 0) top.finish_change();
  Fd aside = local::open_below(top.top(), name, O_RDONLY | O_DIRECTORY);
  const std::optional<local::Status> status = local::status_at(aside.get(), "");
  if (!status) return fail_errno("cannot make {}", name);
  if (status->owner == real_.user() && (status->mode & (S_IRWXG | S_IRWXO)) == 0) return aside;
  return fail("{} is open to other users", name);
}

// The script may have opened or replaced the file since the last look at it.
void EarlyRoot::put_aside(const local::FreedName& name, int directory, int aside) {
  const std::string own = last_name_of(name.path);
  const std::string hidden = aside_name(name);
  if (renameat2(directory, own.c_str(), aside, hidden.c_str(), RENAME_NOREPLACE) != 0) return;
  const std::string moved = local::joined(aside_directory_name(id_), hidden);
  if (!is_untouched(look(moved).value_or(FileState()), name.last) ||
      real_.is_open(moved, local::OpenFor::writing)) {
    renameat2(aside, hidden.c_str(), directory, own.c_str(), RENAME_NOREPLACE);
    freed_.erase(name.path);
  } else {
    for (const std::string& path : names_within(name.path)) copies_.erase(path);
  }
  has_changed_ = true;
}

// The script's own removal no longer frees a file that is aside. The smallest go first.
void EarlyRoot::keep_those_that_fit(std::vector<local::FreedName>& names,
                                    const FileStates& removed) const {
  for (local::FreedName& name : names) {
    name.bytes = real_.status_of(name.path).allocated_bytes;
    for (auto each = removed.lower_bound(name.path + '/');
         each != removed.end() && is_within(each->first, name.path); ++each)
      name.bytes += real_.status_of(each->first).allocated_bytes;
  }
  std::ranges::sort(names, {}, &local::FreedName::bytes);
  std::uint64_t bytes = 0;
  for (const local::FreedName& name : freed_ | std::views::values) bytes += name.bytes;
  const auto first_misfit = std::ranges::find_if(names, [&](const local::FreedName& name) {
    bytes += name.bytes;
    return free_bytes_in(open_directory_of(name.path).top()) < free_bytes_per_early_byte * bytes;
  });
  names.erase(first_misfit, names.end());
}

// A marker goes before the files for which it speaks.
Result<> EarlyRoot::free_names(const FileStates& removed, Duration unsent) {
  const auto is_idle = [&](const std::string& path) {
    return may_free(path, removed, unsent) &&
           !(S_ISDIR(real_.status_of(path).mode) && real_.is_worked_in(path));
  };
  std::vector<local::FreedName> names;
  for (const auto& [path, left] : removed) {
    if (removed.contains(local::directory_of(path)) || !is_idle(path)) continue;
    if (const auto last = idle_version(path, left))
      names.emplace_back(path, identity_of(left), *last);
  }
  keep_those_that_fit(names, removed);
  if (names.empty()) return {};
  std::ranges::sort(names, std::greater(), [](const auto& name) { return name.last.modified; });
  const Fd aside = FERRY_TRY(open_aside_directory());
  for (const local::FreedName& name : names) freed_[name.path] = name;
  has_changed_ = true;
  FERRY_TRY(save());
  for (const local::FreedName& name : names) {
    FERRY_TRY(check_not_abandoned());
    const local::TimedDirectory directory = open_directory_of(name.path);
    if (is_idle(name.path)) {
      put_aside(name, directory.top(), aside.get());
      directory.finish_change();
    } else {
      has_changed_ |= freed_.erase(name.path) > 0;
    }
  }
  forget_names_in_use();
  return {};
}

// What is not on the list may be the script's, which put_aside() could not give its name again.
void EarlyRoot::remove_aside_directory() const {
  const std::string name = aside_directory_name(id_);
  const local::TimedDirectory top = open_directory_of(name);
  if (unlinkat(top.top(), name.c_str(), AT_REMOVEDIR) == 0) top.finish_change();
}

Result<> EarlyRoot::delete_removed_files() const {
  if (freed_.empty() || !look(aside_directory_name(id_))) return {};
  const Fd aside = FERRY_TRY(open_aside_directory());
  for (const local::FreedName& name : freed_ | std::views::values)
    FERRY_TRY(local::remove_tree(aside.get(), aside_name(name)));
  remove_aside_directory();
  return {};
}

// A directory comes before what had been taken from it earlier, which then gets its old place.
std::vector<Clash> EarlyRoot::show_removed_files(const std::string& tag) const {
  if (freed_.empty() || !look(aside_directory_name(id_))) return {};
  const Fd aside = open_aside_directory().value_or(Fd());
  const std::string suffix = ".before-" + tag;
  std::map<std::string, std::string> shown;
  std::vector<Clash> clashes;
  for (const auto& [path, name] : freed_) {
    auto above = shown.end();
    for (std::string top = path; top != "." && above == shown.end(); top = local::directory_of(top))
      above = shown.find(top);
    const bool is_highest = above == shown.end();
    const std::string target =
        is_highest ? local::joined(local::directory_of(path),
                                   last_name_of(path).substr(0, NAME_MAX - suffix.size()) + suffix)
                   : local::joined(above->second, local::relative_to(path, above->first));
    const local::TimedDirectory directory = open_directory_of(target);
    if (renameat2(aside.get(), aside_name(name).c_str(), directory.top(),
                  last_name_of(target).c_str(), RENAME_NOREPLACE) != 0)
      continue;
    directory.finish_change();
    if (!is_highest) continue;
    shown[path] = target;
    clashes.push_back({.path = path, .other_path = target, .job_has_name = true});
  }
  remove_aside_directory();
  return clashes;
}

std::vector<Clash> show_removed_files(const std::string& root, local::MarkId id,
                                      std::uint64_t job) {
  if (local::read_early_list(root, id).value_or(local::EarlyList()).freed.empty()) return {};
  const Result<EarlyRoot> early = EarlyRoot::open(root, id);
  return early ? early->show_removed_files(tag_of(job)) : std::vector<Clash>();
}

}  // namespace ferry::image::home
