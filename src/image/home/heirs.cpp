#include "image/home/heirs.h"

#include <fcntl.h>

#include <filesystem>

#include "image/home/history_file.h"
#include "image/home/placement.h"
#include "image/home/store_marks.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// A private /tmp is a bind mount of a directory that has the node's name in its path.
std::optional<std::string> find_shown_directory(const std::string& root,
                                                const local::Alias& alias) {
  const std::optional<local::Status> shown = local::status_at(AT_FDCWD, alias.path);
  const std::optional<local::Status> original = local::status_at(AT_FDCWD, alias.original);
  if (!shown || !S_ISDIR(shown->mode) || (original && original->id == shown->id)) return {};
  const Result<RealFiles> real = RealFiles::open(root);
  if (!real || real->status_of(".").id.device != shown->id.device) return {};
  const auto paths = real->find({shown->id.inode});
  return paths.empty() ? std::nullopt : std::optional(paths.begin()->second);
}

bool is_as_named(const FileState& here, const FileState* named) {
  return named != nullptr && std::tuple(here.inode, here.size, here.modified) ==
                                 std::tuple(named->inode, named->size, named->modified);
}

bool is_spent(const Planning& planning, const Slot& slot) {
  return is_as_named(*slot.file, find(planning.given.spent_names, slot.real_path));
}

bool is_leftover(const Planning& planning, const Slot& slot) {
  const Circumstances& given = planning.given;
  return is_spent(planning, slot) || (slot.file->changed >= given.job_started &&
                                      slot.file->changed <= given.former_place_ended);
}

Result<bool> is_extra(Planning& planning, Slot& slot) {
  if (slot.is_set_aside || !slot.file || !is_heirs_input(planning, slot, *slot.file) ||
      !(is_from_allocation(planning, *slot.file) || is_leftover(planning, slot)) ||
      !would_have_travelled(planning, slot))
    return false;
  if (!slot.is_directory()) return !planning.real.is_open(slot.real_path, local::OpenFor::anything);
  for (Slot* const entry : FERRY_TRY(entries_of(planning, slot))) {
    if (!FERRY_TRY(is_extra(planning, *entry))) return false;
  }
  return !planning.real.is_worked_in(slot.real_path);
}

// A spent name has only ferry's own duplicate of a file that has gone home.
Result<> clear_away(Planning& planning, Slot& slot) {
  if (!is_spent(planning, slot)) return set_aside(planning, slot);
  if (slot.is_directory()) {
    for (Slot* const entry : FERRY_TRY(entries_of(planning, slot)))
      FERRY_TRY(clear_away(planning, *entry));
    if (!FERRY_TRY(entries_of(planning, slot)).empty()) return set_aside(planning, slot);
  }
  planning.tree.remove(slot);
  return {};
}

// No rank has removed the like of a file that is newer than the last change to the group's
// directory.
Result<> set_extra_entries_aside(Planning& planning, const std::string& path, Slot& directory) {
  for (Slot* const entry : FERRY_TRY(entries_of(planning, directory))) {
    if (!planning.versions.after.contains(local::joined(path, entry->name)) &&
        (entry->file->changed <= planning.after.at(path).modified ||
         is_leftover(planning, *entry)) &&
        FERRY_TRY(is_extra(planning, *entry)))
      FERRY_TRY(clear_away(planning, *entry));
  }
  return {};
}

}  // namespace

void follow_ranks_paths(const local::Record& record, const std::vector<std::string>& directories,
                        Circumstances& circumstances) {
  for (const std::string& given : directories) {
    std::error_code failed;
    std::string path = local::original_of(given, record.aliases);
    if (!is_within(path, record.root))
      path = local::original_of(std::filesystem::weakly_canonical(given, failed), record.aliases);
    if (is_within(path, record.root))
      circumstances.work_directories.push_back(local::relative_to(path, record.root));
  }
  for (const local::Alias& alias : record.aliases) {
    if (!is_within(alias.original, record.root) || alias.original == record.root) continue;
    if (const auto own = find_shown_directory(record.root, alias))
      circumstances.own_directories[local::relative_to(alias.original, record.root)] = *own;
  }
}

// The machine's seal and its list of early copies were the last that the job wrote for that place.
void find_leftovers(const Recipient::Address& address, const std::string& root,
                    Circumstances& circumstances) {
  if (circumstances.is_heir && !address.spent_prefix.empty())
    circumstances.spent_names = load_history(history_path(address.spent_prefix, "", root)).named;
  if (!circumstances.is_heir) return;
  const local::MarkId id = local::seal_id(address.job, address.self);
  const std::optional<local::Seal> seal = address.tenure.seals.contains(root)
                                              ? address.tenure.seals.at(root)
                                              : local::read_seal(root, id);
  if (!seal) return;
  const auto early_list = local::status_at(AT_FDCWD, local::early_list_path(root, id));
  circumstances.former_place_ended =
      std::max(seal->renewed, early_list ? early_list->times.changed : Duration());
}

void note_spent_names(const std::string& prefix, const SurveyedRoot& root) {
  const local::Record& record = root.stored.record;
  const auto settled = time_of_mark(root.stored, StoreMark::settled);
  if (!settled || root.stored.is_file) return;
  const auto look_at = [&](const std::string& path) {
    const auto status = local::status_at(AT_FDCWD, local::joined(record.root, path));
    return status ? std::optional(local::state_of(*status, {}, 0)) : std::nullopt;
  };
  FileStates spent;
  for (const auto& [path, own] : root.versions.after) {
    const std::optional<FileState> here = look_at(path);
    if (!here) continue;
    if (here->modified > *settled) return;
    if (path != "." && here->changed >= record.started &&
        (is_directory(&own) ? here->born >= record.started
                            : here->size == own.size && here->modified == own.modified))
      spent[path] = *here;
  }
  const std::string file = history_path(prefix, "", record.root);
  for (const auto& [path, named] : load_history(file).named) {
    if (const auto here = look_at(path); here && is_as_named(*here, &named))
      spent.emplace(path, named);
  }
  save_history(file, {.named = spent});
}

bool is_from_allocation(const Planning& planning, const FileState& file) {
  const Circumstances& given = planning.given;
  return given.is_heir && given.allocation_began != Duration() &&
         file.changed >= given.allocation_began && file.changed < given.job_started;
}

// The group knows nothing of what its ranks had removed before they left.
Result<> set_extra_input_aside(Planning& planning) {
  const Circumstances& given = planning.given;
  const bool may_have_leftovers =
      !given.spent_names.empty() || given.former_place_ended != Duration();
  if (!given.is_heir || (given.allocation_began == Duration() && !may_have_leftovers)) return {};
  for (const auto& [path, after] : planning.after) {
    if (!is_directory(&after) || !planning.is_in_work_directory(path)) continue;
    const auto own = planning.directories.find(path);
    Slot& slot =
        *FERRY_TRY(planning.tree.slot(own != planning.directories.end() ? own->second : path));
    if (slot.is_directory() && !slot.real_path.empty())
      FERRY_TRY(set_extra_entries_aside(planning, path, slot));
  }
  return {};
}

}  // namespace ferry::image::home
