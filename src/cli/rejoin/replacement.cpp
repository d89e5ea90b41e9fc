#include "cli/rejoin/replacement.h"

#include <algorithm>
#include <thread>

#include "agent/home/launch_note.h"
#include "base/log.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/launchers.h"
#include "cli/launch/own_host.h"
#include "cli/launch/ssh_alias.h"
#include "cli/status/inquiry.h"
#include "protocol/borrow/roles.h"
#include "protocol/tree/vacancy.h"
#include "scheduler/cluster.h"

namespace ferry::cli {
namespace {

using protocol::Launcher;
using protocol::NodeSpec;

// Debian gives a host's own name a loopback address, which would lead each other node to itself.
Result<protocol::Address> find_address(const protocol::JobSpec& spec, const Host& host) {
  if (spec.agents.launcher == Launcher::stand_in)
    return protocol::Address{"127.0.0.1", 0, "127.0.0.1"};
  protocol::Address address = host.address;
  if (spec.agents.launcher == Launcher::slurm) {
    const auto addresses = FERRY_TRY(scheduler::ask(scheduler::addresses_of({&host.name, 1})));
    if (!addresses.contains(host.name)) return fail("Slurm has no node {}", host.name);
    address.host = addresses.at(host.name);
  }
  net::Loop loop;
  const auto look_up = [&](auto done) {
    return find_ip_as_ssh_does(loop, address, spec.agents, done);
  };
  address.ip_at_launch = FERRY_TRY(await<std::string>(loop, look_up));
  const std::string& other_ip =
      std::ranges::find(spec.nodes, false, &NodeSpec::is_vacant)->address.ip_at_launch;
  if (is_loopback_ip(address.ip_at_launch) == is_loopback_ip(other_ip)) return address;
  if (is_loopback_ip(other_ip))
    return fail("the job's agents listen only on their own host, where {} cannot reach them",
                host.name);
  if (is_loopback(address.host)) address.host = own_host_name();
  address.ip_at_launch = net::own_ip_towards(other_ip);
  return address;
}

// A drain of either node would say that the machine may lose power.
Result<> check_is_no_other_node(const protocol::JobSpec& spec, NodeId node,
                                const NodeSpec& machine) {
  const protocol::Address& own = machine.address;
  for (NodeId other = 0; other < spec.node_count(); ++other) {
    const protocol::Address& theirs = spec.nodes[other].address;
    const bool is_one_agent =
        own.port != 0 ? own.port == theirs.port
                      : spec.agents.launcher == Launcher::ssh && !is_loopback_ip(own.ip_at_launch);
    if (other != node && own.ip_at_launch == theirs.ip_at_launch && is_one_agent)
      return fail("{} has the address of the job's node {}", machine.name, spec.nodes[other].name);
  }
  return {};
}

Result<> read_verdict(const Contact& contact, NodeId node, const protocol::LaunchReply& reply) {
  const auto* declined = std::get_if<protocol::Declined>(&reply);
  if (declined == nullptr) return {};
  const std::string& name = contact.nodes[node].name;
  if (name.empty()) return fail("{}", declined->reason);
  return fail("cannot replace {}: {}", name, declined->reason);
}

// `overview` is from a roll call, so the root knows where all ranks are.
Result<> ask_root(const Contact& contact, const protocol::tree::Overview& overview,
                  const protocol::ledger::Replacement& replacement) {
  const protocol::LaunchRequest request = protocol::Replace{replacement};
  const Bytes answer =
      FERRY_TRY(ask_in_touch(contact, overview, net::Topic::launch, encode(request)));
  return read_verdict(contact, replacement.node, FERRY_TRY(decode<protocol::LaunchReply>(answer)));
}

Result<> replace_machine(const Contact& contact, const protocol::ledger::Replacement& replacement) {
  return ask_root(contact, FERRY_TRY(inquire(contact)), replacement);
}

// Takes two calls in a job of any size. But an agent that misses ranks may be cut off, and take
// itself for the root.
Result<protocol::LaunchReply> call_root(Contact contact, const protocol::LaunchRequest& request) {
  net::Loop loop;
  const Reached reached = FERRY_TRY(
      await<Reached>(loop, [&](auto done) { return reach_any_agent(loop, contact, done); }));
  const auto* serving = std::get_if<protocol::Serving>(&reached.reply);
  if (serving == nullptr) return fail("job {} names no root", contact.name);
  if (!serving->misses_ranks) return ask_agent(serving->root, contact.credentials, request);
  const NodeId root = FERRY_TRY(inquire_and_update(contact)).root;
  return ask_agent(contact.nodes.at(root).address, contact.credentials, request);
}

// No rank can be in a vacant place, so this needs no roll call. An order whose answer was lost may
// have been carried out.
Result<> fill_place(const Contact& contact, const protocol::ledger::Replacement& replacement) {
  Result<> changed =
      call_root(contact, protocol::Replace{replacement}).and_then([&](const auto& reply) {
        return read_verdict(contact, replacement.node, reply);
      });
  if (changed) return {};
  const Result<protocol::JobSpec> spec = fetch_spec_of_root(contact);
  if (!spec) return changed;
  return protocol::borrow::shows(spec->nodes.at(replacement.node), replacement.machine) ? Result<>()
                                                                                        : changed;
}

Result<> enter_borrowed(const Contact& contact, const protocol::ledger::Replacement& replacement) {
  return despite_silence(contact, [&] { return fill_place(contact, replacement); });
}

}  // namespace

Result<> despite_silence(const Contact& contact, const std::function<Result<>()>& ask_job) {
  const Instant limit = Clock::now() + timeouts::join_patience;
  for (;; std::this_thread::sleep_for(timeouts::borrow_view_interval)) {
    Result<> outcome = ask_job();
    if (outcome || Clock::now() > limit || is_over(contact, limit)) return outcome;
  }
}

Result<protocol::JobSpec> plan_replacement(const Contact& contact, protocol::JobSpec spec,
                                           NodeId node, const Host& host,
                                           const std::optional<Borrowed>& borrowed) {
  if (spec.native) return fail("the job was started with --native, so its ranks cannot move");
  NodeSpec machine = spec.nodes.at(borrowed ? borrowed->like : node);
  if (borrowed && std::ranges::count(spec.nodes, host.name, &NodeSpec::name) > 0)
    return fail("{} is a node of the job already", host.name);
  if (!borrowed) {
    const protocol::tree::Overview overview = FERRY_TRY(inquire(contact));
    if (const auto objection = find_objection(node, host.name, spec.nodes, overview))
      return fail("cannot replace {}: {}", machine.name, *objection);
  }
  machine.former = spec.nodes[node].former;
  machine.former.push_back({spec.nodes[node].name});
  machine.name = host.name;
  machine.allocation = borrowed ? borrowed->allocation : "";
  if (borrowed) machine.may_lack_no_kill = false;
  machine.address = FERRY_TRY(find_address(spec, host));
  machine.slots = host.slots.value_or(machine.slots);
  if (!host.user.empty()) machine.user = host.user;
  machine.runs_batch_script = machine.manages_steps = false;
  machine.runs_launcher = was_launched_at(spec.id, machine.address.ip_at_launch);
  FERRY_TRY(check_is_no_other_node(spec, node, machine));
  spec.nodes[node] = std::move(machine);
  return spec;
}

Result<protocol::JobSpec> fetch_spec_of_root(const Contact& contact) {
  protocol::LaunchReply reply = FERRY_TRY(call_root(contact, protocol::AskSpec{}));
  auto* spec = std::get_if<protocol::JobSpec>(&reply);
  if (spec == nullptr) return fail("the root of job {} has left it", contact.name);
  return std::move(*spec);
}

std::vector<protocol::ledger::Replacement> vacate_places(
    const Contact& contact, std::vector<protocol::ledger::Replacement> places) {
  if (places.empty()) return {};
  const Result<protocol::tree::Overview> overview = inquire(contact);
  std::erase_if(places, [&](const protocol::ledger::Replacement& place) {
    const Result<> vacated =
        overview.and_then([&](const auto& called) { return ask_root(contact, called, place); });
    if (!vacated) log_info("borrow: {}", vacated.error().message);
    return !vacated;
  });
  return places;
}

std::optional<NodeId> find_earlier_success(const Contact& contact, const std::string& old,
                                           const Host& host) {
  const std::optional<NodeId> node = contact.find_node(host.name);
  if (!node || old == host.name) return std::nullopt;
  const std::vector<protocol::FormerMachine>& former = contact.nodes[*node].former;
  return !former.empty() && former.back().name == old ? node : std::nullopt;
}

Result<> enter_machine(Contact& contact, NodeId node, NodeSpec machine,
                       const protocol::Address& address) {
  machine.address = address;
  machine.former.back().until = unix_time();
  const auto enter = contact.nodes[node].is_vacant() ? enter_borrowed : replace_machine;
  if (Result<> entered = enter(contact, {node, machine}); !entered) {
    std::ignore = ask_agent(address, contact.credentials, protocol::Dismiss{});
    return entered;
  }
  contact.nodes[node] = std::move(machine);
  agent::update_contact(contact);
  agent::home::update_launch_note(contact.credentials.job, contact.nodes);
  return {};
}

}  // namespace ferry::cli
