#include "cli/launch/own_host.h"

#include <ifaddrs.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <memory>
#include <set>

#include "agent/launcher_addresses.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/text.h"
#include "cli/launch/launchers.h"

namespace ferry::cli {
namespace {

std::set<std::string> own_ips() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  std::set<std::string> ips;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> ip{};
    if (entry->ifa_addr != nullptr && getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), ip.data(),
                                                  ip.size(), nullptr, 0, NI_NUMERICHOST) == 0)
      ips.insert(ip.data());
  }
  return ips;
}

std::string without_domain(const std::string& name) {
  return name.substr(0, name.find('.'));
}

}  // namespace

// The names count too, since a host may be listed by an address that is translated on the way. But
// names that all match, as mpi.a and mpi.b do, tell nothing.
std::vector<NodeId> nodes_on_this_host(std::span<const protocol::NodeSpec> nodes) {
  const std::set<std::string> ips = own_ips();
  const std::string name = without_domain(own_host_name());
  std::vector<NodeId> by_address;
  std::vector<NodeId> found;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const protocol::Address& address = nodes[node].address;
    const bool is_own =
        ips.contains(address.ip_at_launch) || address.ip_at_launch.starts_with("127.");
    if (is_own) by_address.push_back(node);
    if (is_own || without_domain(address.host) == name || without_domain(nodes[node].name) == name)
      found.push_back(node);
  }
  const auto machines = std::ranges::count(nodes, false, &protocol::NodeSpec::is_vacant);
  if (std::ssize(found) == machines) found = by_address;
  if (std::ssize(found) == machines) found.clear();
  return found;
}

std::optional<NodeId> node_at_own_address(std::span<const protocol::NodeSpec> nodes) {
  const auto is_own = [ips = own_ips()](const protocol::NodeSpec& node) {
    return ips.contains(node.address.ip_at_launch);
  };
  if (std::ranges::count_if(nodes, is_own) != 1) return std::nullopt;
  const auto own = std::ranges::find_if(nodes, is_own);
  return own->user.empty() ? std::optional<NodeId>(own - nodes.begin()) : std::nullopt;
}

void mark_launchers_host(std::span<protocol::NodeSpec> nodes) {
  for (const NodeId node : nodes_on_this_host(nodes)) nodes[node].runs_launcher = true;
}

agent::HostDuty note_launchers_host(const protocol::JobSpec& spec) {
  const std::set<std::string> ips = own_ips();
  const auto stands_in = [&](const protocol::NodeSpec& node) {
    return node.is_vacant() || ips.contains(node.address.ip_at_launch) ||
           is_loopback_ip(node.address.ip_at_launch);
  };
  if (std::ranges::all_of(spec.nodes, stands_in)) return {};
  std::string text;
  for (const std::string& ip : ips) text += is_loopback_ip(ip) ? "" : ip + '\n';
  const Result<> noted = agent::replace_file(agent::launcher_addresses_path(spec.id), text);
  if (!noted) say("drains of other jobs will not spare this host: {}", noted.error().message);
  agent::HostDuty duty;
  duty.set(describe_launchers_need(spec.name));
  return duty;
}

std::string describe_launchers_need(const std::string& job) {
  return fmt::format("job {} was started there, and a shutdown would stop it", job);
}

bool was_launched_at(JobId job, const std::string& ip) {
  const std::string text = read_file(agent::launcher_addresses_path(job)).value_or("");
  return std::ranges::any_of(split(text, "\n"), [&](std::string_view line) { return line == ip; });
}

bool was_launched_here(JobId job) {
  return std::ranges::any_of(own_ips(),
                             [job](const std::string& ip) { return was_launched_at(job, ip); });
}

// A job without spares may never be drained, and mpirun would say nothing.
void warn_of_launchers_host(const protocol::JobSpec& spec) {
  if (spec.native || !spec.first_ranks_on(spec.node_count() - 1).empty()) return;
  if (spec.nodes.back().under_other_scheduler && !spec.nodes.back().runs_launcher)
    return say("no node may lose power, even when drained: {}",
               spec.nodes.back().why_it_must_stay_on());
  for (const protocol::NodeSpec& node : spec.nodes) {
    if (!node.runs_launcher || node.runs_batch_script || node.may_lack_no_kill) continue;
    say("{} must stay on, even when drained: {}", node.name, node.why_it_must_stay_on());
  }
}

}  // namespace ferry::cli
