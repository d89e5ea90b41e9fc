#include "image/home/early_root.h"

#include <fcntl.h>

#include <ranges>

#include "base/hang_watch.h"
#include "base/random.h"
#include "image/local/in_time.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

std::uint64_t this_agent() {
  static const std::uint64_t number = random_number();
  return number;
}

bool is_announced_version(const FileState& here, const FileState& next) {
  if (next.inode != 0) return looks_like(here, next);
  return (here.mode & S_IFMT) == (next.mode & S_IFMT) &&
         (S_ISDIR(here.mode) || (here.size == next.size && here.modified == next.modified));
}

}  // namespace

std::string top_among(const std::set<std::string>& paths, std::string path) {
  while (paths.contains(local::directory_of(path))) path = local::directory_of(path);
  return path;
}

bool is_untouched(const FileState& here, const std::optional<FileState>& known) {
  return known && looks_like(here, *known) && have_equal_rights(here, *known);
}

EarlyRoot::EarlyRoot(RealFiles real, local::MarkId id, const local::EarlyList& list)
    : real_(std::move(real)), id_(id), generation_(list.generation) {
  for (const EarlyCopy& copy : list.copies) copies_[copy.path] = copy;
  for (const local::FreedName& name : list.freed) freed_[name.path] = name;
  for (const EarlyCopy& copy : list.linked) {
    if (copy.present) linked_[identity_of(*copy.present)] = copy;
  }
}

Result<EarlyRoot> EarlyRoot::open(const std::string& root, local::MarkId id) {
  RealFiles real = FERRY_TRY(RealFiles::open(root));
  const local::EarlyList list = FERRY_TRY(local::read_early_list(real.top(), id));
  EarlyRoot early(std::move(real), id, list);
  for (const EarlyCopy& copy : list.copies) {
    if (copy.next) {
      const auto directory = early.open_directory_of(copy.path);
      if (local::status_at(directory.top(), local::early_draft_name(id)) &&
          local::remove_tree(directory.top(), local::early_draft_name(id)))
        directory.finish_change();
      early.confirm(copy.path);
    }
    if (early.copies_.contains(copy.path)) early.review(early.copies_.at(copy.path));
  }
  early.forget_names_in_use();
  return early;
}

// A disk that fails says nothing about the script.
void EarlyRoot::review(EarlyCopy& copy) {
  const Fd place = local::open_below(real_.top(), copy.path, O_PATH);
  const auto status = place ? local::status_at(place.get(), "") : std::nullopt;
  if (!status && (place || !local::has_vanished(errno))) return;
  if (!status) missing_.insert(copy.path);
  if (!copy.present || copy.next) return;
  if (status && looks_like(local::state_of(*status, {}, 0), *copy.present)) {
    has_changed_ |= std::exchange(copy.seen_by, this_agent()) != this_agent();
    if (S_ISREG(status->mode) && status->links > 1) with_links_.insert(copy.path);
  } else if (copy.seen_by == this_agent()) {
    has_changed_ |= !std::exchange(copy.is_used_up, true);
  }
}

const EarlyCopy* EarlyRoot::find(const std::string& path) const {
  const auto found = copies_.find(path);
  return found != copies_.end() ? &found->second : nullptr;
}

std::optional<FileState> EarlyRoot::look(const std::string& path) const {
  const Fd place = local::open_below(real_.top(), path, O_PATH);
  const std::optional<local::Status> status = local::status_at(place.get(), "");
  if (!status) return std::nullopt;
  const Result<Metadata> metadata = local::metadata_at(place.get());
  return metadata ? std::optional(local::state_of(*status, *metadata, 0)) : std::nullopt;
}

bool EarlyRoot::has_copy(const std::string& path, const FileState& here) const {
  const EarlyCopy* copy = find(path);
  return copy != nullptr && is_untouched(here, copy->present);
}

bool EarlyRoot::is_unshared(const std::string& path) const {
  return real_.status_of(path).links == 1 && !real_.is_open(path, local::OpenFor::anything);
}

local::TimedDirectory EarlyRoot::open_directory_of(const std::string& path) const {
  return local::TimedDirectory(
      local::open_below(real_.top(), local::directory_of(path), O_RDONLY | O_DIRECTORY));
}

Result<> EarlyRoot::admit_store(std::uint32_t generation) {
  if (generation < generation_) return fail("a later store has sent");
  generation_ = generation;
  return {};
}

void EarlyRoot::announce(const OfferedFile& file, const std::optional<FileState>& here,
                         const FileState& next) {
  EarlyCopy& copy = copies_.try_emplace(file.path, file.path, !file.left).first->second;
  if (here && !copy.present) {
    copy.present = here;
    copy.lineage = {
        .original = identity_of(*here), .generation = generation_, .modified = here->modified};
  }
  copy.left_bytes = file.left ? file.left->size : 0;
  copy.next = next;
  copy.next_lineage = file.lineage;
  has_changed_ = true;
}

// An append that was cut short keeps both versions on the list, by which the return knows it.
void EarlyRoot::confirm(const std::string& path, bool was_named) {
  EarlyCopy& copy = copies_.at(path);
  const std::optional<FileState> here = look(path);
  const bool has_present = here && copy.present && looks_like(*here, *copy.present);
  const bool has_name =
      here && (was_named || !has_present) && is_announced_version(*here, *copy.next);
  if (has_name || was_named) {
    const std::uint64_t digest = copy.next->contents_digest;
    copy.present = has_name && copy.next->inode == 0 ? here : copy.next;
    copy.present->contents_digest = digest;
    copy.present->changed = has_name ? here->changed : local::file_time_now();
    copy.lineage = copy.next_lineage;
    copy.seen_by = this_agent();
    copy.is_used_up = false;
  } else if (here && !has_present) {
    return;
  }
  copy.next.reset();
  copy.next_lineage = {};
  if (!copy.present) copies_.erase(path);
  has_changed_ = true;
}

void EarlyRoot::note_lineage(const std::string& path, const local::Lineage& lineage) {
  if (const auto copy = copies_.find(path); copy != copies_.end())
    has_changed_ |= std::exchange(copy->second.lineage, lineage) != lineage;
}

void EarlyRoot::watch_directory(const std::string& path, const FileState& here) {
  const EarlyCopy entry{.path = path, .present = here, .seen_by = this_agent()};
  has_changed_ |= path != "." && copies_.emplace(path, entry).second;
}

local::EarlyList EarlyRoot::list() const {
  local::EarlyList all{generation_};
  for (const EarlyCopy& copy : copies_ | std::views::values) all.copies.push_back(copy);
  for (const local::FreedName& name : freed_ | std::views::values) all.freed.push_back(name);
  for (const EarlyCopy& copy : linked_ | std::views::values) all.linked.push_back(copy);
  return all;
}

Result<> EarlyRoot::save() {
  if (!has_changed_) return {};
  FERRY_TRY(check_not_abandoned());
  FERRY_TRY(local::write_early_list(real_.top(), id_, list()));
  has_changed_ = false;
  return {};
}

std::set<std::string> EarlyRoot::new_names() const {
  std::set<std::string> paths;
  for (const auto& [path, copy] : copies_) {
    if (copy.is_new || is_at_or_below(path, freed_)) paths.insert(path);
  }
  return paths;
}

std::set<std::string> EarlyRoot::names_within(const std::string& directory) const {
  std::set<std::string> paths{directory};
  for (auto each = copies_.lower_bound(directory + '/');
       each != copies_.end() && local::is_within(each->first, directory); ++each)
    paths.insert(each->first);
  return paths;
}

bool EarlyRoot::has_only_idle_copies(const std::string& path) const {
  if (!may_withdraw(path)) return false;
  if (!S_ISDIR(real_.status_of(path).mode)) return true;
  const auto names = real_.list(path);
  return names && std::ranges::all_of(*names, [&](const std::string& name) {
           return has_only_idle_copies(local::joined(path, name));
         });
}

bool EarlyRoot::may_withdraw(const std::string& path) const {
  const std::optional<FileState> here = look(path);
  return !here || (has_copy(path, *here) && !real_.is_open(path, local::OpenFor::anything));
}

// A marker goes before the files for which it speaks, and a directory after its entries.
std::vector<std::string> EarlyRoot::withdraw(const std::set<std::string>& paths) {
  std::set<std::string> staying;
  for (const std::string& path : paths) {
    if (find(path) == nullptr || !may_withdraw(path)) staying.insert(top_among(paths, path));
  }
  std::set<std::tuple<bool, Duration, std::string>> queue;
  for (const std::string& path : paths) {
    if (staying.contains(top_among(paths, path))) continue;
    const FileState version = copies_.at(path).present.value_or(FileState());
    const bool is_file = !S_ISDIR(version.mode);
    queue.emplace(is_file, is_file ? version.modified : Duration(), path);
  }
  std::vector<std::string> removed;
  for (const auto& [is_file, time, path] : queue | std::views::reverse) {
    if (look(path)) {
      const auto directory = open_directory_of(path);
      if (!check_not_abandoned() || !may_withdraw(path) ||
          unlinkat(directory.top(), last_name_of(path).c_str(), is_file ? 0 : AT_REMOVEDIR) != 0 ||
          !directory.finish_change())
        continue;
      removed.push_back(path);
    }
    copies_.erase(path);
    has_changed_ = true;
  }
  return removed;
}

// The end of a job's last copy may have removed the list meanwhile.
Result<std::vector<std::string>> tend_early_copies(const std::string& root, local::MarkId id,
                                                   const EarlyNeighbours& neighbours) {
  EarlyRoot early = FERRY_TRY(EarlyRoot::open(root, id));
  std::vector<std::string> withdrawn;
  if (EarlyRoom(early, neighbours).is_short()) {
    std::set<std::string> paths = early.new_names();
    std::erase_if(paths, [&](const std::string& path) { return early.is_missing(path); });
    withdrawn = early.withdraw(paths);
  }
  if (local::has_early_list(early.real().top(), id)) FERRY_TRY(early.save());
  return withdrawn;
}

void withdraw_early_copies(const std::string& root, local::MarkId id) {
  if (Result<EarlyRoot> early = EarlyRoot::open(root, id)) early->withdraw(early->new_names());
}

// What the return itself has replaced or removed must not count as used up, so the list is taken as
// it was saved before that.
void close_early_list(const std::string& root, local::MarkId id, bool does_store_stay) {
  const auto keep_used_up = [root, id]() -> Result<bool> {
    const RealFiles real = FERRY_TRY(RealFiles::open(root));
    local::EarlyList list = FERRY_TRY(local::read_early_list(real.top(), id));
    std::erase_if(list.copies, std::not_fn(&EarlyCopy::is_used_up));
    list.linked.clear();
    if (list.is_empty()) return false;
    FERRY_TRY(local::write_early_list(real.top(), id, list));
    return true;
  };
  if (!does_store_stay || !local::in_time(keep_used_up).value_or(false))
    local::remove_early_list(root, id);
}

}  // namespace ferry::image::home
