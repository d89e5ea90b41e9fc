#include "cli/roll/turn_process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "cli/launch/own_host.h"
#include "cli/roll/child.h"
#include "net/worker.h"
#include "protocol/roll/turn.h"

namespace ferry::cli {
namespace {

using protocol::roll::Turn;

std::vector<std::string> shell_arguments(const Contact& contact, NodeId node,
                                         const std::string& command) {
  return {"env",
          "FERRY_NODE=" + contact.nodes[node].name,
          "FERRY_HOST=" + contact.nodes[node].address.host,
          "FERRY_JOB=" + contact.name,
          "/bin/sh",
          "-c",
          command};
}

std::optional<std::uint8_t> exit_status_of(const Result<int>& status) {
  if (!status) say("{}", status.error().message);
  if (!status) return protocol::exit_program_missing;
  return WIFEXITED(*status) ? std::optional<std::uint8_t>(WEXITSTATUS(*status)) : std::nullopt;
}

}  // namespace

Result<> take_turn(JobLink& job, protocol::ledger::Term term, NodeId node,
                   const std::string& command) {
  Turn turn(term, node, std::ranges::count(nodes_on_this_host(job.contact().nodes), node) > 0);
  net::Loop loop;
  net::Worker worker(loop);
  const auto run_command = [&] {
    worker.run(std::bind_front(run_to_its_end, shell_arguments(job.contact(), node, command),
                               STDOUT_FILENO),
               [&](const Result<int>& status) {
                 turn.on_command_ended(exit_status_of(status));
                 loop.stop();
               });
  };
  while (!turn.is_over()) {
    if (turn.runs_command()) {
      turn.pulse();
    } else {
      turn.on_view(FERRY_TRY(job.await_view()));
    }
    for (const Turn::Action& action : turn.take_actions()) {
      const auto* write = std::get_if<protocol::roll::Write>(&action);
      write != nullptr ? job.write(*write) : run_command();
    }
    run_for(loop, turn.pause());
  }
  return {};
}

}  // namespace ferry::cli
