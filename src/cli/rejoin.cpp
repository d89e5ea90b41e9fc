// ferry rejoin: on a node that has left its job, starts an agent that serves the job as a spare.
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/job_signals.h"
#include "cli/moves/options.h"
#include "cli/moves/summary.h"
#include "cli/rejoin/agent_restart.h"
#include "cli/slurm/query.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

struct Options : MoveArguments {
  bool foreground = false;
};

Result<NodeId> find_own_node(const Contact& contact, const Options& options) {
  if (!options.operands.empty()) {
    const std::vector<NodeId> nodes = FERRY_TRY(find_nodes(contact, options.operands));
    if (nodes.size() == 1) return nodes.front();
    return fail("name one node, not {}: the one that this host is", nodes.size());
  }
  const std::string host = own_host_name();
  for (const std::string& name :
       {slurm::variable("SLURMD_NODENAME"), host, host.substr(0, host.find('.'))}) {
    if (const auto node = contact.find_node(name)) return *node;
  }
  return fail(
      "job {} has no node {}, and a job cannot grow; if it knows this host by another name, give "
      "that",
      contact.name, host);
}

Result<pid_t> start_agent(const Contact& contact, NodeId node, bool as_child) {
  const protocol::JobSpec spec = FERRY_TRY(fetch_spec(contact));
  if (spec.native) return fail("the job was started with --native, so its ranks cannot move");
  AgentCommand command{as_child ? AgentCommand::Kind::agent : AgentCommand::Kind::messenger,
                       rejoin_arguments(spec, node),
                       {node}};
  if (!as_child) command.arguments.emplace_back("--background");
  net::Loop loop;
  return await<pid_t>(loop, [&](auto done) {
    return restart_agent(loop, spec, contact.credentials, command, done);
  });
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

Result<int> run(const Options& options) {
  Summary summary(options.json);
  const auto contact = find_job(options.job);
  if (!contact) return summary.print_failure(contact.error());
  const auto node = find_own_node(*contact, options);
  if (!node) return give_up(exit_bad_usage, node.error());
  const auto open = [&] {
    return dispatch(*contact, {{*node, move::UndrainOrder{}}}, never).at(*node);
  };
  Result<pid_t> agent = 0;
  Result<move::Completion> opened = open();
  if (!opened) {
    agent = start_agent(*contact, *node, options.foreground || slurm::in_allocation());
    if (!agent) return summary.print_failure(agent.error());
    opened = open();  // answered once the root knows the new agent
  }
  if (summary.add(*contact, *node, opened))
    summary.add_remark(fmt::format("{} may take ranks", contact->nodes[*node].name));
  const int exit_status = summary.print();
  return *agent != 0 ? wait_for_agent(*agent) : exit_status;
}

}  // namespace

Action declare_rejoin(Syntax& syntax) {
  const auto options = std::make_shared<Options>();
  syntax.operands("NODE", options->operands, Syntax::Need::optional,
                  "The job's name for this host (default Slurm's, or the host's own)");
  // Lets a supervisor watch the agent; no gain in speed. Off, since the command would not return.
  // Turn it on in a service or a container that ends with its command. See
  // journal/returning-nodes.md.
  syntax.flag("--foreground", options->foreground,
              "Stay until the agent exits, as is the default in a Slurm allocation");
  options->declare_basics(syntax);
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
