#include "image/home/heirs.h"

#include <fcntl.h>

#include <filesystem>

#include "image/home/placement.h"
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

Result<bool> is_staged_input(Planning& planning, Slot& slot) {
  if (slot.is_set_aside || !slot.file || !is_heirs_input(planning, slot, *slot.file) ||
      !is_from_allocation(planning, *slot.file) || !would_have_travelled(planning, slot))
    return false;
  if (!slot.is_directory()) return !planning.real.is_open(slot.real_path, local::OpenFor::anything);
  for (Slot* const entry : FERRY_TRY(entries_of(planning, slot))) {
    if (!FERRY_TRY(is_staged_input(planning, *entry))) return false;
  }
  return !planning.real.is_worked_in(slot.real_path);
}

// No rank has removed the like of a file that is newer than the last change to the group's
// directory.
Result<> set_extra_entries_aside(Planning& planning, const std::string& path, Slot& directory) {
  for (Slot* const entry : FERRY_TRY(entries_of(planning, directory))) {
    if (!planning.versions.after.contains(local::joined(path, entry->name)) &&
        entry->file->changed <= planning.after.at(path).modified &&
        FERRY_TRY(is_staged_input(planning, *entry)))
      FERRY_TRY(set_aside(planning, *entry));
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

bool is_from_allocation(const Planning& planning, const FileState& file) {
  const Circumstances& given = planning.given;
  return given.is_heir && given.allocation_began != Duration() &&
         file.changed >= given.allocation_began && file.changed < given.job_started;
}

// The group knows nothing of what its ranks had removed before they left.
Result<> set_extra_input_aside(Planning& planning) {
  if (!planning.given.is_heir || planning.given.allocation_began == Duration()) return {};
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
