#include "agent/host_duty.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "agent/boot.h"
#include "agent/process_marks.h"
#include "base/log.h"
#include "image/descriptors/socket_state.h"

namespace ferry::agent {
namespace {

constexpr std::size_t memfd_name_bytes_max = 249;

std::string prefix_of_marks() {
  return fmt::format("ferry-duty-{:x}-{} ", boot_number(), network_namespace_cookie());
}

}  // namespace

// The kernel gives a namespace's inode number to later ones, but never its cookie.
std::uint64_t network_namespace_cookie() {
  const Fd any(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return image::option_of<std::uint64_t>(any.get(), SO_NETNS_COOKIE);
}

void HostDuty::set(const std::string& reason) {
  if (std::exchange(reason_, reason) == reason) return;
  if (reason.empty()) return mark_.reset();
  const std::string name = (prefix_of_marks() + reason).substr(0, memfd_name_bytes_max);
  Fd mark(memfd_create(name.c_str(), MFD_CLOEXEC));
  if (!mark) return say("a drain of this host will not see that {}: {}", reason, strerror(errno));
  mark_ = std::move(mark);
}

std::string duty_of_node(const std::string& job, const std::string& node) {
  return fmt::format("job {0} has its node {1} there; drain that with --job {0} too", job, node);
}

Result<std::vector<FoundDuty>> find_host_duties() {
  const std::string prefix = prefix_of_marks();
  std::vector<FoundDuty> duties;
  for (const ProcessMark& mark : FERRY_TRY(find_process_marks(prefix))) {
    if (mark.pid != getpid()) duties.push_back({mark.user, mark.name.substr(prefix.size())});
  }
  return duties;
}

}  // namespace ferry::agent
