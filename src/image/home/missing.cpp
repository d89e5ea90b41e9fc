// Files that were written while the job ran, and that the node lacks. They are the job's or a
// bystander's: no walk can tell. They get their names back if the group has gone on working in a
// directory that the node has lost, or if the job's own directory was wiped. The others are saved
// apart, so that no output is lost and no bystander's lock comes back.
#include "base/text.h"
#include "image/home/placement.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// No file is left of those that it had, and some were older than the job, and so nobody's lock.
bool was_wiped(const Planning& planning, const std::string& directory) {
  bool had_old_file = false;
  for (const Slot& slot : planning.tree.slots()) {
    if (slot.before == nullptr || is_directory(slot.before)) continue;
    const std::string path = slot.path();
    if (directory != "." && !is_within(path, directory)) continue;
    if (planning.given.added_early_paths.contains(path)) continue;  // it may have come since
    if (slot.had_file && !planning.given.earlier.named.contains(path)) return false;
    had_old_file |= slot.before->changed < planning.given.job_started;
  }
  return had_old_file;
}

// Ranks that have stayed on the node, or have left it later, remove their own files.
bool was_removed_beside_ranks(const Planning& planning, const Slot& slot) {
  const std::map<std::string, Duration>& times = planning.plan.history.directories;
  for (const Slot* above = slot.parent; above != nullptr; above = above->parent) {
    const auto time = times.find(above->path());
    if (time == times.end()) continue;
    return time->second < planning.given.ranks_left &&
           (above->before == nullptr || time->second >= above->before->changed);
  }
  return false;
}

bool is_in_remade_directory(const Slot& slot, const std::set<std::string>& wiped) {
  for (const Slot* above = slot.parent; above != nullptr; above = above->parent) {
    if ((above->is_directory() && above->real_path.empty()) || wiped.contains(above->path()))
      return true;
  }
  return false;
}

Result<> save(Planning& planning, const std::string& path) {
  PlannedTree& tree = planning.tree;
  const FileState own_directory{.mode = S_IFDIR | S_IRWXU, .owner = planning.real.user()};
  const auto place_for = [&](const std::string& wanted, const FileState& like) -> Result<Slot*> {
    const auto fits = [&](const FileState& state) { return have_equal_contents(state, like); };
    const FileState* taken = FERRY_TRY(tree.read(wanted));
    if (taken == nullptr || fits(*taken)) return tree.slot(wanted);
    return tree.slot(FERRY_TRY(tree.second_name(wanted, planning.given.tag, fits)));
  };
  planning.plan.saved_in =
      FERRY_TRY(tree.second_name("removed", planning.given.tag, [&](const auto& state) {
        return is_version(state, &own_directory);
      }));
  std::string target = planning.plan.saved_in;
  for (const std::string_view name : split(path, "/")) {
    Slot& directory = *FERRY_TRY(place_for(target, own_directory));
    if (!directory.file)
      tree.make(directory, {.kind = Step::Kind::make_directory, .properties = {S_IRWXU}},
                own_directory);
    target = local::joined(directory.path(), name);
  }
  Slot& slot = *FERRY_TRY(place_for(target, planning.versions.after.at(path)));
  if (!slot.file) put(planning, path, slot);
  return {};
}

// The script has removed this very version, as it would have without a move.
Result<bool> was_taken_away(Planning& planning, const std::string& path) {
  return planning.given.used_up_paths.contains(path) && !FERRY_TRY(planning.tree.slot(path))->file;
}

Result<> save_all(Planning& planning) {
  for (const std::string& path : planning.to_save) {
    const FileState& after = planning.versions.after.at(path);
    if (!S_ISREG(after.mode) || after.size == 0) continue;
    if (planning.given.has_room_to_save) {
      FERRY_TRY(save(planning, path));
    } else if (!FERRY_TRY(was_taken_away(planning, path))) {
      planning.plan.unsaved.push_back(path);
    }
  }
  return {};
}

}  // namespace

Result<> plan_missing_files(Planning& planning) {
  std::set<std::string> wiped;
  for (const std::string& directory : planning.given.work_directories) {
    if (!planning.missing.empty() && was_wiped(planning, directory)) wiped.insert(directory);
  }
  for (const std::string& path : planning.missing) {
    const Slot& slot = *FERRY_TRY(planning.tree.slot(path));
    if (was_removed_beside_ranks(planning, slot)) continue;
    if (is_in_remade_directory(slot, wiped) && planning.may_change_names_in(*slot.parent)) {
      FERRY_TRY(restore(planning, path));
    } else {
      planning.to_save.push_back(path);
    }
  }
  return save_all(planning);
}

}  // namespace ferry::image::home
