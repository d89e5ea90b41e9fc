#include "image/destination/fit.h"

#include <unistd.h>

#include "image/files/client_cache.h"
#include "image/properties/compare.h"

namespace ferry::image {
namespace {

// A missing one is made after the commit.
Result<> check_working_directory(const Requirements& requirements) {
  const std::string& path = requirements.working_directory;
  if (path.starts_with(requirements.identity.scratch_path)) return {};
  if (access(path.c_str(), X_OK) == 0) return check_owner(path, requirements.files);
  if (errno != ENOENT) return fail_errno("the destination cannot enter {}", path);
  FERRY_TRY(writable_ancestor(path, requirements.files));
  return {};
}

}  // namespace

Result<> check_fit(const Requirements& requirements) {
  FERRY_TRY(check_cpu(requirements.cpu.features));
  revalidate_paths(requirements.files, {requirements.working_directory});
  FERRY_TRY(check_protections(requirements.memory.protections, requirements.accepted));
  const FileList list = without_shared_folders(requirements.files);
  for (const File& file : list.files) {
    if (file.kind == FileKind::named) FERRY_TRY(judge(file, list));
  }
  FERRY_TRY(check_folders_and_links(list));
  for (const std::string& path : requirements.paths) {
    if (access(path.c_str(), F_OK) != 0)
      return fail_errno("it has {} open, which the destination cannot reach", path);
  }
  return check_working_directory(requirements);
}

Result<> check_host(const HostNeeds& needs, const Process::State& blank) {
  const Properties inherited = FERRY_TRY(read_inherited_properties(blank.kept->keeper_pid()));
  FERRY_TRY(check_credentials(needs.inherited, inherited, blank.accepted));
  FERRY_TRY(check_mounted(needs.network_mounts, blank.first_mounts, blank.accepted));
  return raise_limits(blank.kept->pid(), needs.limits, blank.accepted);
}

}  // namespace ferry::image
