#include "image/parts/file_forecast.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/files/nameless.h"
#include "image/files/names.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/proc.h"
#include "image/software/software_file.h"

namespace ferry::image {
namespace {

// A user cannot see the descriptors of a daemon. But the kernel tells of its lock for writing, such
// as sssd keeps on its caches, and of a change.
bool is_kept_up_to_date(int pid, const File& file, Duration started) {
  const Result<Fd> opened = open_file(seen_by(pid, file.path), O_RDONLY | O_NONBLOCK);
  if (!opened) return opened.error().error_number == EACCES;  // nscd passes its caches by a socket
  struct flock lock{.l_type = F_RDLCK};
  return file.stamp.modified > started ||
         (fcntl(opened->get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK);
}

}  // namespace

// Only the walk will tell. Another user's file travels too if it is in a directory of the user's.
bool CarryForecast::may_be_carried(const File& file) {
  return !file.networked && !is_system_path(file.path, user_ != 0) && is_users(file.path);
}

bool CarryForecast::is_users(const std::string& path) {
  if (const auto known = is_users_.find(path); known != is_users_.end()) return known->second;
  struct stat status{};
  const std::string seen = seen_by(pid_, path);
  return is_users_[path] = access(seen.c_str(), W_OK) == 0 ||
                           (stat(seen.c_str(), &status) == 0 && status.st_uid == user_) ||
                           is_users(parent_of(path));
}

// A file that stays must have an equal copy at the destination, which one that is written has not.
Result<> check_shared_mappings(const Inspection& found, Duration started) {
  const int pid = found.main_pid();
  FERRY_TRY(check_unshared(pid, found.served_mappings, Travel::with_rank, *found.host,
                           found.accepted, false));
  if (found.next_mount == NextMount::same) return {};
  std::vector<File> carried;
  CarryForecast forecast(pid);
  for (const File& file : found.files.files) {
    if (file.kind != FileKind::named || !file.mapped_shared) continue;
    if (forecast.may_be_carried(file)) {
      carried.push_back(file);
    } else if (file.written || is_kept_up_to_date(pid, file, started)) {
      return fail("it has mapped {}, which is written on this node and cannot travel", file.path);
    }
  }
  return check_unshared(pid, carried, Travel::in_copy, *found.host, found.accepted, false);
}

Result<SpaceNeeds> check_files(const FileNeeds& wanted, const Process::State& target,
                               bool gets_copy) {
  const FileList& list = wanted.list;
  const std::string& scratch = target.identity->scratch_path;
  FERRY_TRY(check_served(list.served, list.boot_id, target.accepted, Look::forecast));
  DirectoryTree tree(target.kept->pid(), list.owners);
  SpaceNeeds needs;
  needs.add(FERRY_TRY(tree.open(scratch)), wanted.scratch);
  for (const File& file : list.files) {
    if (file.kind == FileKind::named && is_unlinked(file.path) && !gets_copy)
      return with_another_name(file.path);
    if (file.kind == FileKind::memfd) needs.add(nullptr, file.usage);
    if (is_nameless_in_directory(file))
      needs.add(FERRY_TRY(choose_nameless_directory(file, list, tree, scratch, target.accepted)),
                file.usage);
    // A running process may replace a file that it writes, and the new one would look like
    // another's.
    if (file.kind == FileKind::named && !file.written && !is_software(file) &&
        !(gets_copy && file.carried))
      FERRY_TRY(decide(file, list, tree));
  }
  for (const HeldDirectory& held : list.held_directories) {
    const File& directory = held.file;
    if (is_within(directory.path, scratch_mount)) {
      FERRY_TRY(check_not_listing(held));
    } else if (!(gets_copy && directory.carried)) {
      FERRY_TRY(open_held_directory(held, list, tree));
    }
  }
  return needs;
}

}  // namespace ferry::image
