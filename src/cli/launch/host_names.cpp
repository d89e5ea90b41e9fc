#include "cli/launch/host_names.h"

#include "cli/launch/launchers.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

HostIndex::const_iterator find_but_for_domain(const HostIndex& hosts, const std::string& name) {
  if (hosts.contains(name)) return hosts.find(name);
  if (name.find_first_not_of("0123456789.") == name.npos) return hosts.end();
  if (const std::size_t dot = name.find('.'); dot != name.npos)
    return hosts.find(name.substr(0, dot));
  const auto first = hosts.lower_bound(name + '.');
  const auto last = hosts.lower_bound(name + static_cast<char>('.' + 1));
  return std::distance(first, last) == 1 ? first : hosts.end();
}

}  // namespace

HostIndex::const_iterator find_host(const HostIndex& hosts, const std::string& name) {
  if (hosts.contains(name) || !is_loopback(name)) return find_but_for_domain(hosts, name);
  const std::string own_node = scheduler::own_node_name();
  return find_but_for_domain(hosts, own_node.empty() ? own_host_name() : own_node);
}

}  // namespace ferry::cli
