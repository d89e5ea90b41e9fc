#include "agent/hosting/cpus.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <map>

#include "base/fd.h"
#include "base/text.h"

namespace ferry::agent {
namespace {

struct Core {
  int number = 0;         // its lowest CPU, allowed or not, so that all processes name it alike
  std::vector<int> cpus;  // those that are allowed
};
using Socket = std::vector<Core>;

std::optional<int> first_in_topology(int cpu, std::string_view list) {
  const auto text = read_file(fmt::format("/sys/devices/system/cpu/cpu{}/topology/{}", cpu, list));
  if (!text) return std::nullopt;
  return parse_number<int>(text->substr(0, text->find_first_of(",-\n")));
}

std::vector<Socket> allowed_sockets() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return {};
  std::map<int, std::map<int, std::vector<int>>> topology;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &allowed)) continue;
    const int socket = first_in_topology(cpu, "core_siblings_list").value_or(0);
    topology[socket][first_in_topology(cpu, "thread_siblings_list").value_or(cpu)].push_back(cpu);
  }
  std::vector<Socket> sockets;
  for (const auto& [first_cpu, cores] : topology) {
    Socket& socket = sockets.emplace_back();
    for (const auto& [number, cpus] : cores) socket.push_back({number, cpus});
  }
  return sockets;
}

// A claim on a core is a lock on one byte of /dev/null. Every user and every network namespace sees
// that file, nothing has to be cleared away, and the kernel frees the claims of an agent that dies.
class CoreLocks {
 public:
  ~CoreLocks() { set(F_UNLCK, 0, 0); }  // a forked child may hold the descriptor too
  bool try_lock(const Core& core) { return set(F_WRLCK, first_byte + core.number, 1); }

 private:
  static constexpr off_t first_byte = 0x6665'7272'7900'0000;  // "ferry"

  bool set(short type, off_t start, off_t length) {
    const flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
    return fcntl(file_.get(), F_OFD_SETLK, &lock) == 0;
  }

  Fd file_ = open_file("/dev/null", O_WRONLY).value_or(Fd());
};

void add_cpus(std::vector<int>& cpus, std::span<const Core> cores) {
  for (const Core& core : cores) cpus.insert(cpus.end(), core.cpus.begin(), core.cpus.end());
}

}  // namespace

std::size_t count_cores() {
  std::size_t count = 0;
  for (const Socket& socket : allowed_sockets()) count += socket.size();
  return count;
}

CpuClaim claim_cpus(const protocol::Binding& binding, Rank rank) {
  using Unit = protocol::Binding::Unit;
  if (binding.unit == Unit::none) return {};
  const std::vector<Socket> sockets = allowed_sockets();
  const auto locks = std::make_shared<CoreLocks>();
  std::vector<int> cpus;
  std::uint32_t claimed = 0;
  // Ranks take the sockets in turn, which gives a node that is not full all its memory bandwidth.
  for (std::size_t turn = 0; turn < sockets.size(); ++turn) {
    const Socket& socket = sockets[(rank + turn) % sockets.size()];
    Socket mine;
    for (const Core& core : socket) {
      if (claimed + mine.size() < binding.cores_per_rank && locks->try_lock(core)) {
        mine.push_back(core);
      }
    }
    if (!mine.empty()) add_cpus(cpus, binding.unit == Unit::socket ? socket : mine);
    claimed += mine.size();
  }
  if (claimed < binding.cores_per_rank) return {};
  return {cpus, locks};
}

}  // namespace ferry::agent
