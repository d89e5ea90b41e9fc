#include "image/destination/fit.h"

#include <unistd.h>

#include "base/refusal.h"
#include "image/files/client_cache.h"
#include "image/files/nameless.h"
#include "image/files/names.h"
#include "image/files/notes.h"
#include "image/properties/compare.h"
#include "image/transfer.h"

namespace ferry::image {
namespace {

// Finds out what a FileRestorer would refuse, and how much room it would take, and creates nothing.
Result<SpaceNeeds> check_files(const Requirements& requirements, int restore_target,
                               bool gets_copy) {
  const FileList& list = requirements.files;
  const ScratchPlace scratch{requirements.identity.scratch_path,
                             requirements.identity.scratch_is_tmpdir};
  FERRY_TRY(check_served(list.served, list.boot_id, requirements.accepted, Look::forecast));
  DirectoryTree tree(restore_target, list.owners);
  SpaceNeeds needs;
  needs.add(FERRY_TRY(tree.open(scratch.path)), requirements.scratch);
  for (const File& file : list.files) {
    if (file.kind == FileKind::named && is_unlinked(file.path) && !gets_copy)
      return with_another_name(file.path);
    if (file.kind == FileKind::memfd) needs.add(nullptr, file.usage);
    if (file.kind == FileKind::unlinked)
      needs.add(
          FERRY_TRY(choose_nameless_directory(file, list, tree, scratch, requirements.accepted)),
          file.usage);
    // A running process may replace a file that it writes, and the new one would look like
    // another's.
    if (file.kind == FileKind::named && !file.written && !(gets_copy && file.carried))
      FERRY_TRY(decide(file, list, tree));
  }
  for (const HeldDirectory& held : list.held_directories) {
    const File& directory = held.file;
    if (is_at_or_below(directory.path, scratch_mount)) {
      FERRY_TRY(check_not_listing(held));
    } else if (!(gets_copy && directory.carried)) {
      FERRY_TRY(open_held_directory(held, list, tree));
    }
  }
  return needs;
}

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

Result<SpaceBooking> book_files(const Requirements& requirements, const Kept& restore_target,
                                bool gets_copy) {
  Result<SpaceNeeds> needs = check_files(requirements, restore_target.pid(), gets_copy);
  if (!needs) needs.error().kind = ErrorKind::stale_listing;
  return FERRY_TRY(std::move(needs)).book();
}

Result<SpaceBooking> book_local_files(std::span<const local::RootUsage> roots,
                                      const Kept& restore_target, std::uint64_t free_memory_bytes) {
  DirectoryTree tree(restore_target.pid(), {});
  SpaceNeeds needs;
  for (const auto& [root, usage] : roots) {
    std::string path = root;
    while (is_missing(tree.open(path))) path = parent_of(path);
    needs.add(FERRY_TRY(tree.open(path)), usage);
  }
  SpaceBooking booking = FERRY_TRY(needs.book());
  if (booking.memory_bytes <= free_memory_bytes) return booking;
  return fail("too little memory: its files on a tmpfs need {} MiB, and {} MiB are free",
              booking.memory_bytes / mebibyte, free_memory_bytes / mebibyte);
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
