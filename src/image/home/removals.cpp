// Removes what the group has removed, if the node has it as it left.
#include <ranges>

#include "base/timeouts/home.h"
#include "image/home/placement.h"
#include "image/local/credentials.h"
#include "image/local/paths.h"
#include "image/local/walk.h"

namespace ferry::image::home {
namespace {

// The directory gives up its name in place of its entries.
Result<> set_aside_if_entries_are(Planning& planning, Slot& directory,
                                  const std::vector<Slot*>& entries) {
  if (!std::ranges::all_of(entries, &Slot::is_set_aside)) return {};
  const std::string path = directory.path();
  std::erase_if(planning.plan.clashes,
                [&](const Clash& clash) { return is_within(clash.path, path); });
  return set_aside(planning, directory);
}

// A socket does not travel, so the group has removed the directory without meeting it.
Result<> remove_directory(Planning& planning, Slot& slot) {
  if (!slot.is_directory() || slot.real_path.empty()) return {};
  if (planning.site == Site::foreign && !is_heirs_input(planning, slot, *slot.before) &&
      !is_directory(find(planning.given.earlier.restored, slot.path())))
    return {};
  const std::vector<Slot*> entries = FERRY_TRY(entries_of(planning, slot));
  const auto is_old_socket = [&](const Slot* entry) {
    return entry->file && S_ISSOCK(entry->file->mode) &&
           entry->file->born <= slot.before->changed && planning.may_change_names_in(slot);
  };
  if (!std::ranges::all_of(entries, is_old_socket))
    return set_aside_if_entries_are(planning, slot, entries);
  for (Slot* const socket : entries) planning.tree.remove(*socket);
  planning.tree.remove(slot);
  return {};
}

// Some file systems have only whole seconds.
bool was_removed_later(const Planning& planning, const Slot& slot, const FileState& here) {
  const auto removed = local::time_of_removal(planning.versions.removal_times, slot.real_path);
  // Not a timeout: the resolution of such times.
  const Duration rounding = here.changed % 1s == Duration() ? 1s : 0s;
  // The time of all other names says nothing about one that never left.
  return planning.versions.before.contains(slot.real_path) &&
         here.changed + rounding + timeouts::home_order_margin < removed;
}

bool has_other_names(const Planning& planning, const Slot& slot) {
  return planning.linked_inodes.contains(slot.before->inode) ||
         planning.real.status_of(slot.real_path).links > 1;
}

// `cp -p` leaves only a time of change, which new rights or a link would have set too.
bool may_have_been_written(const Planning& planning, const Slot& slot, const FileState& here) {
  const FileState& left = *slot.before;
  if (!slot.holds_original())
    return here.changed > std::max(left.changed, planning.given.job_started);
  return here.changed > left.changed &&
         (here.modified != left.modified ||
          (have_equal_rights(here, left) && !has_other_names(planning, slot)));
}

// The node has the contents that left, but may have been given them again since the group removed
// its own. A script that stages its next input, a prolog and `touch` all leave those traces.
bool may_be_staged_again(const Planning& planning, const Slot& slot, const FileState& here) {
  const Circumstances& given = planning.given;
  const std::string path = slot.path();
  const FileState* restored = find(given.restored_by_others, path);
  if (planning.site == Site::foreign || slot.real_path.empty() ||
      given.earlier.named.contains(path) || (restored != nullptr && is_unchanged(*restored, here)))
    return false;
  return !was_removed_later(planning, slot, here) && may_have_been_written(planning, slot, here);
}

Result<> remove_file(Planning& planning, const std::string& path, Slot& slot) {
  const FileState* here = FERRY_TRY(planning.tree.read(slot));
  if (here == nullptr || planning.plan.history.ledger.is_present(version_of(path, *here)))
    return {};
  const bool is_replaced = planning.after.contains(path);
  const bool is_unused = may_replace(planning, slot) && (is_replaced || !planning.has_writer(slot));
  if (is_unused && !is_replaced && may_be_staged_again(planning, slot, *here)) {
    // No prolog runs, and no disk is restored, under the job's own agent.
    const bool is_new = planning.site == Site::kept && !slot.holds_original();
    planning.plan.clashes.push_back({.path = path, .is_tie = !is_new});
  } else if (is_unused) {
    if ((!planning.versions.is_whole || planning.given.paths_to_keep.contains(path)) &&
        here->size > 0)
      return set_aside(planning, slot);
    planning.tree.remove(slot);
  } else if (is_stale(planning, slot, *slot.before) ||
             is_heirs_input(planning, slot, *slot.before)) {
    FERRY_TRY(set_aside(planning, slot));
  } else if (!is_replaced && planning.site != Site::foreign) {
    planning.plan.clashes.push_back({.path = path});
  }
  return {};
}

// A new name would have set the file's time of change.
bool was_gone_at_departure(const Planning& planning, const Slot& slot, Duration directory_changed) {
  if (!slot.file || slot.real_path.empty() || slot.file->changed > directory_changed) return false;
  if (slot.before != nullptr) return slot.is_directory() != is_directory(slot.before);
  return !planning.versions.before.contains(slot.real_path) && would_have_travelled(planning, slot);
}

bool may_rename(const Planning& planning, const Slot& slot) {
  const Slot& directory = *slot.parent;
  return slot.file && directory.file && planning.real.may_write(directory.real_path) &&
         ((directory.file->mode & S_ISVTX) == 0 || planning.owns(*directory.file) ||
          planning.owns(*slot.file));
}

// The directory had been made anew when the group left. With equal rights, the old one serves.
bool has_unfit_earlier_directory(const Planning& planning, const Slot& slot) {
  if (planning.has_new_root || slot.parent == nullptr || !slot.file || !slot.is_directory() ||
      !is_directory(slot.before) || slot.real_path.empty() || slot.holds_original())
    return false;
  const FileState& here = *slot.file;
  const FileState& left = *slot.before;
  return here.changed < left.changed && std::tuple(here.mode, here.owner, here.group) !=
                                            std::tuple(left.mode, left.owner, left.group);
}

Result<> set_old_names_aside(Planning& planning, Slot& slot) {
  slot.renamed_to = nullptr;  // that name may be the earlier one
  if (has_unfit_earlier_directory(planning, slot) && may_rename(planning, slot))
    return set_aside(planning, slot);
  if (slot.file && slot.is_directory() && is_directory(slot.before) &&
      slot.file->changed < slot.before->changed) {
    for (Slot* const entry : FERRY_TRY(entries_of(planning, slot))) {
      if (was_gone_at_departure(planning, *entry, slot.before->changed) &&
          may_rename(planning, *entry))
        FERRY_TRY(set_aside(planning, *entry));
    }
  }
  for (const auto& [name, entry] : slot.children) FERRY_TRY(set_old_names_aside(planning, *entry));
  return {};
}

}  // namespace

bool would_have_travelled(const Planning& planning, const Slot& slot) {
  if (!slot.file) return false;
  const FileState& file = *slot.file;
  const auto is_in_slot = [&](const std::string& path) { return is_within(path, slot.real_path); };
  const bool is_taken = file.owner == planning.real.user()
                            ? (file.mode & S_IRUSR) != 0
                            : !planning.given.shared_directories.contains(slot.parent->real_path) &&
                                  planning.real.may_read(slot.real_path);
  return is_taken &&
         (S_ISREG(file.mode) || S_ISDIR(file.mode) || S_ISLNK(file.mode) || S_ISFIFO(file.mode)) &&
         !local::is_own_name(slot.name) && !local::is_ticket_name(slot.name) &&
         std::ranges::none_of(planning.given.left_out, is_in_slot);
}

Result<> set_old_names_aside(Planning& planning) {
  return set_old_names_aside(planning, *FERRY_TRY(planning.tree.slot(".")));
}

Result<> plan_removals(Planning& planning) {
  planning.linked_inodes = linked_inodes_of(planning.versions.before);
  planning.linked_inodes.insert(planning.given.linked_inodes.begin(),
                                planning.given.linked_inodes.end());
  std::set<std::string> removed;
  for (const Slot& slot : planning.tree.slots()) {
    if (slot.before == nullptr || slot.parent == nullptr) continue;
    const std::string path = slot.path();
    const FileState* after = find(planning.after, path);
    if (!path.empty() && (after == nullptr || is_directory(after) != is_directory(slot.before)))
      removed.insert(path);
  }
  for (const std::string& path : removed | std::views::reverse) {
    planning.plan.history.changed.insert(path);
    Slot& slot = *FERRY_TRY(planning.tree.slot(path));
    if (!planning.may_change_names_in(*slot.parent)) continue;
    FERRY_TRY(is_directory(slot.before) ? remove_directory(planning, slot)
                                        : remove_file(planning, path, slot));
  }
  return {};
}

}  // namespace ferry::image::home
