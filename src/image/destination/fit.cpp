#include "image/destination/fit.h"

#include <unistd.h>

#include "image/files/client_cache.h"
#include "image/files/staged_file.h"
#include "image/properties/compare.h"

namespace ferry::image {
namespace {

Result<> check_files(const FileList& all) {
  const FileList list = without_shared_folders(all);
  DirectoryTree tree(getpid(), list.owners);
  std::set<DirectoryPtr> receiving;
  for (const File& file : list.files) {
    if (file.kind == FileKind::named && travels(FERRY_TRY(judge(file, list, tree)).verdict))
      receiving.insert(FERRY_TRY(tree.writable_ancestor(file.path)));
  }
  for (const DirectoryPtr& directory : receiving) remove_orphaned_staged_files(*directory);
  FERRY_TRY(check_folders_and_links(list, tree));
  return check_held_directories(list, tree);
}

}  // namespace

Result<> check_fit(const Requirements& requirements) {
  FERRY_TRY(check_cpu(requirements.cpu, requirements.accepted));
  FERRY_TRY(check_protections(requirements.memory.protections, requirements.accepted));
  revalidate_paths(requirements.files);
  FERRY_TRY(check_files(requirements.files));
  for (const std::string& path : requirements.paths) {
    if (access(path.c_str(), F_OK) != 0)
      return fail_errno("it has {} open, which the destination cannot reach", path);
  }
  return {};
}

Result<> check_host(const HostNeeds& needs, const Process::State& blank) {
  const Properties inherited = FERRY_TRY(read_inherited_properties(blank.kept->keeper_pid()));
  FERRY_TRY(check_credentials(needs.inherited, inherited, blank.accepted));
  FERRY_TRY(check_mounted(needs.network_mounts, blank.first_mounts, blank.accepted));
  return raise_limits(blank.kept->pid(), needs.limits, blank.accepted);
}

Result<> check_thread_ids_fit(const Requirements& requirements, const Kept& blank) {
  const std::int32_t pid_max = FERRY_TRY(blank.pid_counter()).pid_max;
  if (requirements.highest_thread_id < pid_max) return {};
  return fail(
      "it has a thread with the id {}, and the destination's ids end at {}; run "
      "`sysctl kernel.pid_max=4194304` there",
      requirements.highest_thread_id, pid_max);
}

}  // namespace ferry::image
