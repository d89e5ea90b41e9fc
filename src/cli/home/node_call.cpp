#include "cli/home/node_call.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/log.h"
#include "base/timeouts/home.h"
#include "cli/launch/own_host.h"
#include "cli/rejoin/agent_restart.h"
#include "net/callee_state.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

using namespace protocol::home;
using protocol::Launcher;

constexpr int ssh_unconnected = 255;  // any other exit status is the remote command's

bool is_silence(const Error& error) {
  const int number = error.error_number;
  return number == ETIMEDOUT || number == EHOSTUNREACH || number == ENETUNREACH;
}

}  // namespace

NodeCall::NodeCall(net::Loop& loop, const CallSetting& setting, NodeId node, net::Task done)
    : loop_(loop),
      setting_(setting),
      id_(node),
      done_(std::move(done)),
      node_{.name = setting.spec.nodes[node].name,
            .address = setting.spec.nodes[node].address,
            .former = setting.spec.nodes[node].former},
      soon_(loop) {
  soon_.after(0s, [this] {
    if (!setting_.has_agents) return probe({"it has no agent"});
    dial([this](const Error& error) {
      has_met_silence_ = is_silence(error);
      probe(error);
    });
  });
}

NodeCall::~NodeCall() {
  end_command();
}

void NodeCall::dial(std::function<void(const Error&)> otherwise) {
  pending_ =
      agent::home::dial_line(loop_, node_.address, setting_.credentials,
                             [this, otherwise = std::move(otherwise)](auto connection) {
                               connection ? open_line(*connection) : otherwise(connection.error());
                             });
}

void NodeCall::open_line(std::shared_ptr<net::Connection> connection) {
  line_.emplace(loop_, std::move(connection), std::bind_front(&NodeCall::hear, this),
                std::bind_front(&NodeCall::lose_line, this));
  line_->send(Hello{setting_.permit, node_.name});
  done_();
}

// A refusal shows that the node's kernel runs, and so does this command's running on it. But at a
// loopback address that is this host's kernel, and the node was no more than its agent.
void NodeCall::probe(const Error& why_no_agent) {
  if (setting_.outside.contains(node_.name) || setting_.spec.nodes[id_].is_vacant())
    return give_up(why_no_agent);
  const auto go_on = [this, why_no_agent](const Result<Fd>& socket) {
    const protocol::Address& address = node_.address;
    const bool stands_in = is_loopback_ip(address.ip_at_launch) || is_loopback_ip(address.host);
    const bool is_refused = !socket && net::is_refusal(socket.error());
    const bool is_this_host = std::ranges::count(nodes_on_this_host(setting_.spec.nodes), id_) > 0;
    is_up_ = socket || ((is_refused || is_this_host) && !stands_in);
    // ssh may get through a firewall that drops the probe. srun would wait for minutes.
    const Launcher launcher = setting_.spec.agents.launcher;
    is_silent_ = !socket && !is_refused;
    const bool is_hopeless = launcher == Launcher::slurm || setting_.question.is_gone(node_.name);
    if (launcher == Launcher::none || (is_hopeless && is_silent_)) return give_up(why_no_agent);
    if (setting_.unstarted.contains(node_.name)) return give_up({"it is not in this allocation"});
    start_agent();
  };
  // After a call that has met silence, the probe only tells a paused agent from a node that is off.
  const Duration patience = has_met_silence_ ? 2 * timeouts::home_beat : timeouts::home_dial;
  pending_ = net::connect_to(loop_, node_.address, patience, go_on);
}

void NodeCall::start_agent() {
  log_info("files: starting an agent on {}", node_.name);
  protocol::JobSpec alone{.id = setting_.credentials.job,
                          .nodes = {setting_.spec.nodes[id_]},
                          .agents = setting_.spec.agents};
  alone.nodes[0].address.port = 0;
  if (setting_.allocations.contains(node_.name))
    alone.agents.allocation = setting_.allocations.at(node_.name);
  if (is_silent_ && is_ssh(alone.agents.ssh))  // it is probably off, and the job's end waits
    alone.agents.ssh += fmt::format(" -oConnectTimeout={}", timeouts::home_dial / 1s);
  // No offer has this permit, so the agent takes no job.
  alone.rejoin_config.permit_digest = net::digest_of_permit(net::Key::random().permit_for(0));
  command_ = restart_command(alone, 0);
  announced_ = std::move(alone.nodes);
  start_.emplace(loop_, command_, announced_, std::bind_front(&NodeCall::note_start, this));
  const Result<pid_t> pid = open_file("/dev/null", O_WRONLY).and_then([&](const Fd& nothing) {
    return start_->run(setting_.credentials.key, nothing.get());
  });
  if (!pid) return give_up(pid.error());
  pid_ = *pid;
}

void NodeCall::note_start(const Result<>& started) {
  if (!started) {
    const int status = end_command();
    const bool is_ssh = setting_.spec.agents.launcher == Launcher::ssh;
    is_up_ |= is_ssh && WIFEXITED(status) && WEXITSTATUS(status) != ssh_unconnected;
    return give_up(started.error());
  }
  if (command_.kind == AgentCommand::Kind::supervisor) scheduler::leave_step(pid_);
  is_up_ = true;
  node_.address.port = announced_[0].address.port;
  dial([this](const Error& error) { give_up(error); });
}

// Returns the status as waitpid() gives it.
int NodeCall::end_command() {
  int status = SIGKILL;
  if (const pid_t pid = std::exchange(pid_, 0); pid != 0 && kill(pid, SIGKILL) == 0)
    waitpid(pid, &status, 0);
  return status;
}

void NodeCall::give_up(const Error& error) {
  log_warning("files: {} is {}: {}", node_.name, is_up_ ? "up, with no agent" : "gone",
              error.message);
  using enum FirstNode::State;
  node_.state = is_silent_ ? silent : gone;
  if (is_up_) node_.state = no_agent;
  if (setting_.question.is_gone(node_.name)) node_.state = gone;
  node_.reason = error.message;
  done_();
}

void NodeCall::ask(const Gather& gather, std::function<void(Answer)> done) {
  on_answer_ = std::move(done);
  if (line_) return line_->send(gather);
  soon_.after(0s, [this] { std::exchange(on_answer_, nullptr)(fail("{}", node_.reason)); });
}

void NodeCall::hear(Message message) {
  if (const auto* refused = std::get_if<Refused>(&message)) return lose_line({refused->reason});
  auto* gathered = std::get_if<Gathered>(&message);
  if (gathered && on_answer_) std::exchange(on_answer_, nullptr)(std::move(*gathered));
}

void NodeCall::lose_line(const Error& error) {
  node_.reason = error.message;
  has_met_silence_ |= is_silence(error);
  line_.reset();
  if (on_answer_) std::exchange(on_answer_, nullptr)(fail("{}", node_.reason));
}

}  // namespace ferry::cli
