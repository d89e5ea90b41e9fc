#include "image/home/plan.h"

#include <linux/limits.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "image/home/renames.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using local::directory_of;
using local::joined;
using local::last_name_of;
using local::version_of;
using Kind = Step::Kind;

const FileState* find(const FileStates& states, const std::string& path) {
  const auto found = states.find(path);
  return found == states.end() ? nullptr : &found->second;
}

bool is_directory(const FileState* state) {
  return state != nullptr && S_ISDIR(state->mode);
}

bool have_equal_contents(const FileState& one, const FileState& other) {
  return (one.mode & S_IFMT) == (other.mode & S_IFMT) && one.size == other.size &&
         one.contents_digest == other.contents_digest;
}

bool have_equal_rights(const FileState& one, const FileState& other) {
  return one.mode == other.mode && one.group == other.group &&
         one.attributes_digest == other.attributes_digest;
}

// Times do not count, so that input which was staged anew is still the same input.
bool is_unchanged(const FileState& now, const FileState* before) {
  return before != nullptr && have_equal_contents(now, *before) && now.mode == before->mode &&
         now.owner == before->owner;
}

bool stays_below_root(const std::string& path) {
  const auto names = split(path, "/");
  return !names.empty() && path.front() != '/' && std::ranges::count(names, "..") == 0;
}

class Planner {
 public:
  Planner(const Versions& versions, const Circumstances& circumstances, const RealFiles& real)
      : before_(versions.before),
        after_(versions.after),
        given_(circumstances),
        real_(real),
        plan_{.history = circumstances.earlier} {
    plan_.history.ledger.merge(versions.ledger);
  }

  Result<Plan> run() {
    forget_outdated();
    FERRY_TRY(at("."));
    FERRY_TRY(remove_duplicates());
    if (given_.site != Site::foreign) {
      for (const Rename& rename : find_renames(before_, after_)) FERRY_TRY(plan_rename(rename));
    }
    for (const auto& [path, state] : before_ | std::views::reverse)
      FERRY_TRY(plan_removal(path, state));
    for (const auto& [path, state] : after_)
      FERRY_TRY(is_directory(&state) ? plan_directory(path, state) : plan_file(path, state));
    FERRY_TRY(plan_missing_files());
    FERRY_TRY(keep_hard_links());
    if (given_.site != Site::foreign) FERRY_TRY(plan_times_of_directories());
    return std::move(plan_);
  }

 private:
  std::string real_name(const std::string& path) const {
    for (std::string part = path; !real_names_.empty() && part != "."; part = directory_of(part)) {
      if (const auto moved = real_names_.find(part); moved != real_names_.end())
        return renamed(path, {part, moved->second});
    }
    return path;
  }

  // What the node will have at the path after the steps so far. Null if nothing.
  Result<const FileState*> at(const std::string& path) {
    if (!view_.contains(path)) {
      const std::string parent = directory_of(path);
      const FileState* above = parent == "." ? nullptr : FERRY_TRY(at(parent));
      const bool may_exist = parent == "." || (is_directory(above) && !made_.contains(parent));
      view_[path] = may_exist ? FERRY_TRY(real_.look(real_name(path))) : std::nullopt;
      if (view_[path] && S_ISDIR(view_[path]->mode))
        plan_.history.directories.emplace(path, view_[path]->changed);
    }
    return view_[path] ? &*view_[path] : nullptr;
  }

  // As at(), but it reads no contents.
  Result<bool> exists(const std::string& path) {
    if (view_.contains(path)) return view_[path].has_value();
    const std::string parent = directory_of(path);
    if (parent != "." && (!is_directory(FERRY_TRY(at(parent))) || made_.contains(parent)))
      return false;
    return real_.has(real_name(path));
  }

  bool should_restore(const std::string& path) const {
    return given_.site != Site::kept && !given_.earlier.changed.contains(path);
  }

  bool was_restored(const std::string& path, const FileState& here) const {
    return is_unchanged(here, find(given_.earlier.restored, path));
  }

  // Whether the node's file is only an earlier version of the group's. A foreign node's files are
  // its own, however alike.
  bool may_replace(const std::string& path, const FileState& here) const {
    if (is_directory(&here)) return false;
    return was_restored(path, here) ||
           (given_.site != Site::foreign && is_unchanged(here, find(before_, path)));
  }

  // The node's own file gets the new name, so that a process which has it open, or works in it,
  // keeps it. Where that cannot be, the rename is a removal and a new file.
  Result<> plan_rename(Rename rename) {
    for (const Rename& earlier : done_directories_) rename.from = renamed(rename.from, earlier);
    if (!before_.contains(rename.from) || before_.contains(rename.to)) return {};
    const FileState left = before_.at(rename.from);
    const auto is_original = [&](const FileState* state) {
      return state != nullptr && state->inode == left.inode && state->born == left.born &&
             (state->mode & S_IFMT) == (left.mode & S_IFMT);
    };
    const FileState* there = FERRY_TRY(at(rename.to));
    if (there == nullptr) {
      const FileState* here = FERRY_TRY(at(rename.from));
      if (!is_original(here) || (is_directory(here) && (here->mode & S_IWUSR) == 0) ||
          !FERRY_TRY(has_clear_way(rename.to)))
        return {};
      // A file that was overwritten here is no longer the one that the group has renamed.
      if (!is_directory(here) && !have_equal_contents(*here, left) &&
          !real_.has_writer(real_name(rename.from)))
        return {};
      FERRY_TRY(move(rename, FileState(*here)));
    } else if (!is_original(there)) {
      return {};
    }
    FileStates moved{{rename.from, left}};
    for (auto below = before_.lower_bound(rename.from + '/');
         below != before_.end() && local::is_within(below->first, rename.from); ++below)
      moved.insert(*below);
    local::erase_tree(before_, rename.from);
    for (const auto& [path, state] : moved) {
      plan_.history.changed.insert(path);
      before_[renamed(path, rename)] = state;
      if (after_.contains(renamed(path, rename)))
        plan_.history.named[renamed(path, rename)] = after_.at(renamed(path, rename));
    }
    if (is_directory(&left)) done_directories_.push_back(rename);
    return {};
  }

  // Whether the directories above the path are there, or can be made before any removal.
  Result<bool> has_clear_way(const std::string& path) {
    for (std::string above = directory_of(path); above != "."; above = directory_of(above)) {
      const FileState* before = find(before_, above);
      if (before != nullptr && !is_directory(before)) return false;
      const FileState* here = FERRY_TRY(at(above));
      if (here && !(is_directory(here) && (before || here->owner == after_.at(above).owner)))
        return false;
    }
    return true;
  }

  Result<> move(const Rename& rename, const FileState& here) {
    FERRY_TRY(provide_directory(directory_of(rename.to)));
    plan_.steps.push_back({Kind::rename, rename.to, rename.from, here});
    real_names_[rename.to] = real_name(rename.from);
    std::vector<std::string> left_already;
    for (auto below = view_.lower_bound(rename.from + '/');
         below != view_.end() && local::is_within(below->first, rename.from); ++below) {
      if (!below->second) left_already.push_back(renamed(below->first, rename));
    }
    local::erase_tree(view_, rename.from);
    local::erase_tree(view_, rename.to);
    for (const std::string& path : left_already) view_[path].reset();
    view_[rename.from].reset();
    view_[rename.to] = here;
    return {};
  }

  bool is_outdated(const std::string& path, const FileState& state) const {
    return plan_.history.ledger.is_removed(version_of(path, state));
  }

  // An earlier copy has given the name up, and did not know of this version.
  bool is_revived(const std::string& path, const FileState& state) const {
    const local::Version version = version_of(path, state);
    return given_.earlier.changed.contains(path) && !given_.earlier.ledger.is_present(version) &&
           plan_.history.ledger.is_present(version);
  }

  // This copy has no say about a name of which another copy has later news.
  void forget_outdated() {
    std::erase_if(before_, [&](const auto& entry) {
      return !after_.contains(entry.first) &&
             plan_.history.ledger.is_present(version_of(entry.first, entry.second));
    });
    for (auto entry = after_.end(); entry != after_.begin();) {
      const auto& [path, state] = *--entry;
      if (!is_outdated(path, state)) continue;
      const auto below = after_.lower_bound(path + '/');
      if (below != after_.end() && local::is_within(below->first, path)) continue;
      before_.erase(path);
      entry = after_.erase(entry);
    }
  }

  // Takes back what earlier copies have brought, if this one has given that very version up.
  Result<> remove_duplicates() {
    for (const auto& [path, brought] : given_.earlier.named | std::views::reverse) {
      if (!is_outdated(path, brought)) continue;
      const FileState* here = FERRY_TRY(at(path));
      if (here == nullptr || !have_equal_contents(*here, brought)) continue;
      const FileState* after = find(after_, path);
      if (is_directory(here) ? is_directory(after) || !FERRY_TRY(will_be_empty(path))
                             : after == nullptr && real_.has_writer(path))
        continue;
      plan_.history.named.erase(path);
      if (after != nullptr && !is_directory(after) && !is_directory(here)) {
        FERRY_TRY(put(path, path, *here));
      } else {
        plan_.steps.push_back({.kind = Kind::remove, .path = path, .seen = *here});
        view_[path].reset();
      }
    }
    return {};
  }

  Result<> plan_removal(const std::string& path, const FileState& before) {
    const FileState* after = find(after_, path);
    if (path == "." || (after && is_directory(after) == is_directory(&before))) return {};
    plan_.history.changed.insert(path);
    const FileState* here = FERRY_TRY(at(path));
    if (here == nullptr || plan_.history.ledger.is_present(version_of(path, *here))) return {};
    const bool is_foreign = given_.site == Site::foreign;
    const bool may_go =
        is_directory(&before)
            ? !is_foreign && is_directory(here) && FERRY_TRY(will_be_empty(path))
            : may_replace(path, *here) && (after || !real_.has_writer(real_name(path)));
    if (may_go) {
      plan_.steps.push_back({.kind = Kind::remove, .path = path, .seen = *here});
      view_[path].reset();
    } else if (!is_directory(&before) && is_stale_copy(path, *here, before)) {
      FERRY_TRY(set_aside(path, FileState(*here)));
    } else if (after == nullptr && !is_directory(&before) && !is_foreign) {
      plan_.clashes.push_back({.path = path});
    }
    return {};
  }

  Result<bool> will_be_empty(const std::string& directory) {
    for (const std::string& name : FERRY_TRY(real_.list(real_name(directory)))) {
      const auto known = view_.find(joined(directory, name));
      if (known == view_.end() || known->second) return false;
    }
    return true;
  }

  Result<> plan_directory(const std::string& path, const FileState& after) {
    if (path == ".") return {};
    const FileState* before = find(before_, path);
    if (!is_directory(before) || is_revived(path, after))
      return provide_directory(path).map([](const auto&) {});
    const bool is_changed = !have_equal_rights(after, *before);
    if (!is_changed && !should_restore(path)) return {};
    const FileState* here = FERRY_TRY(at(path));
    if (here == nullptr && should_restore(path)) FERRY_TRY(provide_directory(path));
    if (here && is_changed && have_equal_rights(*here, *before) && given_.site != Site::foreign)
      plan_.steps.push_back(
          {.kind = Kind::adjust, .path = path, .source = path, .mode = after.mode});
    return {};
  }

  // The node's directory for the group's `path`. It has a second name if a file, a symbolic link or
  // another user's directory has the first.
  Result<std::string> provide_directory(const std::string& path) {
    if (path == ".") return path;
    if (const auto known = directories_.find(path); known != directories_.end())
      return known->second;
    const FileState* wanted = find(after_, path);
    const auto fits = [&](const FileState& state) {
      return is_directory(&state) &&
             (!wanted || state.owner == wanted->owner || is_directory(find(before_, path)));
    };
    const std::string first =
        joined(FERRY_TRY(provide_directory(directory_of(path))), last_name_of(path));
    const FileState* here = FERRY_TRY(at(first));
    std::string target = first;
    if (here != nullptr && !fits(*here)) {
      target = FERRY_TRY(second_name(first, given_.tag, fits));
      plan_.clashes.push_back({first, target});
    }
    if (FERRY_TRY(at(target)) == nullptr) make_directory(target, path);
    return directories_[path] = target;
  }

  void make_directory(const std::string& path, const std::string& source) {
    const FileState* like = find(after_, source);
    Step step{.kind = Kind::make_directory, .path = path};
    if (like != nullptr) {
      step.mode = like->mode;
      step.modified = like->modified;
      step.source = source;
      if (path == source) plan_.history.named[path] = *like;
    }
    plan_.steps.push_back(step);
    view_[path] = like != nullptr ? *like : FileState{.mode = S_IFDIR};
    made_.insert(path);
  }

  // The first name of the form PATH.TAG or PATH.TAG-2 that is free, or has what `fits`.
  template <class Fits>
  Result<std::string> second_name(const std::string& path, const std::string& tag, Fits fits) {
    for (int number = 1;; ++number) {
      const std::string end = number == 1 ? "." + tag : fmt::format(".{}-{}", tag, number);
      const std::string name = last_name_of(path).substr(0, NAME_MAX - end.size()) + end;
      std::string candidate = joined(directory_of(path), name);
      const FileState* here = FERRY_TRY(at(candidate));
      if (here == nullptr || fits(*here)) return candidate;
    }
  }

  Result<> plan_file(const std::string& path, const FileState& after) {
    const FileState* before = find(before_, path);
    const bool is_changed = before == nullptr || !have_equal_contents(after, *before) ||
                            after.attributes_digest != before->attributes_digest ||
                            after.group != before->group;
    if (is_changed || (is_revived(path, after) && !FERRY_TRY(exists(path)))) {
      plan_.history.changed.insert(path);
      plan_.history.restored.erase(path);
      return bring(path, after);
    }
    const bool is_rewritten = after.modified != before->modified;
    const bool may_be_output = before->changed >= given_.job_started;
    if (!is_rewritten && after.mode == before->mode && !should_restore(path)) {
      if (may_be_output && !FERRY_TRY(exists(path))) missing_.push_back(path);
      return {};
    }
    const FileState* here = FERRY_TRY(at(path));
    if (here != nullptr && have_equal_contents(*here, after)) {
      adjust(path, *here, after, before);
      return {};
    }
    if (given_.earlier.changed.contains(path)) return {};
    const bool is_wanted =
        here == nullptr || is_rewritten || (should_restore(path) && is_only_copy(path, *here));
    if (!is_wanted) return {};
    if (here == nullptr || was_restored(path, *here)) plan_.history.restored[path] = after;
    return bring(path, after);
  }

  // These were written while the job ran, by the job or by a bystander: no walk can tell. They get
  // their names back if the group has gone on working in a directory that the node has lost, or if
  // the job's own directory was wiped. The others are saved apart, so that no output is lost and no
  // bystander's lock comes back.
  Result<> plan_missing_files() {
    std::set<std::string> remade = made_;
    for (const std::string& directory : given_.work_directories) {
      if (!missing_.empty() && was_wiped(directory)) remade.insert(directory);
    }
    for (const std::string& path : missing_) {
      if (given_.earlier.changed.contains(path) || was_removed_beside_ranks(path)) continue;
      std::string above = directory_of(path);
      while (above != "." && !remade.contains(above)) above = directory_of(above);
      const FileState& after = after_.at(path);
      if (remade.contains(above)) {
        plan_.history.restored[path] = after;
        FERRY_TRY(bring(path, after));
      } else if (S_ISREG(after.mode) && after.size > 0) {
        FERRY_TRY(save(path, after));
      }
    }
    return {};
  }

  // No file is left of those that it had, and some were older than the job, and so nobody's lock.
  bool was_wiped(const std::string& directory) const {
    bool had_old_file = false;
    for (const auto& [path, state] : before_) {
      if (is_directory(&state) || (directory != "." && !local::is_within(path, directory)))
        continue;
      if (real_.has(real_name(path)) && !given_.earlier.named.contains(path)) return false;
      had_old_file |= state.changed < given_.job_started;
    }
    return had_old_file;
  }

  // Ranks that have stayed on the node, or have left it later, remove their own files.
  bool was_removed_beside_ranks(const std::string& path) const {
    const std::map<std::string, Duration>& times = plan_.history.directories;
    std::string above = directory_of(path);
    while (above != "." && !times.contains(above)) above = directory_of(above);
    return times.contains(above) && times.at(above) < given_.ranks_left;
  }

  Result<> save(const std::string& path, const FileState& after) {
    const auto is_own_directory = [&](const FileState& state) {
      return is_directory(&state) && state.owner == real_.user;
    };
    plan_.saved_in = FERRY_TRY(second_name("removed", given_.tag, is_own_directory));
    std::string target = plan_.saved_in;
    for (const std::string_view name : split(path, "/")) {
      if (FERRY_TRY(at(target)) == nullptr) {
        plan_.steps.push_back({.kind = Kind::make_directory, .path = target, .mode = S_IRWXU});
        view_[target] = FileState{.mode = S_IFDIR, .owner = real_.user};
        made_.insert(target);
      }
      target = joined(target, name);
    }
    const auto is_equal = [&](const auto& state) { return have_equal_contents(state, after); };
    if (const FileState* taken = FERRY_TRY(at(target)); taken && !is_equal(*taken))
      target = FERRY_TRY(second_name(target, given_.tag, is_equal));
    return FERRY_TRY(at(target)) == nullptr ? put(path, target) : Result<>();
  }

  // For a file that the group has not changed since it left, and that differs on the node. The
  // node's is either the same file at a later stage, or was put in the place of one that was lost.
  bool is_only_copy(const std::string& path, const FileState& here) const {
    const FileState& after = after_.at(path);
    if (was_restored(path, here)) return after.modified > here.modified;
    if (given_.site == Site::foreign) return true;
    const bool is_same_file = here.born != Duration() && here.born == before_.at(path).born;
    return after.modified >= given_.job_started && !is_same_file;
  }

  // Sets what the group has changed, and the node has not.
  void adjust(const std::string& path, const FileState& here, const FileState& after,
              const FileState* before) {
    if (given_.site == Site::foreign || before == nullptr) return;
    Step step{.kind = Kind::adjust, .path = path};
    if (here.mode == before->mode && after.mode != before->mode) step.mode = after.mode;
    if (here.modified == before->modified && after.modified != before->modified)
      step.modified = after.modified;
    if (!step.mode && !step.modified) return;
    plan_.steps.push_back(step);
    plan_.history.named[path] = after;
  }

  Result<> bring(const std::string& path, const FileState& after) {
    const std::string target =
        joined(FERRY_TRY(provide_directory(directory_of(path))), last_name_of(path));
    const FileState* found = FERRY_TRY(at(target));
    if (found == nullptr) return put(path, target);
    const FileState here = *found;
    const bool is_there = have_equal_contents(here, after);
    const bool is_whole =
        is_there && have_equal_rights(here, after) && here.modified == after.modified;
    if (!is_whole && may_replace(path, here)) return put(path, target, here);
    if (is_there) {
      if (here.modified == after.modified && plan_.history.changed.contains(path))
        plan_.history.written[path] = here;
      return {};
    }
    if (!takes_name(path, here)) return put_beside(path, target, here);
    FERRY_TRY(set_aside(target, here));
    return put(path, target);
  }

  // Ranks that were parted after a move have outdated duplicates of each other's files, so the
  // later of two copies' versions goes first. On a foreign node, the job's output goes before what
  // was there when the job began, such as staged input. It never goes before the output of that
  // node's own ranks.
  bool takes_name(const std::string& path, const FileState& here) const {
    const FileState& after = after_.at(path);
    if (is_unchanged(here, find(given_.earlier.written, path)))
      return after.modified > here.modified;
    if (given_.site == Site::foreign && is_unchanged(here, find(given_.own_output, path)))
      return false;
    const bool is_output =
        !is_unchanged(after, find(before_, path)) || after.modified >= given_.job_started;
    if (is_output && is_stale_copy(path, here, after)) return true;
    return given_.site == Site::foreign && is_output && !is_directory(&here) &&
           here.owner == after.owner && here.changed < given_.job_started;
  }

  // Another job from the same first node had this job's files as a bystander's, and may have ended
  // first. Its copy is the version that left, or an earlier one. A file whose contents are older
  // than its inode was not written on this node.
  bool is_stale_copy(const std::string& path, const FileState& here, const FileState& own) const {
    if (given_.site != Site::foreign || is_directory(&here) || here.owner != own.owner ||
        here.changed < given_.job_started)
      return false;
    const FileState* before = find(before_, path);
    return (is_unchanged(here, before) && here.modified == before->modified) ||
           (here.born > here.modified && here.modified < own.modified);
  }

  Result<> set_aside(const std::string& target, const FileState& here) {
    const std::string aside =
        FERRY_TRY(second_name(target, "before-" + given_.tag, [](const auto&) { return false; }));
    plan_.steps.push_back({Kind::rename, aside, target, here});
    view_[aside] = here;
    view_[target].reset();
    plan_.clashes.push_back({target, aside, true});
    return {};
  }

  Result<> put_beside(const std::string& path, const std::string& target, const FileState& here) {
    const FileState& after = after_.at(path);
    const std::string beside = FERRY_TRY(second_name(
        target, given_.tag, [&](const auto& state) { return have_equal_contents(state, after); }));
    plan_.clashes.push_back(
        {target, beside, false, is_unchanged(here, find(given_.earlier.written, path))});
    return FERRY_TRY(at(beside)) == nullptr ? put(path, beside) : Result<>();
  }

  Result<> put(const std::string& path, const std::string& target,
               std::optional<FileState> replaced = {}) {
    plan_.steps.push_back({Kind::put, target, path, replaced});
    view_[target] = after_.at(path);
    brought_.insert(path);
    if (target != path) return {};
    brought_inodes_.insert(after_.at(path).inode);
    plan_.history.named[path] = after_.at(path);
    if (plan_.history.changed.contains(path)) plan_.history.written[path] = after_.at(path);
    return {};
  }

  // Names with equal contents may have become one file, or have ceased to be one.
  void add_relinked_inodes() {
    std::map<std::uint64_t, std::set<std::uint64_t>> sources;     // of each inode of the copy
    std::map<std::uint64_t, std::set<std::uint64_t>> successors;  // of each that left
    for (const auto& [path, after] : after_) {
      const FileState* before = find(before_, path);
      if (before == nullptr || is_directory(before) || is_directory(&after)) continue;
      sources[after.inode].insert(before->inode);
      successors[before->inode].insert(after.inode);
    }
    for (const auto& [inode, earlier] : sources) {
      if (earlier.size() > 1 || successors[*earlier.begin()].size() > 1)
        brought_inodes_.insert(inode);
    }
  }

  // A new name of a file that has not changed would otherwise be a file of its own.
  Result<> keep_hard_links() {
    add_relinked_inodes();
    for (const auto& [path, after] : after_) {
      if (given_.site == Site::foreign || is_directory(&after) || brought_.contains(path) ||
          !brought_inodes_.contains(after.inode))
        continue;
      const FileState* here = FERRY_TRY(at(path));
      if (here != nullptr && (is_unchanged(*here, &after) || may_replace(path, *here)))
        FERRY_TRY(put(path, path, *here));
    }
    return {};
  }

  // A directory gets the time that the group's changes gave it, and not that of these steps.
  Result<> plan_times_of_directories() {
    std::set<std::string> disturbed;
    for (const Step& step : plan_.steps) {
      disturbed.insert(directory_of(step.path));
      if (step.kind == Kind::rename) disturbed.insert(directory_of(step.source));
    }
    for (const auto& [path, after] : after_) {
      const FileState* before = find(before_, path);
      if (!is_directory(&after) || !is_directory(before) || made_.contains(path)) continue;
      const bool is_touched = after.modified != before->modified;
      const FileState* here =
          is_touched || disturbed.contains(path) ? FERRY_TRY(at(path)) : nullptr;
      if (!is_directory(here)) continue;
      Duration time = is_touched ? std::max(here->modified, after.modified) : here->modified;
      if (here->modified == before->modified) time = after.modified;
      if (time != here->modified || disturbed.contains(path))
        plan_.steps.push_back({.kind = Kind::adjust, .path = path, .modified = time});
    }
    return {};
  }

  FileStates before_;                              // by the names that the planned renames give
  std::vector<Rename> done_directories_;           // renames that `before_` has
  std::map<std::string, std::string> real_names_;  // before the steps, by the name after them
  FileStates after_;                               // without what is outdated
  const Circumstances& given_;
  const RealFiles& real_;
  std::vector<std::string> missing_;  // removed on the node, and not changed by the group
  std::map<std::string, std::optional<FileState>> view_;
  std::set<std::string> made_;                      // directories
  std::map<std::string, std::string> directories_;  // the node's, by the group's path
  std::set<std::string> brought_;
  std::set<std::uint64_t> brought_inodes_;
  Plan plan_;
};

}  // namespace

std::vector<std::string> Plan::needed_files() const {
  std::vector<std::string> paths;
  for (const Step& step : steps) {
    if (step.kind != Kind::rename && !step.source.empty()) paths.push_back(step.source);
  }
  std::ranges::sort(paths);
  return paths;
}

Result<Plan> make_plan(const Versions& versions, const Circumstances& circumstances,
                       const RealFiles& real) {
  for (const FileStates* states : {&versions.before, &versions.after}) {
    for (const auto& [path, state] : *states) {
      if (!stays_below_root(path)) return fail("the path '{}' leads out of its root", path);
    }
  }
  return Planner(versions, circumstances, real).run();
}

}  // namespace ferry::image::home
