// Once a copy has had a receipt, people and later jobs work on the first node again. A file there
// that looks like the one that left may be theirs.
#include "image/home/placement.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

bool needs_no_addition(const Planning& planning, const std::string& path, const Slot& slot) {
  if (!slot.file) return false;
  const FileState& after = planning.after.at(path);
  const FileState* before = find(planning.before, path);
  if (before != nullptr && is_unchanged(*before, after) &&
      before->changed < planning.given.job_started && slot.file->modified >= before->modified)
    return true;
  return have_equal_contents(*slot.file, after) && (slot.holds(planning.detail_of(path).original) ||
                                                    !is_strangers(planning, *slot.file, after));
}

Result<> add(Planning& planning, const std::string& path) {
  if (is_directory(&planning.after.at(path)))
    return provide_directory(planning, path).map([](const auto&) {});
  const std::string directory = FERRY_TRY(provide_directory(planning, local::directory_of(path)));
  Slot& target = *FERRY_TRY(planning.tree.slot(local::joined(directory, last_name_of(path))));
  FERRY_TRY(planning.tree.read(target));
  if (needs_no_addition(planning, path, target)) return {};
  if (target.file) return put_beside(planning, path, target);
  put(planning, path, target);
  return {};
}

// Whether somebody may enter the node's directory who cannot enter the group's.
bool is_more_open(const FileState& here, const FileState& own) {
  if ((here.mode & (S_IXGRP | S_IXOTH)) == 0) return false;
  if (here.attributes_digest != own.attributes_digest) return true;
  constexpr std::uint32_t all = S_IXGRP | S_IXOTH;
  return (own.mode & all) != all && (here.group != own.group || (here.mode & ~own.mode & all) != 0);
}

Result<bool> is_exposed(Planning& planning, std::string path) {
  while ((path = local::directory_of(path)) != ".") {
    const FileState* own = find(planning.after, path);
    const FileState* here = FERRY_TRY(planning.tree.read(path));
    if (is_directory(own) && is_directory(here) && is_more_open(*here, *own)) return true;
  }
  return false;
}

}  // namespace

// The directory's rights may be somebody's later choice, so the file is closed instead.
Result<> close_exposed_files(Planning& planning) {
  for (Step& step : planning.plan.steps) {
    if (step.kind != Step::Kind::put) continue;
    const std::uint32_t mode = planning.versions.after.at(step.source).mode;
    if (!S_ISLNK(mode) && FERRY_TRY(is_exposed(planning, step.path)))
      step.properties.mode = mode & ~(S_IRWXG | S_IRWXO);
  }
  return {};
}

Result<> plan_only_additions(Planning& planning) {
  Plan& plan = planning.plan;
  plan.history.ledger.merge(planning.versions.ledger);
  for (const auto& [path, before] : planning.before) {
    Slot& slot = *FERRY_TRY(planning.tree.slot(path));
    slot.before = &before;
    if (slot.file && !slot.is_directory() && !planning.after.contains(path))
      plan.clashes.push_back({.path = path});
  }
  const std::set unsaved(plan.unsaved.begin(), plan.unsaved.end());
  for (const auto& [path, after] : planning.after) {
    if (path == "." || unsaved.contains(path) || planning.is_outdated(path, after)) continue;
    Slot& slot = *FERRY_TRY(planning.tree.slot(path));
    FERRY_TRY(planning.tree.read(slot));
    // What is added to a directory must not be open to more users than in the copy.
    if (slot.is_directory() && is_directory(slot.before) && is_directory(&after) &&
        (slot.file->mode & ~after.mode) != 0)
      adjust(planning, path, slot);
    if (needs_no_addition(planning, path, slot)) continue;
    if (planning.may_change_names_in(*slot.parent)) {
      FERRY_TRY(add(planning, path));
    } else {
      plan.unsaved.push_back(path);
    }
  }
  return {};
}

}  // namespace ferry::image::home
