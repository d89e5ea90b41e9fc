#include "cli/launch/agent_start.h"

#include <unistd.h>

#include "base/hostlist.h"
#include "base/spawn.h"
#include "base/text.h"
#include "base/timeouts/job.h"
#include "cli/launch/key_request.h"
#include "scheduler/allocation.h"
#include "scheduler/queue.h"

namespace ferry::cli {
namespace {

constexpr std::size_t line_bytes_max = 4 * kibibyte;

}  // namespace

AgentStart::AgentStart(net::Loop& loop, const AgentCommand& command,
                       std::vector<protocol::NodeSpec>& nodes, std::function<void(Result<>)> done)
    : loop_(loop),
      command_(command),
      nodes_(nodes),
      done_(std::move(done)),
      deadline_(loop),
      next_look_(loop) {}

Result<pid_t> AgentStart::run(const net::Key& key, int log) {
  Pipe input = FERRY_TRY(make_pipe());
  Pipe output = FERRY_TRY(make_pipe());
  const bool lasts = command_.kind != AgentCommand::Kind::messenger;
  const int out = output.write_end.get();
  const pid_t pid =
      FERRY_TRY(spawn({command_.arguments, {input.read_end.get(), out, lasts ? log : out}}));
  key_ = key;
  input_ = std::move(input.write_end);
  set_nonblocking(input_.get());
  input_watch_.emplace(loop_, input_.get());
  output_ = std::move(output.read_end);
  watch_.emplace(loop_, output_.get());
  watch_->when_readable([this] { read_output(); });
  set_deadline();
  if (!scheduler::own_allocation().empty()) look_for_suspension();
  return pid;
}

void AgentStart::set_deadline() {
  deadline_.after(timeouts::agent_start, [this] {
    watch_.reset();
    give_up(fmt::format("there was no answer in {:g} s", to_seconds(timeouts::agent_start)));
  });
}

// No agent can start while Slurm has the allocation suspended, so that time does not count.
void AgentStart::look_for_suspension() {
  next_look_.after(timeouts::resumption_poll_interval, [this] {
    if (!done_) return;
    question_ = scheduler::suspended_allocations()(loop_, [this](const auto& all) {
      if (done_ && all &&
          std::ranges::count(*all, scheduler::own_allocation(), &scheduler::Suspended::id) > 0)
        set_deadline();
      look_for_suspension();
    });
  });
}

void AgentStart::read_output() {
  std::array<char, line_bytes_max> block;
  const ssize_t count = read(output_.get(), block.data(), block.size());
  if (count == 0) {
    return give_up(last_remark_.empty() ? "the command for it ended early" : last_remark_);
  }
  for (const char letter : std::span(block).first(std::max<ssize_t>(count, 0))) {
    if (letter == '\n') {
      take_line(std::exchange(unfinished_line_, ""));
    } else if (letter != '\r' && unfinished_line_.size() < line_bytes_max) {
      unfinished_line_ += letter;
    }
  }
  if (!silent_nodes().empty()) return watch_->when_readable([this] { read_output(); });
  deadline_.cancel();
  std::exchange(done_, nullptr)({});
}

void AgentStart::take_line(std::string_view line) {
  if (const auto request = parse(line, key_request)) {
    give_key(request->first, request->second);
  } else if (const auto announcement = parse(line, agent_announcement)) {
    const auto [node, port] = *announcement;
    nodes_[node].address.port = parse_number<std::uint16_t>(port).value_or(0);
  } else if (!line.empty()) {
    last_remark_ = line;
  }
}

// The node that an agent's line names, and its last word. A login script may have left a line
// unfinished.
std::optional<std::pair<NodeId, std::string_view>> AgentStart::parse(
    std::string_view line, std::string_view first_word) const {
  const auto words = split(line.substr(std::min(line.find(first_word), line.size())), " ");
  if (words.size() != 3) return std::nullopt;
  for (const NodeId node : command_.nodes) {
    if (nodes_[node].name == words[1]) return std::pair(node, words[2]);
  }
  return std::nullopt;
}

// Only once for each node, so that a forger cannot ask beside the agent.
void AgentStart::give_key(NodeId node, std::string_view request) {
  const Result<std::string> answer = answer_key_request(key_, request, command_.secret);
  if (!answer || !answered_.insert(node).second) return;
  unwritten_ += *answer;
  write_input();
}

// srun reads nothing until all its tasks have started.
void AgentStart::write_input() {
  const ssize_t count = write(input_.get(), unwritten_.data(), unwritten_.size());
  if (count < 0 && errno != EAGAIN) return;  // the command has gone, which its output shows too
  unwritten_.erase(0, std::max<ssize_t>(count, 0));
  if (!unwritten_.empty()) return input_watch_->when_writable([this] { write_input(); });
  if (answered_.size() < command_.nodes.size()) return;
  input_watch_.reset();
  input_.reset();
}

std::vector<std::string> AgentStart::silent_nodes() const {
  std::vector<std::string> names;
  for (const NodeId node : command_.nodes) {
    if (nodes_[node].address.port == 0) names.push_back(nodes_[node].name);
  }
  return names;
}

void AgentStart::give_up(std::string_view why) {
  std::exchange(done_, nullptr)(
      fail("cannot start an agent on {}: {}", compress_hostlist(silent_nodes()), why));
}

}  // namespace ferry::cli
