#include "image/home/placement.h"

#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using local::directory_of;
using local::joined;
using Kind = Step::Kind;

// Another job from the same first node had this job's files as a bystander's, and may have ended
// first. Its copy is the version that left, or an earlier one. A file whose contents are older
// than its inode was not written on this node.
bool is_other_jobs_copy(const Planning& planning, const FileState& here, const FileState* before,
                        const FileState& own) {
  if (here.changed < planning.given.job_started) return false;
  return (is_version(here, before) && here.modified == before->modified) ||
         (here.born > here.modified && here.modified < own.modified);
}

// No call turns a time of change back. A file that was never written out keeps its times, and is
// short. An old file of another identity may have come with its directory, or with another disk.
bool has_gone_back(const Planning& planning, const Slot& slot, const FileState& here) {
  if (slot.before == nullptr || (!planning.has_gone_back && !slot.holds_original())) return false;
  return std::pair(here.changed, here.size) < std::pair(slot.before->changed, slot.before->size) &&
         !planning.has_writer(slot);
}

bool is_output(const Planning& planning, const FileState& after, const Slot& slot) {
  return !is_version(after, slot.before) || after.modified >= planning.given.job_started;
}

// Ranks that were parted after a move have outdated duplicates of each other's files, so the
// later of two copies' versions goes first. On a foreign node, the job's output goes before what
// was there when the job began, such as staged input. It never goes before the output of that
// node's own ranks, and where those will run again it replaces only what both may have had.
bool takes_name(const Planning& planning, const std::string& path, const Slot& slot,
                const FileState& here) {
  const Circumstances& given = planning.given;
  const FileState& after = planning.after.at(path);
  if (is_version(here, find(given.earlier.written, path))) return after.modified > here.modified;
  if (planning.site != Site::foreign) return is_stale(planning, slot, after);
  if (is_version(here, find(given.own_output, path))) return false;
  // The copy of another user's file that the job has not changed is no output.
  if (!planning.owns(here) && is_version(after, slot.before)) return false;
  // A newer file outside the job's own directories is more likely another model's.
  if (is_heirs_input(planning, slot, after) &&
      (given.was_lent || here.modified <= after.modified || planning.is_in_work_directory(path)))
    return true;
  const bool may_be_common_input =
      slot.before != nullptr &&
      (is_version(here, slot.before) || slot.before->modified >= given.job_started);
  if (given.has_own_place && here.changed < given.job_started && !may_be_common_input) return false;
  return is_output(planning, after, slot) &&
         (is_stale(planning, slot, after) ||
          (!is_directory(&here) && here.owner == after.owner && here.changed < given.job_started));
}

void make_directory(Planning& planning, const std::string& path, Slot& target) {
  const FileState* like = find(planning.after, path);
  Step step{.kind = Kind::make_directory};
  if (like != nullptr) {
    const Metadata& metadata = planning.detail_of(path).metadata;
    step.properties = {like->mode, like->modified, {}, {}, metadata, metadata.restrictions};
    step.properties.owner = planning.real.user() == 0 ? like->owner : planning.real.user();
    step.properties.group = like->group;
    if (target.path() == path) planning.plan.history.named[path] = *like;
  }
  if (!is_directory(target.before) && std::exchange(target.before, nullptr) != nullptr)
    planning.plan.history.changed.insert(target.path());
  planning.tree.make(target, step, like != nullptr ? *like : FileState{.mode = S_IFDIR});
}

Result<Slot*> place_for_older_version(Planning& planning, const Slot& slot) {
  const std::string aside =
      FERRY_TRY(planning.tree.second_name(slot.path(), "before-" + planning.given.tag));
  planning.plan.clashes.push_back({slot.path(), aside, true});
  return planning.tree.slot(aside);
}

// A new file would be the user's own.
bool must_keep_owner(const Planning& planning, const std::string& path, const Slot& slot,
                     const FileState& here) {
  return planning.site != Site::foreign && S_ISREG(here.mode) && !planning.owns(here) &&
         slot.holds_original() && slot.holds(planning.detail_of(path).original) &&
         planning.given.can_move_files && planning.real.may_read(slot.real_path) &&
         planning.real.may_write(slot.real_path);
}

Result<> rewrite_beside_copy(Planning& planning, const std::string& path, Slot& slot,
                             const FileState& here) {
  planning.tree.make(*FERRY_TRY(place_for_older_version(planning, slot)),
                     {.kind = Kind::copy, .source = slot.path()}, here);
  rewrite(planning, path, slot, *slot.before);
  return {};
}

// Every machine has settings, caches and logs of its own under the same names as the others.
bool may_be_staged_for_successor(const Planning& planning, const Slot& slot) {
  return planning.given.is_successor && slot.file && S_ISREG(slot.file->mode) &&
         !slot.real_path.empty() && ('/' + slot.real_path).find("/.") == std::string::npos &&
         !planning.has_writer(slot);
}

// The node lacks a link of a file that keeps its inode, as after a loss of power.
Result<> link_to_staying_files(Planning& planning) {
  std::map<std::uint64_t, const Slot*> staying;  // by the group's inode
  std::vector<std::pair<std::uint64_t, Slot*>> new_files;
  for (const auto& [path, after] : planning.after) {
    if (!S_ISREG(after.mode) || planning.detail_of(path).links < 2) continue;
    Slot* const slot = FERRY_TRY(planning.tree.slot(path));
    const bool is_brought = planning.brought.contains(path);
    if (slot->is_rewritten ||
        (!is_brought && planning.named_inodes.contains(after.inode) && slot->file &&
         slot->holds(planning.detail_of(path).original) &&
         have_equal_contents(*slot->file, after) && planning.real.may_write(slot->real_path)))
      staying.emplace(after.inode, slot);
    if (is_brought && slot->real_path.empty() && slot->file == after)
      new_files.emplace_back(after.inode, slot);
  }
  std::vector<std::pair<const Slot*, Slot*>> links;
  for (const auto& [inode, slot] : new_files) {
    if (staying.contains(inode)) links.emplace_back(staying[inode], slot);
  }
  planning.tree.link_instead(links);
  return {};
}

// The node had freed the name before the group made another directory for it. A later move gives
// that another time of birth.
bool was_renamed_before_successor(const Planning& planning, const Slot& slot) {
  const FileState* anew = find(planning.after, slot.path());
  return is_directory(slot.before) && is_directory(anew) && slot.renamed_to->file &&
         !planning.detail_of(slot.path()).original &&
         slot.renamed_to->file->changed < std::min(anew->born, anew->modified);
}

}  // namespace

bool may_replace(const Planning& planning, const Slot& slot) {
  if (!slot.file || slot.is_directory()) return false;
  // A foreign node's files are its own, however alike.
  return is_version(*slot.file, find(planning.given.earlier.restored, slot.path())) ||
         (planning.site != Site::foreign && is_version(*slot.file, slot.before));
}

bool is_strangers(const Planning& planning, const FileState& here, const FileState& own) {
  // Nobody could have guessed these, so it is the group's file, and has been given away since.
  if (S_ISREG(own.mode) && own.size > 0 && here.modified == own.modified &&
      have_equal_contents(here, own))
    return false;
  return here.owner != own.owner && here.owner != planning.real.user() &&
         (here.owner != 0 || (here.mode & ~own.mode) != 0);
}

bool is_stale(const Planning& planning, const Slot& slot, const FileState& own) {
  if (!slot.file || slot.is_directory()) return false;
  if (slot.file->owner != own.owner &&
      (planning.site == Site::foreign || !planning.has_gone_back || !planning.owns(*slot.file)))
    return false;
  return planning.site == Site::foreign ? is_other_jobs_copy(planning, *slot.file, slot.before, own)
                                        : has_gone_back(planning, slot, *slot.file);
}

bool is_heirs_input(const Planning& planning, const Slot& slot, const FileState& own) {
  if (!planning.given.is_heir || !slot.file || slot.real_path.empty()) return false;
  const FileState& here = *slot.file;
  return here.owner == own.owner && planning.owns(here) &&
         (here.changed < planning.given.job_started ||
          here.changed <= planning.given.former_place_ended) &&
         planning.real.may_write(slot.parent->real_path) &&
         (slot.is_directory() || !planning.has_writer(slot));
}

bool can_stand_for(const Planning& planning, const Slot& slot, const FileState* directory) {
  if (!slot.file || !slot.is_directory()) return false;
  const FileState& here = *slot.file;
  if (directory == nullptr || here.owner == directory->owner) return true;
  if (!is_directory(slot.before)) return false;
  if (slot.holds_original() || here.owner == slot.before->owner || here.owner == 0 ||
      !is_strangers(planning, here, *directory))
    return true;
  // Another user's directory serves only for one that was open to the same people.
  return (directory->mode & S_IXOTH) != 0 ||
         ((directory->mode & S_IXGRP) != 0 && here.group == directory->group &&
          (here.mode & S_IXOTH) == 0);
}

bool has_fit_directories(const Planning& planning, const Slot& slot) {
  for (const Slot* above = slot.parent; above != nullptr && above->parent != nullptr;
       above = above->parent) {
    if (above->file && !can_stand_for(planning, *above, find(planning.after, above->path())))
      return false;
  }
  return true;
}

// Whether the group wrote by the name or through a descriptor or a working directory, no one can
// tell. A file that was renamed is usually a backup. A directory is usually the run's.
void note_renames_on_node(Planning& planning, const Slot& slot) {
  const Slot* highest = nullptr;
  for (const Slot* each = &slot; each != nullptr; each = each->parent) {
    if (each->renamed_to != nullptr) highest = each;
  }
  if (highest == nullptr || planning.given.earlier.changed.contains(highest->path()) ||
      was_renamed_before_successor(planning, *highest))
    return;
  const Clash clash{.path = highest->path(),
                    .other_path = highest->renamed_to->path(),
                    .job_has_name = !is_directory(highest->before),
                    .is_renamed = true};
  if (planning.renamed_on_node.insert(highest).second) planning.plan.clashes.push_back(clash);
}

Result<std::string> provide_directory(Planning& planning, const std::string& path) {
  if (path == ".") return path;
  if (const auto known = planning.directories.find(path); known != planning.directories.end())
    return known->second;
  const FileState* wanted = find(planning.after, path);
  const std::string first =
      joined(FERRY_TRY(provide_directory(planning, directory_of(path))), last_name_of(path));
  Slot* target = FERRY_TRY(planning.tree.slot(first));
  if (target->file && !can_stand_for(planning, *target, wanted)) {
    const auto fits = [&](const FileState& state) {
      return can_stand_for(planning, {.file = state}, wanted);
    };
    const std::string second =
        FERRY_TRY(planning.tree.second_name(first, planning.given.tag, fits));
    planning.plan.clashes.push_back({first, second});
    target = FERRY_TRY(planning.tree.slot(second));
  }
  if (!target->file) make_directory(planning, path, *target);
  return planning.directories[path] = target->path();
}

Result<std::vector<Slot*>> entries_of(Planning& planning, Slot& directory) {
  if (!directory.real_path.empty()) {
    for (const std::string& name : FERRY_TRY(planning.real.list(directory.real_path)))
      FERRY_TRY(planning.tree.child(directory, name));
  }
  std::vector<Slot*> entries;
  for (const auto& [name, entry] : directory.children) {
    if (entry->file) entries.push_back(entry);
  }
  return entries;
}

Result<> bring(Planning& planning, const std::string& path) {
  const FileState& after = planning.after.at(path);
  const std::string target =
      joined(FERRY_TRY(provide_directory(planning, directory_of(path))), last_name_of(path));
  Slot* slot = FERRY_TRY(planning.tree.slot(target));
  const FileState* here = FERRY_TRY(planning.tree.read(*slot));
  if (here != nullptr && (is_unchanged(after, *here) || !may_replace(planning, *slot))) {
    if (have_equal_contents(*here, after) &&
        (slot->holds(planning.detail_of(path).original) || !is_strangers(planning, *here, after))) {
      if (here->modified == after.modified && planning.plan.history.changed.contains(path))
        planning.plan.history.written[path] = *here;
      return {};
    }
    if (!takes_name(planning, path, *slot, *here)) return put_beside(planning, path, *slot);
    if (must_keep_owner(planning, path, *slot, *here))
      return rewrite_beside_copy(planning, path, *slot, *here);
    FERRY_TRY(set_aside(planning, *slot));
    slot = FERRY_TRY(planning.tree.slot(target));
  }
  put(planning, path, *slot);
  return {};
}

Result<> restore(Planning& planning, const std::string& path) {
  planning.plan.history.restored[path] = planning.after.at(path);
  return bring(planning, path);
}

void put(Planning& planning, const std::string& path, Slot& target) {
  const FileState& after = planning.versions.after.at(path);
  Step step{.kind = Kind::put, .source = path};
  step.properties.restrictions = planning.detail_of(path).metadata.restrictions;
  planning.tree.make(target, step, after);
  planning.brought.insert(path);
  if (target.path() != path) return;
  planning.named_inodes.insert(after.inode);
  note_named(planning, path);
}

void note_named(Planning& planning, const std::string& path) {
  History& history = planning.plan.history;
  history.named[path] = planning.after.at(path);
  if (history.changed.contains(path)) history.written[path] = planning.after.at(path);
}

Result<> put_beside(Planning& planning, const std::string& path, const Slot& taken) {
  const FileState& after = planning.after.at(path);
  const std::string beside =
      FERRY_TRY(planning.tree.second_name(taken.path(), planning.given.tag, [&](const auto& state) {
        return have_equal_contents(state, after) && !is_strangers(planning, state, after);
      }));
  const bool is_duplicate =
      taken.file && is_version(*taken.file, find(planning.given.earlier.written, path));
  const bool is_input = planning.site == Site::foreign && !is_output(planning, after, taken);
  // Either may be the one that the next job expects under that name.
  const bool is_tie =
      is_input && taken.file && planning.owns(*taken.file) && taken.before != nullptr &&
      (may_be_staged_for_successor(planning, taken) ||
       (is_from_allocation(planning, *taken.file) && is_from_allocation(planning, *taken.before)));
  planning.plan.clashes.push_back(
      {taken.path(), beside, false, is_duplicate, false, is_input, is_tie});
  if (Slot& target = *FERRY_TRY(planning.tree.slot(beside)); !target.file)
    put(planning, path, target);
  return {};
}

Result<> set_aside(Planning& planning, Slot& slot) {
  slot.before = nullptr;
  slot.is_set_aside = true;
  planning.tree.rename(slot, *FERRY_TRY(place_for_older_version(planning, slot)));
  return {};
}

Result<> keep_hard_links(Planning& planning) {
  planning.named_inodes.insert(planning.given.split_inodes.begin(),
                               planning.given.split_inodes.end());
  for (const auto& [path, after] : planning.after) {
    if (is_directory(&after) || planning.brought.contains(path) ||
        !planning.named_inodes.contains(after.inode))
      continue;
    Slot& slot = *FERRY_TRY(planning.tree.slot(path));
    const FileState* here = FERRY_TRY(planning.tree.read(slot));
    if (here != nullptr && (is_version(*here, &after) || may_replace(planning, slot)) &&
        planning.owns(*here) && planning.may_change_names_in(*slot.parent))
      put(planning, path, slot);
  }
  return planning.given.can_move_files ? link_to_staying_files(planning) : Result<>();
}

}  // namespace ferry::image::home
