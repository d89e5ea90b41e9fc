#include "cli/rejoin/agent_restart.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "agent/contact.h"
#include "agent/drained_boot.h"
#include "agent/request.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/network.h"
#include "base/timeouts/rejoin.h"
#include "scheduler/members.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

class AgentRestart {
 public:
  AgentRestart(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials,
               AgentCommand command, std::function<void(Result<pid_t>)> done, Introduce introduce)
      : loop_(loop),
        node_(spec.nodes.at(command.nodes.front())),
        credentials_(credentials),
        command_(std::move(command)),
        announced_{{node_.name}},
        done_(std::move(done)),
        introduce_(std::move(introduce)),
        timer_(loop) {
    command_.nodes = {0};
    timer_.after(0s, [this] {
      if (const Result<> started = start(); !started) finish(tl::unexpected(started.error()));
    });
  }

  ~AgentRestart() {
    if (pid_ != 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
  }

 private:
  Result<> start() {
    const Fd nothing = FERRY_TRY(open_file("/dev/null", O_WRONLY));
    start_.emplace(loop_, command_, announced_, [this](const Result<>& listens) {
      if (!listens) return finish(tl::unexpected(listens.error()));
      if (command_.kind == AgentCommand::Kind::supervisor) scheduler::leave_step(pid_);
      node_.address.port = announced_.front().address.port;
      listens_since_ = Clock::now();
      ping();
    });
    pid_ = FERRY_TRY(start_->run(credentials_.key, is_child() ? STDERR_FILENO : nothing.get()));
    return {};
  }

  bool is_child() const { return command_.kind == AgentCommand::Kind::agent; }

  void ping() {
    ping_ = agent::request(loop_, node_.address, credentials_, protocol::Ping{},
                           timeouts::agent_ping, [this](const auto& answer) { hear(answer); });
  }

  void hear(const Result<agent::Response>& answer) {
    const auto* serving = answer ? std::get_if<protocol::Serving>(&answer->reply) : nullptr;
    if (serving != nullptr && serving->this_job)
      return finish(is_child() ? std::exchange(pid_, 0) : 0);
    const Duration waited = Clock::now() - listens_since_;
    // The node may have a new address, which a slow name server has yet to give.
    const bool is_named = node_.address.ip_at_launch != node_.address.host;
    if (!answer && !has_answered_ && is_named && waited < timeouts::slow_name_lookup)
      return ping_again();
    if (!answer && !has_answered_) {
      return finish(fail("the job knows {} at {}, which does not lead to the new agent: {}",
                         node_.name, net::to_string(node_.address), answer.error().message));
    }
    if (!answer || waited > timeouts::agent_rejoin) {
      return finish(fail(
          "the job has not taken up the new agent of {}; see `ferry status`, and the node's log",
          node_.name));
    }
    if (!has_answered_ && introduce_) {
      if (const Result<> known = introduce_(node_.address); !known)
        return finish(tl::unexpected(known.error()));
    }
    has_answered_ = true;
    ping_again();
  }

  void ping_again() {
    timer_.after(timeouts::rejoin_poll_interval, [this] { ping(); });
  }

  void finish(Result<pid_t> outcome) { std::exchange(done_, nullptr)(std::move(outcome)); }

  net::Loop& loop_;
  protocol::NodeSpec node_;
  net::Credentials credentials_;
  AgentCommand command_;
  std::vector<protocol::NodeSpec> announced_;  // the node, without a port until its agent listens
  std::function<void(Result<pid_t>)> done_;
  Introduce introduce_;
  std::optional<AgentStart> start_;
  pid_t pid_ = 0;  // of the command, while this object has to wait for it
  bool has_answered_ = false;
  Instant listens_since_;
  net::Pending ping_;
  net::Timer timer_;
};

}  // namespace

std::vector<std::string> rejoin_arguments(const protocol::JobSpec& spec, NodeId node) {
  const protocol::Address& listed = spec.nodes[node].address;
  std::vector<std::string> arguments =
      agent_arguments({is_loopback(listed.host) ? "127.0.0.1" : "0.0.0.0", listed.port},
                      spec.nodes[node].name, spec.agents);
  arguments.push_back("--rejoin=" + agent::format_job_id(spec.id));
  arguments.push_back("--permit-digest=" + spec.rejoin_config.permit_digest);
  return arguments;
}

AgentCommand restart_command(const protocol::JobSpec& spec, NodeId node,
                             std::optional<std::uint64_t> unless_boot, bool was_open) {
  const protocol::NodeSpec& target = spec.nodes[node];
  const std::string& host = target.address.host;
  std::vector<std::string> agent = rejoin_arguments(spec, node);
  if (unless_boot) agent.push_back(fmt::format("--unless-boot={:x}", *unless_boot));
  if (was_open) agent.emplace_back("--was-open");
  if (spec.agents.launcher == protocol::Launcher::slurm) {
    const protocol::AgentOptions agents = scheduler::agents_in(target.allocation, spec);
    auto [arguments, secret] = scheduler::step_command({&target.name, 1}, agents, agent);
    return {AgentCommand::Kind::supervisor, std::move(arguments), {node}, secret};
  }
  if (unless_boot && !spec.agents.prefix.empty()) {
    const std::vector<std::string> check = agent::unless_boot_is_drained();
    agent.insert(agent.begin(), check.begin(), check.end());
  }
  if (is_loopback(host) || host == own_host_name()) {
    agent.emplace_back("--background");
    return {AgentCommand::Kind::messenger, std::move(agent), {node}};
  }
  return {
      AgentCommand::Kind::messenger, ssh_arguments(target.user, host, spec.agents, agent), {node}};
}

net::Pending restart_agent(net::Loop& loop, const protocol::JobSpec& spec,
                           const net::Credentials& credentials, AgentCommand command,
                           std::function<void(Result<pid_t>)> done, Introduce introduce) {
  return std::make_shared<AgentRestart>(loop, spec, credentials, std::move(command),
                                        std::move(done), std::move(introduce));
}

}  // namespace ferry::cli
