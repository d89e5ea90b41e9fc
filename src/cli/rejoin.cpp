// ferry rejoin: on a node that has left its job, starts an agent that serves the job as a spare.
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/job_signals.h"
#include "cli/moves/options.h"
#include "cli/moves/summary.h"
#include "cli/rejoin/agent_restart.h"
#include "cli/rejoin/replacement.h"
#include "cli/status/inquiry.h"
#include "cli/subcommands.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

struct RejoinArguments : MoveArguments {
  bool foreground = false;
  std::string replaced;
};

Result<NodeId> find_own_node(const Contact& contact, const RejoinArguments& options) {
  if (!options.operands.empty()) {
    const std::vector<NodeId> nodes = FERRY_TRY(find_nodes(contact, options.operands));
    if (nodes.size() == 1) return nodes.front();
    return fail("name one node, not {}: the one that this host is", nodes.size());
  }
  const std::string host = own_host_name();
  for (const std::string& name :
       {scheduler::own_node_name(), host, host.substr(0, host.find('.'))}) {
    if (const auto node = contact.find_node(name)) return *node;
  }
  return fail(
      "job {} has no node {}, and a job cannot grow; if it knows this host by another name, give "
      "that, or take the place of a node that has left with --replace",
      contact.name, host);
}

Result<Host> describe_this_host(const RejoinArguments& options) {
  if (options.operands.size() > 1)
    return fail("give this host one name, not {}", options.operands.size());
  std::string name =
      options.operands.empty() ? scheduler::own_node_name() : options.operands.front();
  return parse_one_host(name.empty() ? own_host_name() : name, Ports::none);
}

Result<NodeId> find_place(const Contact& contact, const RejoinArguments& options) {
  const Host host = FERRY_TRY(describe_this_host(options));
  if (const auto taken = find_earlier_success(contact, options.replaced, host)) return *taken;
  return find_one_node(contact, options.replaced);
}

Result<pid_t> start_agent(const protocol::JobSpec& spec, const Contact& contact, NodeId node,
                          const RejoinArguments& options, Introduce introduce = {}) {
  if (spec.native) return fail("the job was started with --native, so its ranks cannot move");
  const bool as_child = options.foreground || scheduler::in_allocation();
  AgentCommand command{as_child ? AgentCommand::Kind::agent : AgentCommand::Kind::messenger,
                       rejoin_arguments(spec, node),
                       {node}};
  if (!as_child) command.arguments.emplace_back("--background");
  net::Loop loop;
  return await<pid_t>(loop, [&](auto done) {
    return restart_agent(loop, spec, contact.credentials, command, done, introduce);
  });
}

Result<pid_t> take_place(Contact& contact, NodeId node, const Host& host,
                         const RejoinArguments& options) {
  const protocol::JobSpec spec =
      FERRY_TRY(plan_replacement(contact, FERRY_TRY(fetch_spec(contact)), node, host));
  return start_agent(spec, contact, node, options,
                     std::bind_front(enter_machine, std::ref(contact), node, spec.nodes[node]));
}

// The end of this process would end the allocation, so it outlasts a SIGTERM until the agent has
// drained its node.
Result<int> wait_for_agent(pid_t pid) {
  const Fd process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!process) return fail_errno("cannot follow the agent");
  net::Loop loop;
  const net::Signals signals(loop, {SIGINT, SIGTERM}, [pid](int number) { kill(pid, number); });
  ignore_signals_meant_for_job();
  net::Watch end(loop, process.get());
  end.when_readable([&] { loop.stop(); });
  loop.run();
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  return status == 0 ? 0 : exit_failure;
}

Result<int> run(const RejoinArguments& options) {
  Summary summary(options.json);
  auto contact = find_job(options.job);
  if (!contact) return summary.print_failure(contact.error());
  const auto overview = inquire_and_update(*contact);  // this machine may have been replaced
  if (!overview) return summary.print_failure(overview.error());
  const bool may_replace = !options.replaced.empty();
  const auto node = may_replace ? find_place(*contact, options) : find_own_node(*contact, options);
  if (!node) return give_up(exit_bad_usage, node.error());
  const auto host = may_replace ? describe_this_host(options) : Host{contact->nodes[*node].name};
  if (!host) return give_up(exit_bad_usage, host.error());
  const bool replaces = host->name != contact->nodes[*node].name;
  // This lifts no hold, and is answered once the root knows the agent.
  const auto await_agent = [&] {
    return dispatch(*contact, {{*node, move::ReleaseOrder{}}}, never).at(*node);
  };
  Result<pid_t> agent = 0;
  Result<move::Completion> joined = replaces ? fail("it has no agent") : await_agent();
  if (!joined) {
    const auto restart = [&](const auto& spec) {
      return start_agent(spec, *contact, *node, options);
    };
    agent = replaces ? take_place(*contact, *node, *host, options)
                     : fetch_spec(*contact).and_then(restart);
    if (!agent) return summary.print_failure(agent.error());
    joined = await_agent();
  }
  if (summary.add(*contact, *node, joined))
    summary.add_opening(contact->nodes[*node].name, joined->why_closed);
  const int exit_status = summary.print();
  return *agent != 0 ? wait_for_agent(*agent) : exit_status;
}

}  // namespace

Action declare_rejoin(Syntax& syntax) {
  const auto options = std::make_shared<RejoinArguments>();
  syntax.operands("NODE", options->operands, Syntax::Need::optional,
                  "The job's name for this host (default Slurm's, or the host's own)");
  // Lets a supervisor watch the agent; no gain in speed. Off, since the command would not return.
  // Turn it on in a service or a container that ends with its command. See
  // journal/returning-nodes.md.
  syntax.flag("--foreground", options->foreground,
              "Stay until the agent exits, as is the default in a Slurm allocation");
  syntax.option("--replace", "NODE", options->replaced,
                "Take the place of this node, which is drained or is a lost spare");
  options->declare_basics(syntax);
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
