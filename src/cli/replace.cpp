// ferry replace: another machine takes the place of a node that has left, as an empty spare.
#include <thread>

#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "cli/moves/options.h"
#include "cli/moves/summary.h"
#include "cli/rejoin/agent_restart.h"
#include "cli/rejoin/obstacles.h"
#include "cli/rejoin/replacement.h"
#include "cli/rejoin/second_allocation.h"
#include "cli/status/inquiry.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

using protocol::JobSpec;
using protocol::Launcher;

// A standing agent is named as in a host file: "host:port", or "host:port name=NAME".
Result<Host> parse_machine(const std::string& word, const JobSpec& spec) {
  if (spec.agents.launcher != Launcher::none) return parse_one_host(word, Ports::none);
  const std::vector<Host> hosts = FERRY_TRY(parse_host_file(word, Ports::allowed));
  if (hosts.size() != 1) return fail("'{}' names {} hosts; name one", word, hosts.size());
  Host host = hosts.front();
  const auto shares_host = [&](const protocol::NodeSpec& node) {
    return node.address.host == host.name && node.address.port != host.address.port;
  };
  if (std::ranges::any_of(spec.nodes, shares_host)) host.name = net::to_string(host.address);
  return host;
}

bool serves(const Contact& contact, NodeId node) {
  const auto reply = ask_agent(contact.nodes[node].address, contact.credentials, protocol::Ping{});
  const auto* serving = reply ? std::get_if<protocol::Serving>(&*reply) : nullptr;
  return serving != nullptr && serving->this_job;
}

Result<> await_standing_agent(const Contact& contact, const protocol::NodeSpec& machine,
                              NodeId node, const Introduce& introduce) {
  if (const auto reply = ask_agent(machine.address, contact.credentials, protocol::Ping{});
      !reply) {
    return fail("cannot reach {}: {}; start `ferry agent` there, with the key of the others",
                machine.name, reply.error().message);
  }
  if (introduce) FERRY_TRY(introduce(machine.address));
  const Instant limit = Clock::now() + timeouts::agent_rejoin;
  for (; Clock::now() < limit; std::this_thread::sleep_for(timeouts::rejoin_poll_interval)) {
    if (serves(contact, node)) return {};
  }
  return fail("{} has the place, but its agent has not taken the job; its log says why",
              machine.name);
}

// The allocation's own `ferry rejoin` enters the machine.
Result<> await_allocation(Contact& contact, const JobSpec& spec, NodeId node,
                          const std::string& machine) {
  FERRY_TRY(request_machine(spec, node, machine));
  const std::string request = name_of_request(spec, node);
  for (Duration pause = timeouts::rejoin_poll_interval;;
       pause = std::min(2 * pause, timeouts::watch_poll_interval)) {
    std::this_thread::sleep_for(pause);
    FERRY_TRY(inquire_and_update(contact));
    if (contact.nodes[node].name == machine && serves(contact, node)) return {};
    if (contact.nodes[node].name != machine && contact.nodes[node].name != spec.nodes[node].name)
      return fail("{} has taken the place meanwhile", contact.nodes[node].name);
    if (const auto queue = scheduler::ask(scheduler::queue_with(spec.agents.allocation));
        queue && !queue->names.contains(request))
      return fail("Slurm's job {} has ended, and {} has not joined", request, machine);
  }
}

// With `has_place`, an earlier command has entered the machine, and it may only lack its agent.
Result<> bring_in(Contact& contact, const JobSpec& current, NodeId node, const Host& host,
                  bool has_place, const std::optional<Borrowed>& borrowed = {}) {
  if (has_place && serves(contact, node)) return {};
  const JobSpec spec =
      has_place ? current : FERRY_TRY(plan_replacement(contact, current, node, host, borrowed));
  Introduce introduce;
  if (!has_place)
    introduce = std::bind_front(enter_machine, std::ref(contact), node, spec.nodes[node]);
  if (spec.agents.launcher == Launcher::none)
    return await_standing_agent(contact, spec.nodes[node], node, introduce);
  const std::set<std::string> allocated = FERRY_TRY(allocated_nodes(spec));
  if (spec.agents.launcher == Launcher::slurm && !allocated.contains(host.name) &&
      spec.nodes[node].allocation.empty())
    return await_allocation(contact, current, node, host.name);
  if (const std::string obstacle = find_obstacle(spec, node, allocated); !obstacle.empty())
    return fail("cannot use {}: {}", host.name, obstacle);
  net::Loop loop;
  FERRY_TRY(await<pid_t>(loop, [&](auto done) {
    return restart_agent(loop, spec, contact.credentials, restart_command(spec, node), done,
                         introduce);
  }));
  return {};
}

struct ReplaceArguments : MoveArguments {
  std::string borrowed;
};

Result<int> bring_in_borrowed(const ReplaceArguments& options) {
  Contact contact = FERRY_TRY(find_job(options.job));
  JobSpec spec;
  FERRY_TRY(despite_silence(contact, [&]() -> Result<> {
    spec = FERRY_TRY(fetch_spec_of_root(contact));
    return {};
  }));
  protocol::ledger::take_later_machines(spec.nodes, contact.nodes);
  std::vector<std::string_view> words = split(options.borrowed, ",");
  words.resize(3);
  const NodeId like = parse_number<NodeId>(words[0]).value_or(spec.node_count());
  const NodeId place = parse_number<NodeId>(words[1]).value_or(spec.node_count());
  if (std::max(like, place) >= spec.node_count() || !spec.nodes[place].is_vacant())
    return give_up(exit_bad_usage, {"--borrowed is for `ferry watch`, and needs a vacant place"});
  const Host host = FERRY_TRY(parse_machine(options.operands.front(), spec));
  FERRY_TRY(bring_in(contact, spec, place, host, false, Borrowed{like, std::string(words[2])}));
  dispatch(contact, {{place, move::ReleaseOrder{}}}, never);  // answered once the root knows it
  return 0;
}

Result<int> run_replace(const ReplaceArguments& options) {
  if (!options.borrowed.empty()) return bring_in_borrowed(options);
  if (options.operands.size() != 2)
    return give_up(exit_bad_usage,
                   {"name the node that has left, and the machine that takes its place"});
  Summary summary(options.json);
  Result<Contact> contact = find_job(options.job);
  const Result<JobSpec> spec = contact.and_then([](Contact& found) {
    return inquire_and_update(found).and_then([&](const auto&) { return fetch_spec(found); });
  });
  if (!spec) return summary.print_failure(spec.error());
  const std::string& old = options.operands[0];
  const Result<Host> host = parse_machine(options.operands[1], *spec);
  if (!host) return give_up(exit_bad_usage, host.error());
  const std::optional<NodeId> taken = find_earlier_success(*contact, old, *host);
  const Result<NodeId> node = taken ? *taken : find_one_node(*contact, old);
  if (!node) return give_up(exit_bad_usage, node.error());
  const std::string need = contact->nodes[*node].why_it_must_stay_on();
  if (const Result<> joined = bring_in(*contact, *spec, *node, *host, taken.has_value()); !joined)
    return summary.print_failure(joined.error());
  // This lifts no hold, and is answered once the root knows the new agent.
  const Completions joined = dispatch(*contact, {{*node, move::ReleaseOrder{}}}, never);
  if (summary.add(*contact, *node, joined.at(*node))) {
    summary.add_opening(fmt::format("{} has taken the place of {}, and", host->name, old),
                        joined.at(*node)->why_closed);
  }
  if (!taken && !need.empty()) summary.add_remark(fmt::format("{} must stay on: {}", old, need));
  std::ignore = inquire(*contact);  // a roll call, after which every node knows the new address
  return summary.print();
}

}  // namespace

Action declare_replace(Syntax& syntax) {
  const auto options = std::make_shared<ReplaceArguments>();
  syntax.operands(
      "NODE", options->operands, Syntax::Need::required,
      "OLD NEW: a drained node or a lost spare, and the machine, as [USER@]HOST[:SLOTS]");
  syntax.option("--borrowed", "LIKE,PLACE,ID", options->borrowed,
                "For `ferry watch`: the one machine named gets a vacant place");
  options->declare_basics(syntax);
  return [options] { return run_replace(*options); };
}

}  // namespace ferry::cli
