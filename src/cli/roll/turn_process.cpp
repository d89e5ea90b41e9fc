#include "cli/roll/turn_process.h"

#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "cli/child.h"
#include "cli/launch/own_host.h"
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

// Tells apart the pipes and sockets, whose reader may go. Nothing for any other file.
std::optional<ino_t> pipe_at(int fd) {
  struct stat file{};
  const bool is_pipe = fstat(fd, &file) == 0 && (S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode));
  return is_pipe ? std::optional(file.st_ino) : std::nullopt;
}

// A pipe that leads to `fd`, and never raises SIGPIPE. A process serves it, since the command may
// leave others behind that write on.
Result<Fd> relay_to(int fd) {
  Pipe pipe = FERRY_TRY(make_pipe());
  FERRY_TRY(spawn(
      {{"/bin/sh", "-c", "cat 2>/dev/null || exec cat >/dev/null"}, {pipe.read_end.get(), fd}}));
  return std::move(pipe.write_end);
}

// Ctrl-C also ends the reader of a roll's output, which must not cut the command short.
Result<int> run_beyond_reader(const std::vector<std::string>& arguments) {
  const auto output_pipe = pipe_at(STDOUT_FILENO);
  const auto error_pipe = pipe_at(STDERR_FILENO);
  Fd output;
  Fd errors;
  if (output_pipe) output = FERRY_TRY(relay_to(STDOUT_FILENO));
  if (error_pipe && error_pipe != output_pipe) errors = FERRY_TRY(relay_to(STDERR_FILENO));
  return run_with_streams(arguments, output ? output.get() : STDOUT_FILENO,
                          error_pipe ? (errors ? errors : output).get() : STDERR_FILENO);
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
    worker.run(std::bind_front(run_beyond_reader, shell_arguments(job.contact(), node, command)),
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
