#include "image/home/plan.h"

#include <algorithm>

#include "base/text.h"
#include "image/home/placement.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// A disk that was replaced has another root. On one that has gone back, some file is older than it
// was when it left.
void judge_disk(Planning& planning) {
  for (const Slot& slot : planning.tree.slots()) {
    if (!slot.file || slot.real_path.empty()) continue;
    if (slot.is_directory())
      planning.plan.history.directories.emplace(slot.path(), slot.file->changed);
    if (slot.before == nullptr || planning.site == Site::foreign) continue;
    planning.has_gone_back |= slot.holds_original() && slot.file->changed < slot.before->changed;
    planning.has_new_root |= slot.name == "." && !slot.holds_original();
    if (planning.has_gone_back || planning.has_new_root) planning.site = Site::regained;
  }
}

bool takes_something_away(const History& earlier, const Step& step) {
  using enum Step::Kind;
  const FileState* duplicate = find(earlier.restored, step.path);
  if (step.kind != rename && step.seen && is_version(*step.seen, duplicate) &&
      step.seen->modified == duplicate->modified)
    return false;
  return step.kind == remove || step.kind == rename || step.kind == rewrite ||
         (step.kind != adjust && step.seen);
}

}  // namespace

std::set<std::uint64_t> linked_inodes_of(const FileStates& files) {
  std::set<std::uint64_t> all;
  std::set<std::uint64_t> linked;
  for (const auto& [path, file] : files) {
    if (!all.insert(file.inode).second) linked.insert(file.inode);
  }
  return linked;
}

std::string tag_of(std::uint64_t job) {
  return fmt::format("ferry-{:08x}", job >> 32);
}

bool stays_below_root(const std::string& path) {
  const auto names = split(path, "/");
  return !names.empty() && path.front() != '/' && std::ranges::count(names, "..") == 0;
}

const local::FileDetail& Planning::detail_of(const std::string& path) const {
  static const local::FileDetail none;
  const auto found = versions.details.find(path);
  return found != versions.details.end() ? found->second : none;
}

bool Planning::is_outdated(const std::string& path, const FileState& state) const {
  return plan.history.ledger.is_removed(version_of(path, state));
}

bool Planning::has_writer(const Slot& slot) const {
  return real.is_open(slot.real_path, local::OpenFor::writing);
}

bool Planning::is_in_work_directory(const std::string& path) const {
  return std::ranges::any_of(given.work_directories, [&](const std::string& own) {
    return own == "." || local::is_within(path, own);
  });
}

bool Planning::has_only_grown(const Slot& slot) const {
  return slot.file && slot.holds_original() && slot.file->modified >= slot.before->modified &&
         real.starts_with(slot.real_path, *slot.before);
}

bool Planning::may_change_names_in(const Slot& directory) const {
  if (directory.parent == nullptr) return true;  // or no return could be staged
  if (!directory.file) return may_change_names_in(*directory.parent);
  return owns(*directory.file) || !directory.holds_original() ||
         (after.contains(directory.path()) &&
          !directory.holds(detail_of(directory.path()).original)) ||
         directory.file->mode != directory.before->mode ||
         directory.file->owner != directory.before->owner || real.may_write(directory.real_path);
}

Result<Plan> make_plan(const Versions& versions, const Circumstances& circumstances,
                       const RealFiles& real) {
  for (const FileStates* states : {&versions.before, &versions.after}) {
    for (const auto& [path, state] : *states) {
      if (!stays_below_root(path)) return fail("the path '{}' leads out of its root", path);
    }
  }
  Planning planning{versions, circumstances, real};
  FERRY_TRY(planning.tree.slot("."));
  FERRY_TRY(drop_outdated_versions(planning));
  FERRY_TRY(plan_names(planning));
  judge_disk(planning);
  if (planning.has_gone_back) FERRY_TRY(set_old_names_aside(planning));
  FERRY_TRY(plan_removals(planning));
  FERRY_TRY(plan_merge(planning));
  FERRY_TRY(set_extra_input_aside(planning));
  FERRY_TRY(plan_missing_files(planning));
  if (planning.site != Site::foreign) {
    FERRY_TRY(keep_hard_links(planning));
    FERRY_TRY(plan_times_of_directories(planning));
  }
  planning.plan.steps = planning.tree.take_steps();
  if (!versions.has_had_receipt || planning.site == Site::foreign) return std::move(planning.plan);
  if (std::ranges::none_of(
          planning.plan.steps,
          std::bind_front(takes_something_away, std::cref(circumstances.earlier)))) {
    FERRY_TRY(close_exposed_files(planning));
    return std::move(planning.plan);
  }
  Planning additions{versions, circumstances, real};
  additions.plan.unsaved = std::move(planning.plan.unsaved);
  FERRY_TRY(plan_only_additions(additions));
  additions.plan.steps = additions.tree.take_steps();
  FERRY_TRY(close_exposed_files(additions));
  return std::move(additions.plan);
}

}  // namespace ferry::image::home
