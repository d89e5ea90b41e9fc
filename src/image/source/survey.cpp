#include "image/source/survey.h"

#include <map>
#include <ranges>

#include "image/descriptors/events.h"
#include "image/descriptors/locks.h"
#include "image/descriptors/table.h"
#include "image/files/names.h"
#include "image/files/originals.h"
#include "image/files/own_folders.h"
#include "image/memory/guards.h"
#include "image/proc.h"
#include "image/source/process_checks.h"

namespace ferry::image {
namespace {

// Leaves out programs and the system's own data, such as locales, which nearly every process maps.
std::vector<File> mapped_data_files(const Belongings& belongings) {
  std::map<FileIndex, File> found;
  for (const Mapping& mapping : belongings.layout.mappings) {
    if (!mapping.file) continue;
    const File& file = belongings.files.files.at(*mapping.file);
    const bool has_name = file.kind == FileKind::named || file.kind == FileKind::scratch;
    if (has_name && !file.executed && !file.path.starts_with("/usr/"))
      found.emplace(*mapping.file, file);
  }
  const auto files = std::views::values(found);
  return {files.begin(), files.end()};
}

// A running process opens a folder to empty it, and may have removed it before its notes were read.
void forget_removed(int pid, std::vector<HeldDirectory>& directories) {
  std::erase_if(directories, [&](const HeldDirectory& held) {
    struct stat status{};
    return !held.working && stat(seen_by(pid, held.file.path).c_str(), &status) != 0;
  });
}

}  // namespace

Result<Survey> survey(Process::State& process, bool frozen, std::optional<std::string> smaps) {
  const int pid = process.kept->pid();
  FERRY_TRY(check_process(process, process.accepted));
  FileTable table(pid, process.identity->scratch_path, process.replacements);
  Belongings belongings;
  belongings.descriptors =
      FERRY_TRY(survey_descriptors(*process.kept, process.tethers, table, frozen));
  FERRY_TRY(check_watches(process.kept->pidfd(), belongings.descriptors, process.accepted));
  if (!smaps) smaps = FERRY_TRY(read_proc(pid, "smaps"));
  belongings.layout = FERRY_TRY(survey_mappings(pid, *smaps, table, process.accepted, frozen));
  FERRY_TRY(find_guards(pid, belongings.layout));
  FERRY_TRY(table.check_separable());
  belongings.files = {.boot_id = boot_id(), .left_copies = process.left_copies};
  FERRY_TRY(table.add_closed(belongings.files, frozen));
  belongings.files.left_folders =
      review_left_folders(pid, process.left_folders, belongings.files.folders);
  table.add_travelled(process.left_copies);
  belongings.files.files = FERRY_TRY(table.describe());
  belongings.files.originals = FERRY_TRY(list_originals(pid, belongings.files.files));
  if (frozen) {
    FERRY_TRY(
        check_no_lock_through_mapping(pid, mapped_data_files(belongings), belongings.descriptors));
  }
  belongings.working_directory = FERRY_TRY(read_name(pid, proc_path(pid, "cwd")));
  if (is_unlinked(belongings.working_directory))
    return fail("its working directory has been removed");
  FERRY_TRY(table.add_directory(belongings.working_directory, proc_path(pid, "cwd"), true, false));
  belongings.files.held_directories = table.directories();
  if (!frozen) forget_removed(pid, belongings.files.held_directories);
  belongings.files.directories = FERRY_TRY(describe_directories(belongings.files));
  belongings.files.owners = owners_of(belongings.files);
  return Survey{std::move(belongings), std::move(table)};
}

}  // namespace ferry::image
