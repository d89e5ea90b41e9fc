// Reading the table of descriptors at the source.
#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "image/borrow.h"
#include "image/descriptors/events.h"
#include "image/descriptors/locks.h"
#include "image/descriptors/pipes.h"
#include "image/descriptors/settings.h"
#include "image/descriptors/sockets.h"
#include "image/descriptors/table.h"
#include "image/descriptors/terminal.h"
#include "image/files/devices.h"
#include "image/files/exclusive_mark.h"
#include "image/files/nameless.h"
#include "image/files/names.h"
#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

Result<FdInfo> read_fd_info(int pid, int pidfd, int number) {
  FdInfo seen{pid, pidfd, number};
  seen.link = proc_path(seen.pid, fmt::format("fd/{}", number));
  seen.name = FERRY_TRY(read_link(seen.link));
  seen.info = FERRY_TRY(read_proc(seen.pid, fmt::format("fdinfo/{}", number)));
  seen.flags = static_cast<int>(leading_number(value_after(seen.info, "flags"), 8));
  if (stat(seen.link.c_str(), &seen.status) != 0) return fail_errno("cannot reach {}", seen.name);
  seen.name = present_name(seen.pid, seen.name, seen.status.st_dev, seen.status.st_ino);
  return seen;
}

bool same_inode(const FdInfo& seen, std::uint64_t device, std::uint64_t inode) {
  return seen.status.st_dev == device && seen.status.st_ino == inode;
}

// Of two external descriptors of one pipe, the one with the same number. A pipe or a terminal can
// be opened anew in another mode, as Fortran opens /dev/stdout.
std::optional<ExternalFdMark> external_fd_of(const FdInfo& seen,
                                             const std::vector<ExternalFdMark>& external_fds) {
  std::optional<ExternalFdMark> found;
  for (const ExternalFdMark& external_fd : external_fds) {
    const bool matches = same_inode(seen, external_fd.device, external_fd.inode) &&
                         (S_ISFIFO(seen.status.st_mode) || external_fd.is_terminal ||
                          (seen.flags & O_ACCMODE) == external_fd.access_mode);
    if (matches && (!found || external_fd.number == seen.number)) found = external_fd;
  }
  return found;
}

bool is_same_description(const FdInfo& seen, const FdInfo& other) {
  return same_inode(other, seen.status.st_dev, seen.status.st_ino) && other.name == seen.name &&
         syscall(SYS_kcmp, seen.pid, other.pid, KCMP_FILE, seen.number, other.number) == 0;
}

// The first descriptor of an open file has the locks that belong to that. Each process has its own
// POSIX locks.
Result<std::vector<Lock>> locks_of(const FdInfo& seen, const Target& target) {
  if (std::holds_alternative<Duplicate>(target)) return {};
  std::vector<Lock> locks = FERRY_TRY(capture_locks(seen));
  if (std::holds_alternative<SharedDescriptor>(target))
    std::erase_if(locks, [](const Lock& lock) { return lock.kind != Lock::Kind::of_process; });
  return locks;
}

bool is_opening_tmpfile(int pid) {
  return std::ranges::any_of(
      list_notes(pid).value_or(std::vector<std::filesystem::path>()),
      [](const std::filesystem::path& note) { return note.extension() == opening_note_suffix; });
}

// A running process may set the mark and remove its note between two looks.
FileTable::Linking linking_of(const FdInfo& seen) {
  using enum FileTable::Linking;
  if (!seen.name.ends_with(fmt::format("/#{} (deleted)", seen.status.st_ino))) return allowed;
  const Result<Fd> file = borrow(seen.pidfd, seen.number);
  if (!file) return allowed;
  const auto mark = [&] { return fcntl(file->get(), F_GETSIG); };
  const auto is_marked = [&] { return mark() == exclusive_mark || mark() == linkable_mark; };
  if (is_from_tmpfile(fcntl(file->get(), F_GETFL)) && !is_marked() &&
      !is_opening_tmpfile(seen.pid) && !is_marked())
    return unknown;
  return mark() == exclusive_mark ? barred : allowed;
}

class DescriptorInspector {
 public:
  DescriptorInspector(const std::vector<FdInfo>& all,
                      const std::vector<ExternalFdMark>& external_fds, FileTable& files,
                      bool frozen)
      : all_(all), external_fds_(external_fds), files_(files), frozen_(frozen) {}

  Result<std::vector<Descriptor>> run(int pid) {
    std::vector<Descriptor> descriptors;
    for (const FdInfo& seen : all_) {
      if (seen.pid != pid) continue;
      Result<Target> target = target_of(seen);
      if (!target && !frozen_ && target.error().error_number == EBADF) continue;  // just closed
      Descriptor descriptor{seen.number, seen.flags, FERRY_TRY(std::move(target))};
      FERRY_TRY(check_raises_no_signals(seen));
      descriptor.type = seen.status.st_mode & S_IFMT;
      descriptor.special_device = seen.status.st_rdev;
      descriptor.locks = FERRY_TRY(locks_of(seen, descriptor.target));
      descriptors.push_back(std::move(descriptor));
    }
    return descriptors;
  }

 private:
  // One in the same process, if there is one.
  std::optional<Target> original_of(const FdInfo& seen) const {
    std::optional<Target> found;
    for (const FdInfo& other : std::span(all_.data(), &seen)) {
      if ((found && other.pid != seen.pid) || !is_same_description(seen, other)) continue;
      if (other.pid == seen.pid) return Duplicate{other.number};
      found = SharedDescriptor{other.own_pid, other.number};
    }
    return found;
  }

  Result<Target> target_of(const FdInfo& seen) {
    if (const auto external_fd = external_fd_of(seen, external_fds_)) {
      if (!external_fd->is_terminal || (seen.flags & O_PATH) != 0)
        return OpenExternalFd{external_fd->number};
      return OpenExternalFd{external_fd->number, 0, FERRY_TRY(capture_terminal(seen))};
    }
    if (auto original = original_of(seen)) return std::move(*original);
    if (seen.claim.kind == Claim::Kind::taken) return seen.claim.section;
    if (seen.name.starts_with("anon_inode:")) return capture_event_source(seen, frozen_);
    if (seen.name.starts_with("pipe:")) return capture_pipe(seen, all_, frozen_);
    if (S_ISSOCK(seen.status.st_mode)) return capture_socket(seen, all_, frozen_);
    if (S_ISFIFO(seen.status.st_mode)) return fail("it has the named pipe {} open", seen.name);
    if (S_ISREG(seen.status.st_mode) && is_message_queue(seen.link, seen.name))
      return fail("it has the POSIX message queue {} open", seen.name);
    return file_or_path(seen);
  }

  Result<Target> file_or_path(const FdInfo& seen) {
    const auto offset = static_cast<std::int64_t>(leading_number(value_after(seen.info, "pos")));
    const mode_t mode = seen.status.st_mode;
    const bool of_kernel = seen.name.starts_with("/proc/") || seen.name.starts_with("/sys/");
    if (S_ISREG(mode) && !of_kernel) {
      const FileTable::Opened opened{
          .link = seen.link,
          .path = seen.name,
          .status = seen.status,
          .inode_before_look = leading_number(value_after(seen.info, "ino")),
          .written = (seen.flags & O_ACCMODE) != O_RDONLY,
          .flags = seen.flags,
          .linking = linking_of(seen)};
      return OpenFile{FERRY_TRY(files_.add_open(opened)), offset};
    }
    if (!of_kernel && !S_ISDIR(mode) &&
        !(S_ISCHR(mode) && is_stateless_device(seen.status.st_rdev))) {
      return fail("it has {} open", describe_device(seen.name));
    }
    if (is_unlinked(seen.name)) return fail("it has {} open", seen.name);
    if (of_kernel || !S_ISDIR(mode)) return OpenPath{seen.name, offset};
    FERRY_TRY(files_.add_directory(seen.name, seen.link, false, offset != 0));
    return OpenDirectory{seen.name, offset};
  }

  const std::vector<FdInfo>& all_;
  const std::vector<ExternalFdMark>& external_fds_;
  FileTable& files_;
  bool frozen_;
};

}  // namespace

// The name comes first, since statfs may wait for a file server.
bool is_message_queue(const std::string& link, std::string_view name) {
  constexpr long mqueue_magic = 0x1980'0202;
  struct statfs kind{};
  return (name.rfind('/') == 0 || name.starts_with("/dev/mqueue/")) &&
         statfs(link.c_str(), &kind) == 0 && kind.f_type == mqueue_magic;
}

Result<std::vector<FdInfo>> list_descriptors(const TreeMember& member, int pidfd,
                                             const std::vector<int>& numbers,
                                             const std::vector<ExternalFdMark>& external_fds,
                                             bool frozen, const ClaimDescriptor& claim) {
  std::vector<FdInfo> all;
  for (const int number : numbers) {
    Result<FdInfo> found = read_fd_info(member.host_pid, pidfd, number);
    if (!found && !frozen) continue;  // it was just closed
    FdInfo seen = FERRY_TRY(std::move(found));
    seen.own_pid = member.node.pid;
    if (!frozen && is_call_to_owner_service(seen)) continue;
    if (claim && !external_fd_of(seen, external_fds)) seen.claim = FERRY_TRY(claim(seen));
    if (seen.claim.kind != Claim::Kind::left_out) all.push_back(std::move(seen));
  }
  return all;
}

Result<std::vector<Descriptor>> inspect_descriptors(int pid, const std::vector<FdInfo>& all,
                                                    const std::vector<ExternalFdMark>& external_fds,
                                                    FileTable& files, bool frozen) {
  // Without it, two descriptors of one open file would each get an offset of their own.
  if (syscall(SYS_kcmp, getpid(), getpid(), KCMP_FILES, 0, 0) != 0)
    return fail_errno("a move needs the system call kcmp; in a container, add CAP_SYS_PTRACE");
  return DescriptorInspector(all, external_fds, files, frozen).run(pid);
}

}  // namespace ferry::image
