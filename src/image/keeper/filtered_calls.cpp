#include "image/keeper/filtered_calls.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <climits>
#include <filesystem>
#include <sstream>

#include "image/keeper/call_filter.h"
#include "image/keeper/callers_path.h"
#include "image/keeper/pid_behind.h"

namespace ferry::image::keeper {
namespace {

// Under root's watch of changes, this process's pids are not those of the host's /proc.
std::string find_own_proc() {
  constexpr int create = 6;  // FSCONFIG_CMD_CREATE
  if (own_pid_in("/proc") == getpid()) return "/proc";
  const Fd context(static_cast<int>(syscall(SYS_fsopen, "proc", 0)));
  syscall(SYS_fsconfig, context.get(), create, nullptr, nullptr, 0);
  return fmt::format("/proc/self/fd/{}", syscall(SYS_fsmount, context.get(), 0, 0));
}

std::string link_text(const std::string& path) {
  std::error_code unknown;
  return std::filesystem::read_symlink(path, unknown);
}

bool is_mapped(uid_t user, gid_t group) {
  return user == geteuid() && group == getegid();
}

// A result or a negated errno. Nothing leaves the call to the kernel.
using Answer = std::optional<long>;

class FilteredCall {
 public:
  FilteredCall(const seccomp_notif& call, const NodeProcesses& processes)
      : call_(call.data), thread_(static_cast<int>(call.pid)), processes_(processes) {
    static const std::string proc = find_own_proc();
    caller_ = fmt::format("{}/{}", proc, thread_);
  }

  Answer answer(std::uint32_t address) const {
    switch (call_.nr) {
      case SYS_set_tid_address:
        return make_kill_repeat(address), Answer();
      case SYS_kill:
        return signal(number(1));
      case SYS_pidfd_open:  // Go then uses kill
        return signal(0).value_or(-ESRCH) != -ESRCH ? Answer(-ENOSYS) : Answer();
      case SYS_fstat:
        return describe(open_descriptor(), 1);
      case SYS_newfstatat:
        return describe(open_name(number(3)), 2);
      case SYS_statx:
        return describe_more(open_name(number(2)));
      case SYS_fchown:
        return give(open_descriptor(), 1);
      case SYS_fchownat:
        return give(open_name(number(4)), 2);
      default:
        return list_groups();
    }
  }

 private:
  int number(int index) const { return static_cast<int>(call_.args[index]); }

  template <class Bytes>
  long copy(decltype(process_vm_readv) call, Bytes bytes, std::uint64_t address) const {
    const iovec here{bytes.data(), bytes.size_bytes()};
    const iovec there{reinterpret_cast<void*>(address), bytes.size_bytes()};
    return call(thread_, &here, 1, &there, 1, 0);
  }

  template <class Item>
  Answer reply(std::span<Item> items, int index, long result) const {
    const long size = copy(process_vm_writev, items, call_.args[index]);
    return std::cmp_equal(size, items.size_bytes()) ? Answer(result) : Answer();
  }

  // The filter may have come from an earlier program, so this one's file says where its kill is.
  void make_kill_repeat(std::uint32_t address) const {
    const Fd file(open((caller_ + "/exe").c_str(), O_RDONLY | O_CLOEXEC));
    const std::optional<ProgramText> program = ProgramText::of(file.get());
    const auto kill = program ? program->find_kill() : std::nullopt;
    if (!kill || ((kill->first + kill_call_bytes - address) & place_in_page) != 0) return;
    const auto& [original, repeating] = kill->second;
    const std::uint64_t start = entry_point() - program->header.e_entry + kill->first;
    std::string found(original.size(), '\0');
    copy(process_vm_readv, std::span(found), start);
    if (found != original) return;
    const Fd memory(open((caller_ + "/mem").c_str(), O_WRONLY | O_CLOEXEC));
    std::ignore =
        pwrite(memory.get(), repeating.data(), repeating.size(), static_cast<off_t>(start));
  }

  std::uint64_t entry_point() const {
    const Fd vector(open((caller_ + "/auxv").c_str(), O_RDONLY | O_CLOEXEC));
    for (Elf64_auxv_t entry{}; read(vector.get(), &entry, sizeof entry) > 0;) {
      if (entry.a_type == AT_ENTRY) return entry.a_un.a_val;
    }
    return 0;
  }

  // As in the preloaded library, the pid must lie beyond the range of the caller's namespace.
  bool means_other_process(int pid) const {
    PidRange range;
    std::string space;
    std::istringstream(link_text(caller_ + "/root" + pid_range_path)) >> range.first >>
        range.count >> range.pid_max >> space;
    return pid > 0 && range.count > 0 && !range.contains(pid) &&
           space == link_text(caller_ + "/ns/pid") &&
           access(fmt::format("{}/root/proc/{}", caller_, pid).c_str(), F_OK) != 0;
  }

  // A process of root's may have become another user's.
  Answer signal(int number_of_signal) const {
    if (struct stat caller{}; !means_other_process(number(0)) ||
                              stat(caller_.c_str(), &caller) != 0 || caller.st_uid != geteuid())
      return std::nullopt;
    const Result<> sent = processes_.send_signal(number(0), number_of_signal);
    return sent ? 0 : -sent.error().error_number;
  }

  Fd open_descriptor() const {
    return Fd(open(fmt::format("{}/fd/{}", caller_, number(0)).c_str(), O_PATH | O_CLOEXEC));
  }

  Fd open_name(int flags) const {
    std::array<char, PATH_MAX> name{};
    const long size = copy(process_vm_readv, std::span(name), call_.args[1]);
    if (size <= 0 || std::memchr(name.data(), 0, size) == nullptr) return {};
    if (name[0] == '/' || number(0) == AT_FDCWD) return open_as(caller_, -1, name.data(), flags);
    const Fd directory = open_descriptor();
    return directory ? open_as(caller_, directory.get(), name.data(), flags) : Fd();
  }

  Answer describe(const Fd& file, int index) const {
    struct stat status{};
    if (fstat(file.get(), &status) != 0 || is_mapped(status.st_uid, status.st_gid))
      return std::nullopt;
    return reply(std::span(&status, 1), index, 0);
  }

  Answer describe_more(const Fd& file) const {
    struct statx status{};
    if (statx(file.get(), "", number(2) | AT_EMPTY_PATH, number(3), &status) != 0 ||
        is_mapped(status.stx_uid, status.stx_gid))
      return std::nullopt;
    return reply(std::span(&status, 1), 4, 0);
  }

  Answer give(const Fd& file, int index) const {
    if (!file) return std::nullopt;
    const int result = fchownat(file.get(), "", number(index), number(index + 1), AT_EMPTY_PATH);
    return result == 0 ? 0 : -errno;
  }

  Answer list_groups() const {
    std::vector<gid_t> groups(std::clamp(number(0), 0, NGROUPS_MAX));
    const int count = getgroups(static_cast<int>(groups.size()), groups.data());
    if (groups.empty() || count <= 0) return std::nullopt;
    return reply(std::span(groups).first(count), 1, count);
  }

  const seccomp_data& call_;
  int thread_;
  const NodeProcesses& processes_;
  std::string caller_;  // its directory in /proc
};

}  // namespace

void answer_filtered_call(int listener, std::uint32_t address, const NodeProcesses& processes) {
  seccomp_notif call{};
  if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;  // a signal has come first
  const Answer answer = FilteredCall(call, processes).answer(address);
  seccomp_notif_resp response{
      .id = call.id,
      .val = std::max(answer.value_or(0), 0L),
      .error = static_cast<std::int32_t>(std::min(answer.value_or(0), 0L)),
      .flags = answer ? 0U : static_cast<std::uint32_t>(SECCOMP_USER_NOTIF_FLAG_CONTINUE)};
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

}  // namespace ferry::image::keeper
