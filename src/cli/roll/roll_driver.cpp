#include "cli/roll/roll_driver.h"

#include <algorithm>

#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/timeouts/rejoin.h"
#include "cli/child.h"
#include "cli/roll/bring_back.h"

namespace ferry::cli {

RollDriver::RollDriver(JobLink& job, const protocol::roll::Settings& settings, Commands commands)
    : job_(job), settings_(settings), commands_(std::move(commands)) {}

std::vector<std::string> RollDriver::run() {
  while (!machine_.ending()) {
    const auto view = job_.view();
    if (!view) {
      failures_.push_back(view.error().message);
      break;
    }
    if (*view) machine_.on_view(**view, Clock::now());
    for (const Rollout::Action& action : machine_.take_actions())
      std::visit([this](const auto& kind) { perform(kind); }, action);
    if (!machine_.ending()) run_for(loop_, *view ? machine_.pause() : timeouts::roll_poll_interval);
  }
  if (machine_.ending() == Rollout::Ending::taken_over)
    failures_.emplace_back("another `ferry roll` has taken over");
  return failures_;
}

// Each node has a thread, so that a login that hangs holds up no other node.
void RollDriver::run_beside(NodeId node, auto work, auto done) {
  net::Worker& worker = workers_.try_emplace(node, loop_).first->second;
  worker.run(std::move(work), [this, node, done](const auto& outcome) {
    done(outcome);
    loop_.stop();
    workers_.erase(node);
  });
}

std::vector<std::string> RollDriver::ferry_arguments(const char* subcommand) const {
  return {own_executable(), subcommand, "--job",
          agent::format_job_id(job_.contact().credentials.job)};
}

void RollDriver::perform(const Rollout::Drain& drain) {
  std::vector<std::string> names;
  names.reserve(drain.nodes.size());
  for (const NodeId node : drain.nodes) names.push_back(job_.name_of(node));
  const std::string list = compress_hostlist(names);
  show(list, "draining");
  std::vector<std::string> arguments = ferry_arguments("drain");
  arguments.push_back(fmt::format("--holder=roll:{:x}", drain.term));
  std::ranges::copy(commands_.drain_options, std::back_inserter(arguments));
  std::ranges::copy(names, std::back_inserter(arguments));
  const auto work = [drain, arguments, contact = job_.contact(), output = commands_.output] {
    for (const NodeId node : drain.nodes) std::ignore = start_missing_agent(contact, node);
    return run_to_its_end(arguments, output);
  };
  run_beside(drain.nodes.front(), work, [this, drain, list](const Result<int>& status) {
    if (!status) say("{}", status.error().message);
    if (status != 0) {
      failures_.push_back(fmt::format(
          "the drain of {0} has failed; remove the cause and repeat this command, or run "
          "`ferry undrain {0}`",
          list));
    }
    machine_.on_drained(drain.nodes, status == 0);
  });
}

void RollDriver::perform(const Rollout::StartTurn& turn) {
  show(job_.name_of(turn.node), "running the command");
  std::vector<std::string> arguments = ferry_arguments("roll");
  arguments.insert(arguments.end(), {fmt::format("--turn={:x}", turn.term),
                                     "--exec=" + commands_.shell_command, job_.name_of(turn.node)});
  run_beside(turn.node, std::bind_front(run_to_its_end, arguments, commands_.output),
             [this, turn](const Result<int>& status) {
               if (!status) say("{}", status.error().message);
               machine_.on_turn_ended(turn.node);
             });
}

void RollDriver::perform(const Rollout::BringBack& order) {
  const NodeId node = order.step.node;
  run_beside(node, std::bind_front(bring_back, job_.contact(), order),
             [this, node, order](const Result<std::string>& opened) {
               machine_.on_brought_back(order.step, opened.has_value());
               reasons_to_stay_closed_[node] = opened.value_or("");
               if (opened) return;
               const std::string& reason = opened.error().message;
               if (std::exchange(reasons_to_wait_[node], reason) != reason)
                 show(job_.name_of(node), "not back yet: " + reason);
             });
}

void RollDriver::perform(const Rollout::Notice& notice) {
  const std::string& name = job_.name_of(notice.step.node);
  const int status = notice.step.exit_status;
  switch (notice.kind) {
    using enum Rollout::Notice::Kind;
    case follows_command:
      return show(name, "waiting for the command that an earlier `ferry roll` has started");
    case awaits_return:
      if (!settings_.grace) return show(name, "waiting for its reboot");
      if (*settings_.grace == 0s) return show(name, "waiting for its return");
      return show(name, fmt::format("waiting for its return, or for {:g} s without a reboot",
                                    to_seconds(*settings_.grace)));
    case done:
      has_done_any_ = true;
      if (const std::string& why = reasons_to_stay_closed_[notice.step.node]; !why.empty())
        return show(name, "back, and stays drained: " + why);
      return show(name, "back, and may take ranks");
    case not_started:
      return failures_.push_back(
          fmt::format("the command for {} has not started, since the node did not stay drained; "
                      "repeat this command",
                      name));
    case command_failed:
      return failures_.push_back(
          fmt::format("the command for {} has exited with status {}; the node stays drained, and "
                      "repeating this command tries again",
                      name, status));
    case not_rebooted:
      return failures_.push_back(fmt::format(
          "the command for {} has {}, and no reboot has followed; the node stays drained, and "
          "repeating this command tries again",
          name, status != 0 ? fmt::format("exited with status {}", status) : "died of a signal"));
    case command_lost:
      return failures_.push_back(
          fmt::format("nobody has seen the end of the command for {0}; look at the node, and "
                      "repeat this command "
                      "with --done {0} or --again {0}",
                      name));
    case replaced:
      return failures_.push_back(fmt::format(
          "another machine has replaced {} since its turn; repeat this command to give it one",
          name));
    case timed_out:
      return failures_.push_back(fmt::format(
          "{0} has not come back in {1:g} s: {2}; repeat this command to wait longer, after `ferry "
          "replace {0} NEW`, or with --except {0}",
          name, to_seconds(settings_.timeout), reasons_to_wait_[notice.step.node]));
  }
}

// The roll goes on even if nobody reads this.
void RollDriver::show(std::string_view nodes, std::string_view text) const {
  const auto done =
      std::ranges::count_if(settings_.nodes, std::bind_front(&RollDriver::is_done, this));
  const std::string line =
      fmt::format("[{}/{}] {}: {}\n", done, settings_.nodes.size(), nodes, text);
  std::ignore = write_all(commands_.output, as_bytes(line));
}

}  // namespace ferry::cli
