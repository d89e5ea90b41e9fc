#include "image/gpu/signs.h"

#include <sys/un.h>

#include "base/text.h"
#include "image/borrow.h"
#include "image/descriptors/socket_state.h"
#include "image/proc.h"
#include "image/socket_option.h"
#include "image/wire.h"

namespace ferry::image::gpu {
namespace {

constexpr std::string_view listener_prefix = "@cuda-uvmfd-";

// Each context maps this much of /dev/nvidia-uvm for the driver's own use.
constexpr std::uint64_t own_uvm_mapping_bytes_max = 2 * mebibyte;

// PyTorch always loads the library, also without a GPU, so only its listeners show its use.
bool may_use_nccl(int pid) {
  return find_drivers_thread(pid) &&
         read_proc(pid, "maps").value_or("").find("/libnccl.so") != std::string::npos;
}

}  // namespace

std::optional<int> find_drivers_thread(int pid) {
  for (const int thread : list_threads(pid).value_or(std::vector<int>())) {
    if (thread != pid && read_proc(thread, "comm").value_or("").starts_with("cuda0")) return thread;
  }
  return std::nullopt;
}

std::optional<std::string> variable_of(int pid, std::string_view name) {
  const std::string start = std::string(name) + '=';
  const std::string environment = read_proc(pid, "environ").value_or("");
  for (const std::string_view entry : split(environment, {"\0", 1})) {
    if (entry.starts_with(start)) return std::string(entry.substr(start.size()));
  }
  return std::nullopt;
}

Result<std::optional<std::int32_t>> examine_socket(const FdInfo& seen) {
  const Fd socket = FERRY_TRY(borrow(seen.pidfd, seen.number));
  if (option_of(socket.get(), SO_ACCEPTCONN) == 0) {
    const std::string peer = unix_name(socket.get(), getpeername).value_or("");
    if (peer.find("nvidia-mps") == peer.npos) return std::nullopt;
    return fail("it shares its GPU through MPS ({}), which the driver cannot save", peer);
  }
  if (unix_name(socket.get(), getsockname).value_or("").starts_with(listener_prefix))
    return option_of(socket.get(), SO_TYPE);
  if (option_of(socket.get(), SO_DOMAIN) == AF_UNIX || !may_use_nccl(seen.pid)) return std::nullopt;
  return fail("it uses NCCL and listens on a port (descriptor {}); NCCL's connections cannot move",
              seen.number);
}

Result<> examine_mapping(const SmapsEntry& entry) {
  if (entry.name.starts_with("/dev/shm/cuda.shm."))
    return fail("it shares device memory through CUDA IPC or MPS, which the driver cannot save");
  if (entry.name.starts_with("/dev/shm/nccl-"))
    return fail("it uses NCCL, whose connections cannot move");
  if (entry.name == "/dev/nvidia-uvm" && entry.range.size > own_uvm_mapping_bytes_max)
    return fail("it has managed memory (cudaMallocManaged), which the GPU's driver cannot save");
  return {};
}

Result<Fd> make_drivers_listener(int type) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(fmt::format("{}moved-{}-{}", listener_prefix.substr(1), gettid(),
                                Clock::now().time_since_epoch().count()),
                    &address.sun_path[1]);
  Fd made(socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
  if (bind(made.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      listen(made.get(), SOMAXCONN) != 0)
    return fail_errno("cannot make the socket of the GPU's driver");
  return made;
}

std::uint64_t digest_of_device_mappings(std::span<const int> pids) {
  std::uint64_t digest = 0;
  for (const int pid : pids) {
    const std::string maps = read_proc(pid, "maps").value_or("");
    for (const std::string_view line : lines_of(maps)) {
      if (is_device(words_of(line).back()))
        digest = digest_of(std::as_bytes(std::span(line)), digest);
    }
  }
  return digest | 1;
}

}  // namespace ferry::image::gpu
