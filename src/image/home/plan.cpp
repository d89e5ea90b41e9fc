#include "image/home/plan.h"

#include <linux/limits.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using local::directory_of;
using local::joined;
using local::last_name_of;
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
      : before_(versions.before), after_(versions.after), given_(circumstances), real_(real) {}

  Result<Plan> run() {
    restores_ = given_.site != Site::kept || FERRY_TRY(was_emptied());
    plan_.history = given_.earlier;
    for (const auto& [path, state] : before_ | std::views::reverse)
      FERRY_TRY(plan_removal(path, state));
    for (const auto& [path, state] : after_)
      FERRY_TRY(is_directory(&state) ? plan_directory(path, state) : plan_file(path, state));
    FERRY_TRY(keep_hard_links());
    if (given_.site != Site::foreign) FERRY_TRY(plan_times_of_directories());
    return std::move(plan_);
  }

 private:
  // What the node will have at the path after the steps so far. Null if nothing.
  Result<const FileState*> at(const std::string& path) {
    if (!view_.contains(path)) {
      const std::string parent = directory_of(path);
      const FileState* above = parent == "." ? nullptr : FERRY_TRY(at(parent));
      const bool may_exist = parent == "." || (is_directory(above) && !made_.contains(parent));
      view_[path] = may_exist ? FERRY_TRY(real_.look(path)) : std::nullopt;
    }
    return view_[path] ? &*view_[path] : nullptr;
  }

  // Whether all is gone from a root in which the group still worked. The copy is then the only one.
  Result<bool> was_emptied() {
    const auto is_changed = [&](const auto& entry) {
      return !is_unchanged(entry.second, find(before_, entry.first));
    };
    if (std::ranges::none_of(after_, is_changed)) return false;
    for (const auto& [path, state] : before_) {
      if (!is_directory(&state) && FERRY_TRY(at(path)) != nullptr) return false;
    }
    return true;
  }

  bool should_restore(const std::string& path) const {
    return restores_ && !given_.earlier.changed.contains(path);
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

  Result<> plan_removal(const std::string& path, const FileState& before) {
    const FileState* after = find(after_, path);
    if (path == "." || (after && is_directory(after) == is_directory(&before))) return {};
    plan_.history.changed.insert(path);
    const FileState* here = FERRY_TRY(at(path));
    if (here == nullptr) return {};
    const bool is_foreign = given_.site == Site::foreign;
    const bool may_go = is_directory(&before)
                            ? !is_foreign && is_directory(here) && FERRY_TRY(will_be_empty(path))
                            : may_replace(path, *here);
    if (may_go) {
      plan_.steps.push_back({.kind = Kind::remove, .path = path, .seen = *here});
      view_[path].reset();
    } else if (after == nullptr && !is_directory(&before) && !is_foreign) {
      plan_.clashes.push_back({.path = path});
    }
    return {};
  }

  Result<bool> will_be_empty(const std::string& directory) {
    for (const std::string& name : FERRY_TRY(real_.list(directory))) {
      const auto known = view_.find(joined(directory, name));
      if (known == view_.end() || known->second) return false;
    }
    return true;
  }

  Result<> plan_directory(const std::string& path, const FileState& after) {
    if (path == ".") return {};
    const FileState* before = find(before_, path);
    if (!is_directory(before)) return provide_directory(path).map([](const auto&) {});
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
      plan_.clashes.push_back({first, target, false, wanted && wanted->modified > here->modified});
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
    if (is_changed) {
      plan_.history.changed.insert(path);
      plan_.history.restored.erase(path);
      return bring(path, after);
    }
    const bool is_touched = after.mode != before->mode || after.modified != before->modified;
    if (!is_touched && !should_restore(path)) return {};
    const FileState* here = FERRY_TRY(at(path));
    if (here != nullptr && have_equal_contents(*here, after)) {
      adjust(path, *here, after, before);
      return {};
    }
    if (!should_restore(path) || (here != nullptr && !is_only_copy(path, *here))) return {};
    if (here == nullptr || was_restored(path, *here)) plan_.history.restored[path] = after;
    return bring(path, after);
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
    if (step.mode || step.modified) plan_.steps.push_back(step);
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
    if (is_there) return {};
    return takes_name(path, here) ? displace(path, target, here) : put_beside(path, target, here);
  }

  // Ranks that were parted after a move have outdated duplicates of each other's files, so the
  // later of two copies' versions goes first. On a foreign node, the job's output goes before what
  // was there when the job began, such as staged input. It never goes before the output of that
  // node's own ranks.
  bool takes_name(const std::string& path, const FileState& here) const {
    const FileState& after = after_.at(path);
    if (is_unchanged(here, find(given_.earlier.written, path)))
      return after.modified > here.modified;
    const bool is_output =
        !is_unchanged(after, find(before_, path)) || after.modified >= given_.job_started;
    return given_.site == Site::foreign && is_output && !is_directory(&here) &&
           here.owner == after.owner && here.changed < given_.job_started;
  }

  Result<> displace(const std::string& path, const std::string& target, const FileState& here) {
    const std::string aside =
        FERRY_TRY(second_name(target, "before-" + given_.tag, [](const auto&) { return false; }));
    plan_.steps.push_back({Kind::set_aside, aside, target, here});
    view_[aside] = here;
    plan_.clashes.push_back({target, aside, true, true});
    return put(path, target);
  }

  Result<> put_beside(const std::string& path, const std::string& target, const FileState& here) {
    const FileState& after = after_.at(path);
    const std::string beside = FERRY_TRY(second_name(
        target, given_.tag, [&](const auto& state) { return have_equal_contents(state, after); }));
    plan_.clashes.push_back({target, beside, false, after.modified > here.modified});
    return FERRY_TRY(at(beside)) == nullptr ? put(path, beside) : Result<>();
  }

  Result<> put(const std::string& path, const std::string& target,
               std::optional<FileState> replaced = {}) {
    plan_.steps.push_back({Kind::put, target, path, replaced});
    view_[target] = after_.at(path);
    brought_.insert(path);
    if (target != path) return {};
    brought_inodes_.insert(after_.at(path).inode);
    if (plan_.history.changed.contains(path)) plan_.history.written[path] = after_.at(path);
    return {};
  }

  // A new name of a file that has not changed would otherwise be a file of its own.
  Result<> keep_hard_links() {
    for (const auto& [path, after] : after_) {
      if (given_.site == Site::foreign || is_directory(&after) || brought_.contains(path) ||
          !brought_inodes_.contains(after.inode))
        continue;
      const FileState* here = FERRY_TRY(at(path));
      if (here != nullptr && is_unchanged(*here, &after)) FERRY_TRY(put(path, path, *here));
    }
    return {};
  }

  // A directory gets the time that the group's changes gave it, and not that of these steps.
  Result<> plan_times_of_directories() {
    std::set<std::string> disturbed;
    for (const Step& step : plan_.steps) disturbed.insert(directory_of(step.path));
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

  const FileStates& before_;
  const FileStates& after_;
  const Circumstances& given_;
  const RealFiles& real_;
  bool restores_ = false;  // files that the group has not changed may be missing by accident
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
    if (step.kind != Kind::set_aside && !step.source.empty()) paths.push_back(step.source);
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
