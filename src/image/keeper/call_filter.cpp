#include "image/keeper/call_filter.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <climits>

#include "base/packet.h"

namespace ferry::image::keeper {
namespace {

constexpr unsigned wait_killable_once_received = 1 << 5;  // Linux 5.19
constexpr std::array filtered_calls{SYS_chown, SYS_fchown, SYS_fchownat, SYS_newfstatat, SYS_kill};

// The filter outlasts an exec. Only a program with a fixed address lies below 4 GiB, so no later C
// library is caught.
std::vector<sock_filter> filter_code() {
  constexpr auto count = static_cast<std::uint8_t>(filtered_calls.size());
  std::vector<sock_filter> code{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, instruction_pointer) + 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, count + 1),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (std::uint8_t left = count; const unsigned call : filtered_calls)
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, left--, 0));
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF));
  return code;
}

void* address(std::uint64_t argument) {
  return reinterpret_cast<void*>(argument);
}

// The file that the caller names, by way of its entries in /proc.
std::string path_of(int thread, int directory, std::uint64_t name_address) {
  std::array<char, PATH_MAX> name{};
  const iovec here{name.data(), name.size() - 1};
  const iovec there{address(name_address), name.size() - 1};
  if (name_address != 0) process_vm_readv(thread, &here, 1, &there, 1, 0);
  const std::string start = name[0] == '/'          ? "root"
                            : directory == AT_FDCWD ? "cwd"
                                                    : fmt::format("fd/{}", directory);
  return fmt::format("/proc/{}/{}{}{}", thread, start, name[0] != '\0' ? "/" : "", name.data());
}

// A result or a negated errno. Nothing leaves the call to the kernel.
std::optional<long> repeat(const seccomp_notif& call, const NodeProcesses& processes) {
  const auto thread = static_cast<int>(call.pid);
  const auto& given = call.data.args;
  const auto number = [&](int index) { return static_cast<int>(given[index]); };
  const auto give = [&](const std::string& path, int user_index, int flags) -> long {
    return fchownat(AT_FDCWD, path.c_str(), number(user_index), number(user_index + 1), flags) == 0
               ? 0
               : -errno;
  };
  switch (call.data.nr) {
    case SYS_chown:
      return give(path_of(thread, AT_FDCWD, given[0]), 1, 0);
    case SYS_fchown:
      return give(path_of(thread, number(0), 0), 1, 0);
    case SYS_fchownat:
      return give(path_of(thread, number(0), given[1]), 2, number(4));
    case SYS_newfstatat: {
      struct stat status{};
      if (fstatat(AT_FDCWD, path_of(thread, number(0), given[1]).c_str(), &status, number(3)) != 0)
        return std::nullopt;
      const iovec here{&status, sizeof status};
      const iovec there{address(given[2]), sizeof status};
      return process_vm_writev(thread, &here, 1, &there, 1, 0) < 0 ? -EFAULT : 0;
    }
    default: {
      const std::string own = fmt::format("/proc/{}/root/proc/{}", thread, number(0));
      if (number(0) <= 0 || access(own.c_str(), F_OK) == 0) return std::nullopt;
      const Result<> sent = processes.send_signal(number(0), number(1));
      return sent ? 0 : -sent.error().error_number;
    }
  }
}

}  // namespace

Result<> install_call_filter() {
  sockaddr_un service{.sun_family = AF_UNIX};
  std::ranges::copy(std::string_view(process_service_path), service.sun_path);
  const Fd line(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (connect(line.get(), reinterpret_cast<sockaddr*>(&service), sizeof service) != 0)
    return fail_errno("cannot reach the owner service");
  std::vector<sock_filter> code = filter_code();
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  if (geteuid() != 0) prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const Fd listener(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
              SECCOMP_FILTER_FLAG_NEW_LISTENER | wait_killable_once_received, &program)));
  if (!listener) return fail_errno("cannot install a filter");  // an inherited one serves too
  const OwnerRequest request{OwnerCall::answer_calls};
  FERRY_TRY(send_packet(line.get(), std::as_bytes(std::span(&request, 1)),
                        std::array{listener.get()}));
  FERRY_TRY(receive_packet(line.get()));
  return {};
}

void answer_filtered_call(int listener, const NodeProcesses& processes) {
  seccomp_notif call{};
  if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;
  const std::optional<long> result = repeat(call, processes);
  seccomp_notif_resp reply{.id = call.id,
                           .error = static_cast<std::int32_t>(result.value_or(0)),
                           .flags = result ? 0U : std::uint32_t{SECCOMP_USER_NOTIF_FLAG_CONTINUE}};
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
}

}  // namespace ferry::image::keeper
