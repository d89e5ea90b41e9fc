#include "cli/launch/own_agents.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "agent/request.h"
#include "base/log.h"
#include "base/spawn.h"
#include "base/timeouts/job.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

// Bounds this process's children and descriptors, and what a login server has to take at once.
constexpr std::size_t at_once_max = 64;
constexpr int companion_restarts_max = 10;

}  // namespace

OwnAgents::OwnAgents(net::Loop& loop, std::vector<AgentCommand> commands,
                     std::vector<protocol::NodeSpec>& nodes, const net::Key& root_key)
    : loop_(loop),
      commands_(std::move(commands)),
      nodes_(nodes),
      root_key_(root_key),
      timer_(loop),
      child_signals_(loop, {SIGCHLD}, [this](int) { reap(); }) {}

void OwnAgents::skip_login(NodeId node, const std::vector<std::string>& agent) {
  for (AgentCommand& command : commands_) {
    if (command.kind == AgentCommand::Kind::messenger && command.nodes.front() == node)
      command = {AgentCommand::Kind::agent, agent, {node}};
  }
}

void OwnAgents::start(std::function<void(Result<>)> done) {
  on_started_ = std::move(done);
  timer_.after(0s, [this] {
    const Result<> opened = open_log();
    opened ? start_more() : finish_starting(opened);
  });
}

void OwnAgents::start_more() {
  while (commands_run_ < commands_.size() && starting_.size() < at_once_max) {
    if (const Result<> started = start_next(); !started) return finish_starting(started);
  }
  if (starting_.empty()) finish_starting({});
}

Result<> OwnAgents::start_next() {
  const std::size_t index = commands_run_++;
  const auto done = [this, index](Result<> outcome) {
    starting_.erase(index);
    outcome || dismissing_ ? start_more() : finish_starting(std::move(outcome));
  };
  AgentStart& start =
      starting_.try_emplace(index, loop_, commands_[index], nodes_, done).first->second;
  const Result<pid_t> pid = start.run(root_key_, log_.write_end.get());
  if (!pid) starting_.erase(index);
  children_.emplace(FERRY_TRY(pid), &commands_[index]);
  return {};
}

void OwnAgents::finish_starting(Result<> outcome) {
  if (on_started_) std::exchange(on_started_, nullptr)(std::move(outcome));
}

Result<> OwnAgents::open_log() {
  log_ = FERRY_TRY(make_pipe());
  log_watch_.emplace(loop_, log_.read_end.get());
  log_watch_->when_readable([this] { relay_log(); });
  return {};
}

void OwnAgents::relay_log() {
  Bytes text(64 * kibibyte);  // all that the pipe holds, so that no line is cut
  text.resize(std::max<ssize_t>(read(log_.read_end.get(), text.data(), text.size()), 0));
  (void)write_all(STDERR_FILENO, text);
  log_watch_->when_readable([this] { relay_log(); });
}

void OwnAgents::leave_steps() {
  for (const auto& [pid, command] : children_) {
    if (command->kind == AgentCommand::Kind::supervisor) scheduler::leave_step(pid);
  }
}

Result<> OwnAgents::accompany(std::vector<std::string> arguments) {
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  companion_.arguments = std::move(arguments);
  const pid_t pid = FERRY_TRY(
      spawn({companion_.arguments, {nothing.get(), nothing.get(), log_.write_end.get()}}));
  children_.emplace(pid, &companion_);
  return {};
}

void OwnAgents::on_death(std::function<void(NodeId)> handle) {
  on_death_ = std::move(handle);
  reap();
}

void OwnAgents::restart_companion() {
  const Result<> started = ++companion_restarts_ > companion_restarts_max
                               ? fail("it has died {} times", companion_restarts_)
                               : accompany(companion_.arguments);
  if (started) return say("`ferry watch` has died, and runs again");
  say("without `ferry watch`, no node is borrowed, brought back or drained for Slurm: {}",
      started.error().message);
}

void OwnAgents::reap() {
  bool has_companion_died = false;
  std::erase_if(children_, [&](const auto& child) {
    const auto& [pid, command] = child;
    int status = 0;
    if (waitpid(pid, &status, WNOHANG) == 0) return false;
    has_companion_died |=
        command == &companion_ && WIFSIGNALED(status) && WTERMSIG(status) != SIGTERM;
    if (command->kind == AgentCommand::Kind::agent) dead_.push_back(command->nodes.front());
    return true;
  });
  if (on_death_) {
    if (has_companion_died) restart_companion();
    for (const NodeId node : std::exchange(dead_, {})) on_death_(node);
  }
  finish_if_all_gone();
}

void OwnAgents::dismiss(JobId job, net::Task done) {
  commands_run_ = commands_.size();
  // Wait a moment for the agents that are still starting. Otherwise they would not be told, and
  // would wait for a job.
  const auto go_on = [=, this] { dismiss_now(job, done); };
  timer_.after(starting_.empty() ? 0s : timeouts::agent_dismissal, go_on);
  on_started_ = [go_on](const Result<>&) { go_on(); };
  dismissing_ = true;
}

void OwnAgents::dismiss_now(JobId job, net::Task done) {
  starting_.clear();
  for (const AgentCommand& command : commands_) {
    const NodeId node = command.nodes.front();
    const bool is_child = command.kind != AgentCommand::Kind::messenger;
    if (!is_child && nodes_[node].address.port != 0) undismissed_.push_back(node);
  }
  signal_children(SIGTERM);
  await_exit(std::move(done));
  dismiss_more(job);
}

void OwnAgents::dismiss_more(JobId job) {
  for (; !undismissed_.empty() && dismissals_.size() < at_once_max; undismissed_.pop_back()) {
    const NodeId node = undismissed_.back();
    dismissals_[node] = agent::request(loop_, nodes_[node].address, {job, root_key_.for_job(job)},
                                       protocol::Dismiss{}, timeouts::agent_dismissal,
                                       [this, job, node](const Result<agent::Response>&) {
                                         dismissals_.erase(node);
                                         dismiss_more(job);
                                       });
  }
  finish_if_all_gone();
}

void OwnAgents::await_exit(net::Task done) {
  on_death_ = nullptr;
  for (const auto& [pid, command] : children_) {
    if (command == &companion_) kill(pid, SIGTERM);
  }
  on_all_gone_ = std::move(done);
  timer_.after(0s, [this] {
    timer_.after(timeouts::agent_sigkill, [this] { kill_children(); });
    reap();
  });
}

// A thread that waits for a FUSE server may be beyond SIGKILL, and its process cannot be reaped.
void OwnAgents::kill_children() {
  signal_children(SIGKILL);
  timer_.after(timeouts::agent_dismissal, [this] {
    children_.clear();
    finish_if_all_gone();
  });
}

void OwnAgents::signal_children(int number) {
  for (const auto& [pid, command] : children_) {
    // To the group, since a container's runtime may stand between and pass no signal on.
    kill(command->kind == AgentCommand::Kind::agent ? -pid : pid, number);
  }
}

void OwnAgents::finish_if_all_gone() {
  if (!on_all_gone_ || !children_.empty() || !dismissals_.empty()) return;
  if (log_watch_) relay_log();
  std::exchange(on_all_gone_, nullptr)();
}

}  // namespace ferry::cli
