#include "cli/host/host_orders.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/packet.h"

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

  Result<Bytes> await(Instant limit) const {
    pollfd entry{socket_, POLLIN};
    while (poll(&entry, 1, Clock::now() > limit ? 0 : 200) <= 0) {
      if (Clock::now() > limit) return fail("timed out waiting for its answer");
    }
    Bytes packet(packet_bytes_max);
    const ssize_t size = recv(socket_, packet.data(), packet.size(), MSG_PEEK);
    if (size <= 0) return fail("it ended before it had answered");
    packet.resize(size);
    return packet;
  }

 private:
  int socket_;
};

struct Asked {
  LocalAgent agent;
  AnswerSocket socket;
};

Result<AnswerSocket> ask(const LocalAgent& agent, const agent::HostOrder& order) {
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET | SOCK_NONBLOCK));
  FERRY_TRY(agent::send_host_order(agent.drain_socket, order, std::array{theirs.get()}));
  return AnswerSocket(std::move(ours));
}

// Gives every agent the order, however many false agents there are.
class Orders {
 public:
  Orders(const agent::HostOrder& order, HostAnswers& answers) : order_(order), answers_(answers) {}

  void give(const LocalAgent& agent) {
    if (!has_room_for(agent)) return give_unawaited(agent);
    const Result<AnswerSocket> socket = ask(agent, order_);
    if (!socket) return note_failure(agent, socket.error());
    asked_.push_back({agent, *socket});
    ++awaited_[agent.user];
  }

  void await_answers(Instant limit, Instant strangers_limit) {
    for (const auto& [agent, socket] : asked_) {
      Result<Bytes> packet = socket.await(is_trusted(agent) ? limit : strangers_limit);
      if (packet) answers_.packets.emplace_back(agent, std::move(*packet));
      if (!packet) answers_.failures.push_back(describe(agent, packet.error()));
    }
    for (const auto& [user, count] : unawaited_) {
      answers_.failures.push_back(fmt::format(
          "user {} has {} more agents here than can be waited for; they got the order too", user,
          count));
    }
  }

 private:
  bool has_room_for(const LocalAgent& agent) {
    if (std::ssize(asked_) >= sysconf(_SC_OPEN_MAX) / 2) return false;
    return is_trusted(agent) || awaited_[agent.user] < awaited_agents_max;
  }

  void give_unawaited(const LocalAgent& agent) {
    const Result<> sent = agent::send_host_order(agent.drain_socket, order_, {});
    if (!sent) return note_failure(agent, sent.error());
    ++unawaited_[agent.user];
  }

  void note_failure(const LocalAgent& agent, const Error& error) {
    if (error.error_number == ECONNREFUSED) return;
    answers_.failures.push_back(describe(agent, error));
  }

  const agent::HostOrder& order_;
  HostAnswers& answers_;
  std::vector<Asked> asked_;
  std::map<uid_t, std::size_t> awaited_;
  std::map<uid_t, std::size_t> unawaited_;
};

}  // namespace

bool is_trusted(const LocalAgent& agent) {
  return agent.user == 0 || agent.user == geteuid();
}

std::string escaped(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  return quoted.substr(1, quoted.size() - 2);
}

std::string describe(const LocalAgent& agent, const Error& error) {
  return fmt::format("process {} of user {} listens as an agent: {}", agent.pid, agent.user,
                     error.message);
}

std::string name_in_job(const LocalAgent& agent, std::string_view job, std::string_view node) {
  const std::string name = fmt::format("job {}: {}", escaped(job), escaped(node));
  return is_trusted(agent) ? name : fmt::format("user {}, {}", agent.user, name);
}

HostAnswers give_to_local_agents(const agent::HostOrder& order, Instant limit,
                                 Instant strangers_limit) {
  raise_descriptor_limit();
  const Result<LocalAgents> agents = find_local_agents();
  if (!agents) return {.failures = {agents.error().message}};
  HostAnswers answers;
  Orders orders(order, answers);
  for (const LocalAgent& agent : agents->found) orders.give(agent);
  orders.await_answers(limit, strangers_limit);
  if (agents->unreachable > 0) {
    answers.failures.push_back(fmt::format(
        "cannot reach {} of the agents here; only root and an agent's own user and group may drain "
        "it, from a pid namespace that shows it; `ss -xap | grep {}` names them",
        agents->unreachable, agent::drain_socket_prefix));
  }
  return answers;
}

}  // namespace ferry::cli
