#include "image/destination/fit.h"

#include <unistd.h>

#include "image/files/client_cache.h"
#include "image/files/nameless.h"
#include "image/files/notes.h"
#include "image/files/originals.h"
#include "image/files/own_directories.h"
#include "image/files/staged_file.h"
#include "image/properties/compare.h"
#include "image/transfer.h"

namespace ferry::image {
namespace {

// Finds out what a FileRestorer would refuse, and how much room it would take, and creates nothing.
class FileFit {
 public:
  FileFit(const Requirements& requirements, Process::State& restore_target)
      : identity_(requirements.identity),
        list_(without_shared_directories(requirements.files)),
        tree_(restore_target.kept->pid(), list_.owners),
        policy_{restore_target.accepted, restore_target.warnings} {}

  Result<SpaceBooking> run(Usage scratch_usage, LocalArrival& arrival) {
    Result<> checked = check(scratch_usage, arrival);
    if (!checked) checked.error().error_number = forecast_error;
    FERRY_TRY(checked);
    return needs_.book();
  }

 private:
  Result<> check(Usage scratch_usage, LocalArrival& arrival) {
    FERRY_TRY(arrival.join(list_, policy_.accepted, LocalArrival::Look::forecast));
    const DirectoryPtr scratch = FERRY_TRY(tree_.open(scratch_mount));
    needs_.add(FERRY_TRY(tree_.open(identity_.scratch_path)), "", scratch_usage);
    add_copies_of_originals(list_, tree_, inode_of(scratch->status));
    for (const File& file : list_.files) FERRY_TRY(add_file(file));
    for (const DirectoryPtr& directory : receiving_) remove_orphaned_staged_files(*directory);
    FERRY_TRY(check_directories_and_links(list_, tree_));
    FERRY_TRY(check_held_directories(list_, tree_));
    FERRY_TRY(find_outdated_directories(list_, inode_of(scratch->status), policy_.accepted));
    FERRY_TRY(arrival.check_forecast(list_));
    return add_missing_directories();
  }

  Result<> add_file(const File& file) {
    if (file.kind == FileKind::memfd) needs_.add(nullptr, "", file.usage);
    if (file.kind == FileKind::unlinked)
      needs_.add(FERRY_TRY(choose_nameless_directory(
                     file, list_, tree_, {identity_.scratch_path, identity_.scratch_is_tmpdir},
                     policy_.accepted)),
                 "", file.usage);
    if (file.kind != FileKind::named || !travels(FERRY_TRY(decide(file, list_, tree_)).decision))
      return {};
    const DirectoryPtr directory = FERRY_TRY(tree_.writable_ancestor(file.path));
    receiving_.insert(directory);
    travelling_.push_back(&file);
    needs_.add(directory, file.path, file.usage);
    if (file.link) return check_link_target(file, list_, policy_.accepted);
    return try_metadata(directory->get(), file.path, file.written, file.metadata, policy_);
  }

  Result<> add_missing_directories() {
    std::set<std::string> exposed;
    for (const File& each :
         FERRY_TRY(choose_directories_to_restore(list_, tree_, policy_, exposed))) {
      if (tree_.open(each.path)) continue;
      const DirectoryPtr above = FERRY_TRY(tree_.writable_ancestor(each.path));
      needs_.add(above, each.path, each.usage);
      FERRY_TRY(try_metadata(above->get(), each.path, each.written, each.metadata, policy_));
    }
    for (const File* file : travelling_) FERRY_TRY(shielded_metadata(*file, exposed, policy_));
    return {};
  }

  const keeper::Identity& identity_;
  FileList list_;
  DirectoryTree tree_;
  MetadataPolicy policy_;
  SpaceNeeds needs_;
  std::set<DirectoryPtr> receiving_;
  std::vector<const File*> travelling_;
};

}  // namespace

Result<> check_fit(const Requirements& requirements) {
  FERRY_TRY(check_cpu(requirements.cpu, requirements.accepted));
  FERRY_TRY(check_protections(requirements.memory.protections, requirements.accepted));
  revalidate_paths(requirements.files);
  for (const std::string& path : requirements.paths) {
    if (access(path.c_str(), F_OK) != 0)
      return fail_errno("it has {} open, which the destination cannot reach", path);
  }
  return {};
}

Result<SpaceBooking> book_files(const Requirements& requirements, Process::State& restore_target,
                                LocalArrival& arrival) {
  return FileFit(requirements, restore_target).run(requirements.scratch, arrival);
}

Result<> check_host(const HostNeeds& needs, const Process::State& restore_target) {
  const Properties inherited =
      FERRY_TRY(read_inherited_properties(restore_target.kept->keeper_pid()));
  FERRY_TRY(check_credentials(needs.inherited, inherited, restore_target.accepted));
  FERRY_TRY(
      check_mounted(needs.network_mounts, restore_target.first_mounts, restore_target.accepted));
  FERRY_TRY(check_ipc_reachable(needs.ipc, restore_target.accepted));
  return raise_limits(restore_target.kept->pid(), needs.limits, restore_target.accepted);
}

Result<> check_thread_ids_fit(const Requirements& requirements, const Kept& restore_target) {
  const std::int32_t pid_max = FERRY_TRY(restore_target.pid_counter()).pid_max;
  if (requirements.highest_thread_id < pid_max) return {};
  return fail(
      "it has a thread with the id {}, and the destination's ids end at {}; run "
      "`sysctl kernel.pid_max=4194304` there",
      requirements.highest_thread_id, pid_max);
}

}  // namespace ferry::image
