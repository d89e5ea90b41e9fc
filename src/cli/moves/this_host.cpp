#include "cli/moves/this_host.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/packet.h"
#include "base/timeouts/commands.h"
#include "cli/moves/local_agents.h"
#include "cli/rejoin/drained_boot.h"

namespace ferry::cli {
namespace {

// The limit for each other user. Further agents get the order too, but no socket to answer on.
constexpr std::size_t awaited_agents_max = 64;

// What a false agent sends may carry descriptors whose last close blocks, such as a full TCP socket
// with SO_LINGER. So the answer is only peeked at, and the socket stays open until this process
// exits, when the kernel does not linger.
class AnswerSocket {
 public:
  explicit AnswerSocket(Fd socket) : socket_(socket.release()) {}

  Result<agent::DrainSocketAnswer> await(Instant limit) const {
    pollfd entry{socket_, POLLIN};
    while (poll(&entry, 1, Clock::now() > limit ? 0 : 200) <= 0) {
      if (Clock::now() > limit) return fail("timed out waiting for its answer");
    }
    Bytes packet(packet_bytes_max);
    const ssize_t size = recv(socket_, packet.data(), packet.size(), MSG_PEEK);
    if (size <= 0) return fail("it ended before it had answered");
    return decode<agent::DrainSocketAnswer>(ByteView(packet).first(size));
  }

 private:
  int socket_;
};

struct Asked {
  LocalAgent agent;
  AnswerSocket socket;
};

bool is_trusted(const LocalAgent& agent) {
  return agent.user == 0 || agent.user == geteuid();
}

// Text from another user must not reach a terminal as escape codes, or a log as separate lines.
std::string escaped(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  return quoted.substr(1, quoted.size() - 2);
}

std::string describe(const LocalAgent& agent, const Error& error) {
  return fmt::format("process {} of user {} listens as an agent: {}", agent.pid, agent.user,
                     error.message);
}

Result<AnswerSocket> ask(const LocalAgent& agent, const move::DrainOrder& order) {
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET | SOCK_NONBLOCK));
  FERRY_TRY(agent::send_drain_order(agent.drain_socket, order, std::array{theirs.get()}));
  return AnswerSocket(std::move(ours));
}

// Gives every agent the order, however many false agents there are.
class Orders {
 public:
  Orders(const move::DrainOrder& order, Summary& summary) : order_(order), summary_(summary) {}

  void give(const LocalAgent& agent) {
    if (!has_room_for(agent)) return give_unawaited(agent);
    const Result<AnswerSocket> socket = ask(agent, order_);
    if (!socket) return note_failure(agent, socket.error());
    asked_.push_back({agent, *socket});
    ++awaited_[agent.user];
  }

  void await_answers(Instant limit) {
    const Instant strangers_limit = limit_for_strangers(limit);
    for (const auto& [agent, socket] : asked_) {
      add(agent, socket.await(is_trusted(agent) ? limit : strangers_limit));
    }
    for (const auto& [user, count] : unawaited_) {
      summary_.add_failure(fmt::format(
          "user {} has {} more agents here than can be waited for; they got the order too", user,
          count));
    }
  }

  bool reached_any() const { return !asked_.empty() || failed_; }

 private:
  bool has_room_for(const LocalAgent& agent) {
    if (std::ssize(asked_) >= sysconf(_SC_OPEN_MAX) / 2) return false;
    return is_trusted(agent) || awaited_[agent.user] < awaited_agents_max;
  }

  void give_unawaited(const LocalAgent& agent) {
    const Result<> sent = agent::send_drain_order(agent.drain_socket, order_, {});
    if (!sent) return note_failure(agent, sent.error());
    ++unawaited_[agent.user];
  }

  void note_failure(const LocalAgent& agent, const Error& error) {
    if (error.error_number == ECONNREFUSED) return;
    summary_.add_failure(describe(agent, error));
    failed_ = true;
  }

  Instant limit_for_strangers(Instant limit) const {
    if (!order_.wait) return std::min(limit, Clock::now() + timeouts::local_agent_answer);
    if (limit != never) return limit;
    return Clock::now() + order_.move_options.deadline.value_or(0s) + timeouts::local_agent_drain;
  }

  void add(const LocalAgent& agent, const Result<agent::DrainSocketAnswer>& answer) {
    if (!answer) return summary_.add_failure(describe(agent, answer.error()));
    std::string who = fmt::format("job {}: {}", escaped(answer->job), escaped(answer->node));
    if (!is_trusted(agent)) who = fmt::format("user {}, {}", agent.user, who);
    if (!answer->failure.empty()) {
      return summary_.add_failure(fmt::format("{}: {}", who, escaped(answer->failure)));
    }
    const std::string state = fmt::format("{} is {}drained", who, order_.wait ? "" : "being ");
    if (answer->why_it_must_stay_on.empty()) return summary_.add_remark(state);
    summary_.add_must_stay_on(escaped(answer->node), state, escaped(answer->why_it_must_stay_on));
  }

  const move::DrainOrder& order_;
  Summary& summary_;
  std::vector<Asked> asked_;
  std::map<uid_t, std::size_t> awaited_;
  std::map<uid_t, std::size_t> unawaited_;
  bool failed_ = false;
};

}  // namespace

void drain_this_host(const move::DrainOrder& order, Instant limit, Summary& summary) {
  raise_descriptor_limit();
  note_drained_boot(false);
  // These come first, so that no agent joins a job unseen. A full socket has an order already.
  for (const LocalAgent& agent : find_standing_agents())
    std::ignore = agent::send_drain_order(agent.drain_socket, order, {});
  const Result<LocalAgents> agents = find_local_agents();
  if (!agents) return summary.add_failure(agents.error().message);
  Orders orders(order, summary);
  for (const LocalAgent& agent : agents->found) orders.give(agent);
  orders.await_answers(limit);
  if (agents->unreachable > 0) {
    summary.add_failure(fmt::format(
        "cannot reach {} of the agents here; only root and an agent's own user and group may drain "
        "it, from a pid namespace that shows it; `ss -xap | grep {}` names them",
        agents->unreachable, agent::drain_socket_prefix));
  } else if (!orders.reached_any()) {
    note_drained_boot(true);
    summary.add_remark("no job runs on this host");
  }
}

}  // namespace ferry::cli
