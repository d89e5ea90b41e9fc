#include "agent/host_duty.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "agent/boot.h"
#include "agent/process_marks.h"
#include "base/log.h"
#include "base/random.h"
#include "image/descriptors/socket_state.h"
#include "image/proc.h"
#include "net/unix_socket_owner.h"

namespace ferry::agent {
namespace {

constexpr std::size_t memfd_name_bytes_max = 249;

std::string prefix_of_marks() {
  return fmt::format("ferry-duty-{:x}-{} ", boot_number(), network_namespace_cookie());
}

std::string prefix_of_sockets() {
  return fmt::format("ferry-duty-{:x}-", boot_number());
}

std::string as_in_mark(const std::string& reason) {
  return reason.substr(0, memfd_name_bytes_max - prefix_of_marks().size());
}

std::string prefix_of_socket(const std::string& reason) {
  return fmt::format("{}{:x}-", prefix_of_sockets(), std::hash<std::string>()(as_in_mark(reason)));
}

// It is in the names of this process's sockets, since its own duty may begin during a search.
const std::string& own_token() {
  static const auto& token = *new std::string(fmt::format("{:x}.", random_number()));
  return token;
}

// A child has copies of its parent's descriptors until it executes its program.
bool is_own_mark(const ProcessMark& mark) {
  const std::string status = image::read_proc(mark.pid, "status").value_or("");
  const auto parent = static_cast<int>(image::leading_number(image::value_after(status, "PPid")));
  const auto line_of = [](int pid) { return image::read_proc(pid, "cmdline").value_or(""); };
  return mark.pid == getpid() || (parent == getpid() && line_of(mark.pid) == line_of(parent));
}

void add_unreadable_duties(const std::vector<std::string>& known, std::vector<FoundDuty>& duties) {
  std::set<std::string> explained;
  for (const std::string& reason : known) explained.insert(prefix_of_socket(reason));
  for (const auto& [inode, name] : net::list_abstract_sockets(prefix_of_sockets())) {
    const std::size_t end = name.rfind('-') + 1;
    if (explained.contains(name.substr(0, end)) || name.substr(end).starts_with(own_token()))
      continue;
    const std::optional<uid_t> user = net::find_unix_socket_owner(inode, name);
    if (user == getuid())
      duties.push_back(
          {*user, "a job of yours runs there under another group, or in another container"});
  }
}

}  // namespace

// The kernel gives a namespace's inode number to later ones, but never its cookie.
std::uint64_t network_namespace_cookie() {
  const Fd any(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return image::option_of<std::uint64_t>(any.get(), SO_NETNS_COOKIE);
}

void HostDuty::set(const std::string& reason) {
  if (std::exchange(reason_, reason) == reason) return;
  socket_ = reason.empty()
                ? Fd()
                : net::bind_abstract_name(fmt::format("{}{}{:x}", prefix_of_socket(reason),
                                                      own_token(), random_number()));
  if (reason.empty()) return mark_.reset();
  const std::string name = (prefix_of_marks() + reason).substr(0, memfd_name_bytes_max);
  Fd mark(memfd_create(name.c_str(), MFD_CLOEXEC));
  if (!mark) return say("a drain of this host will not see that {}: {}", reason, strerror(errno));
  mark_ = std::move(mark);
}

std::string duty_of_node(const std::string& job, const std::string& node) {
  return fmt::format("job {0} has its node {1} there; drain that with --job {0} too", job, node);
}

Result<std::vector<FoundDuty>> find_host_duties(const std::vector<std::string>& ignored) {
  const std::string prefix = prefix_of_marks();
  std::vector<FoundDuty> duties;
  std::vector<std::string> known = ignored;
  for (const ProcessMark& mark : FERRY_TRY(find_process_marks(prefix))) {
    const std::string& reason = known.emplace_back(mark.name.substr(prefix.size()));
    if (!is_own_mark(mark) && std::ranges::count(ignored, reason, as_in_mark) == 0)
      duties.push_back({mark.user, reason});
  }
  add_unreadable_duties(known, duties);
  return duties;
}

}  // namespace ferry::agent
