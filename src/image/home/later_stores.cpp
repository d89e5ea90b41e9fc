#include "image/home/later_stores.h"

#include "image/home/history_file.h"
#include "image/home/planning.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

std::set<std::string> left_out_of(const local::Record& record) {
  std::set<std::string> paths;
  for (const std::string& path : record.left_out) {
    if (is_within(path, record.root)) paths.insert(local::relative_to(path, record.root));
  }
  return paths;
}

bool is_left_out(const CarriedRoot& root, std::string path) {
  for (; path != "."; path = local::directory_of(path)) {
    if (root.left_out.contains(path)) return true;
  }
  return false;
}

bool are_alike(const FileState* one, const FileState* other) {
  return one == nullptr || other == nullptr ? one == other : is_unchanged(*one, *other);
}

// Whether `own` has the later news of that name. Both have the first node's times of change, and a
// name that comes or goes sets that of its directory. Otherwise, to have the name is to know more.
bool has_later_news(const CarriedRoot& own, const CarriedRoot& other, const std::string& path) {
  if (is_left_out(own, path) || is_left_out(other, path)) return !is_left_out(own, path);
  for (std::string place = path;; place = local::directory_of(place)) {
    const FileState* ours = find(own.files, place);
    const FileState* theirs = find(other.files, place);
    if (ours != nullptr && theirs != nullptr && ours->changed != theirs->changed)
      return ours->changed > theirs->changed;
    if (place == "." || (ours != nullptr && theirs != nullptr))
      return own.files.contains(path) && !other.files.contains(path);
  }
}

std::set<std::string> names_in(std::initializer_list<const FileStates*> lists) {
  std::set<std::string> names;
  for (const FileStates* list : lists) {
    for (const auto& [path, state] : *list) names.insert(path);
  }
  return names;
}

std::optional<FileState> look(const Result<RealFiles>& real, const std::string& path) {
  return real ? real->stat(path).value_or(std::nullopt) : std::nullopt;
}

// As after an epilog: the directory had files, and has none of them.
bool was_wiped(const CarriedRoot& carried, const Result<RealFiles>& real, const std::string& top) {
  bool had_file = false;
  for (const auto& [path, state] : carried.files) {
    if (is_directory(&state) || (top != "." && !is_within(path, top))) continue;
    if (look(real, path)) return false;
    had_file = true;
  }
  return had_file;
}

// A run that had left earlier may have sent the first node an early copy, whose contents are older
// than its inode. That run has brought its later version here.
bool is_outdated_copy(const FileState* file, const std::optional<FileState>& here) {
  return file != nullptr && here && S_ISREG(file->mode) && file->born > file->modified &&
         here->modified > file->modified && here->modified > file->born;
}

void add_directories_above(const Versions& all, Versions& rest) {
  for (const std::string& path : names_in({&rest.before, &rest.after})) {
    for (std::string above = path; above != ".";) {
      above = local::directory_of(above);
      const FileState* directory = find(all.after, above);
      if (is_directory(directory)) rest.after.emplace(above, *directory);
    }
  }
}

}  // namespace

// A History has the room for it: the files are `restored`, and the successor's own root `written`.
std::optional<CarriedRoot> read_carried_root(const std::string& prefix, const local::Record& record,
                                             bool follows_role) {
  History saved = load_history(history_path(prefix, record.home_node, record.root));
  const FileState* top = find(saved.written, ".");
  if (top == nullptr) return std::nullopt;
  const std::optional<FileState> here = look(RealFiles::open(record.root), ".");
  if (!here || (!follows_role && identity_of(*here) != identity_of(*top))) return std::nullopt;
  return CarriedRoot{std::move(saved.restored), std::move(saved.changed)};
}

void note_carried_root(const FindPrefixes& of_other_jobs, const local::Record& record,
                       const std::optional<CarriedRoot>& earlier, const FileStates& origin) {
  const std::vector<std::string> prefixes = of_other_jobs();
  const std::optional<FileState> top = look(RealFiles::open(record.root), ".");
  if (prefixes.empty() || !top) return;
  const CarriedRoot own{origin, left_out_of(record)};
  const CarriedRoot& other = earlier ? *earlier : own;
  History saved{.written = {{".", *top}}};
  std::ranges::set_intersection(own.left_out, other.left_out,
                                std::inserter(saved.changed, saved.changed.end()));
  for (const std::string& path : names_in({&own.files, &other.files})) {
    const CarriedRoot& later = has_later_news(own, other, path) ? own : other;
    if (const FileState* file = find(later.files, path)) saved.restored[path] = *file;
  }
  for (const std::string& prefix : prefixes)
    save_history(history_path(prefix, record.home_node, record.root), saved, Needed::at_once);
}

bool has_later_files(const local::Record& record, const FileStates& origin,
                     const CarriedRoot& carried) {
  const CarriedRoot own{origin, left_out_of(record)};
  return std::ranges::any_of(names_in({&origin, &carried.files}), [&](const std::string& path) {
    return has_later_news(own, carried, path) &&
           !are_alike(find(origin, path), find(carried.files, path));
  });
}

// What the successor lacks was removed there on purpose. If it may be this job's output, the plan
// saves it apart, as on a first node.
Versions without_delivered(const CarriedRoot& carried, const local::Record& record,
                           const Versions& versions, Circumstances& circumstances) {
  const Result<RealFiles> real = RealFiles::open(record.root);
  const CarriedRoot own{versions.before, left_out_of(record)};
  std::vector<std::string> wiped = circumstances.work_directories;
  wiped.emplace_back(".");
  std::erase_if(wiped, [&](const auto& top) { return !was_wiped(carried, real, top); });
  if (std::ranges::count(wiped, ".") > 0) return versions;
  Versions rest = versions;
  rest.before.clear();
  rest.after.clear();
  for (const std::string& path : names_in({&carried.files, &versions.before, &versions.after})) {
    const FileState* left = find(versions.before, path);
    const FileState* after = find(versions.after, path);
    const FileState* base = has_later_news(own, carried, path) ? find(carried.files, path) : left;
    const std::optional<FileState> here = look(real, path);
    const bool is_carried = are_alike(left, after);
    const bool is_lost = after != nullptr && is_within_any(path, wiped);
    if (!is_lost && (are_alike(base, after) || (is_carried && is_outdated_copy(after, here)))) {
      if (here || !is_carried || after == nullptr || is_directory(after) ||
          left->changed < circumstances.job_started)
        continue;
      circumstances.used_up_paths.insert(path);
      base = left;
    }
    if (base != nullptr) rest.before[path] = *base;
    if (after != nullptr) rest.after[path] = *after;
    if (base != nullptr && !are_alike(base, after)) circumstances.earlier.restored[path] = *base;
  }
  add_directories_above(versions, rest);
  for (const auto& [path, after] : rest.after) {
    const FileState* left = find(versions.before, path);
    if (is_directory(&after) && is_directory(left) && rest.before.emplace(path, *left).second)
      circumstances.used_up_paths.insert(path);
  }
  circumstances.allocation_began = {};  // the first delivery has set that input aside
  return rest;
}

}  // namespace ferry::image::home
