// Parted ranks, and two jobs of one node, have duplicates of each other's files; see ledger.h.
#include <ranges>

#include "image/home/placement.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// Another job may have taken this job's output for its own scrap.
Result<> save_if_another_job_has_removed(Planning& planning, const std::string& path) {
  const FileState* before = find(planning.before, path);
  if (before != nullptr && before->changed >= planning.given.job_started &&
      planning.plan.history.ledger.is_removed_for_good(version_of(path, *before)) &&
      !FERRY_TRY(planning.tree.slot(path))->file)
    planning.to_save.push_back(path);
  return {};
}

// This copy has no say about a name of which another copy has later news.
Result<> forget_outdated(Planning& planning) {
  FileStates& after = planning.after;
  std::erase_if(planning.before, [&](const auto& entry) {
    return !after.contains(entry.first) &&
           planning.plan.history.ledger.is_present(version_of(entry.first, entry.second));
  });
  for (auto entry = after.end(); entry != after.begin();) {
    const auto& [path, state] = *--entry;
    if (!planning.is_outdated(path, state)) continue;
    const auto below = after.lower_bound(path + '/');
    if (below != after.end() && is_within(below->first, path)) continue;
    FERRY_TRY(save_if_another_job_has_removed(planning, path));
    planning.before.erase(path);
    entry = after.erase(entry);
  }
  return {};
}

// Takes back what an earlier copy has brought, if this one has given that very version up.
Result<> remove_duplicate(Planning& planning, const std::string& path, const FileState& brought) {
  Slot& slot = *FERRY_TRY(planning.tree.slot(path));
  const FileState* here = FERRY_TRY(planning.tree.read(slot));
  if (here == nullptr || !have_equal_contents(*here, brought)) return {};
  const FileState* after = find(planning.after, path);
  if (is_directory(here) ? is_directory(after) || !FERRY_TRY(entries_of(planning, slot)).empty()
                         : after == nullptr && planning.has_writer(slot))
    return {};
  planning.plan.history.named.erase(path);
  if (after == nullptr || is_directory(after) || is_directory(here)) {
    planning.tree.remove(slot);
  } else if (S_ISREG(after->mode) && planning.has_writer(slot)) {
    rewrite(planning, path, slot, brought);
  } else {
    put(planning, path, slot);
  }
  return {};
}

// The usual rights have no line in the ledger, and so are the latest if the others were given up.
int standing_of_rights(const Planning& planning, const std::string& path, const FileState& state) {
  const local::Version version = local::version_of_rights(path, state);
  const local::Ledger& ledger = planning.plan.history.ledger;
  return int{ledger.is_present(version)} - int{ledger.is_removed(version)};
}

}  // namespace

bool has_outdated_rights(const Planning& planning, const std::string& path) {
  return standing_of_rights(planning, path, planning.after.at(path)) < 0;
}

bool has_later_rights(const Planning& planning, const std::string& path) {
  const FileState& after = planning.after.at(path);
  const FileState* brought = find(planning.given.earlier.named, path);
  return brought != nullptr && version_of(path, after) == version_of(path, *brought) &&
         standing_of_rights(planning, path, after) > standing_of_rights(planning, path, *brought);
}

Result<> drop_outdated_versions(Planning& planning) {
  planning.plan.history.ledger.merge(planning.versions.ledger);
  FERRY_TRY(forget_outdated(planning));
  for (const auto& [path, brought] : planning.given.earlier.named | std::views::reverse) {
    if (planning.is_outdated(path, brought)) FERRY_TRY(remove_duplicate(planning, path, brought));
  }
  return {};
}

}  // namespace ferry::image::home
