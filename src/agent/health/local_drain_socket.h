// The socket for `ferry drain --here`, by which a node's administrator reaches every agent on the
// node without any job's key.
//
// Each agent has an abstract datagram socket, which accepts only a HostOrder. A packet must
// start with the agent's token. Only root and the agent's own user can read that token, in
// /proc/PID/fd. The kernel drops every other packet within the sender's system call. So no
// descriptor from another user ever reaches the agent, where closing it could block. See
// journal/other-users.md.
#pragma once

#include "agent/moves/moves.h"
#include "agent/process_marks.h"

namespace ferry::agent {

constexpr std::string_view standing_socket_prefix = "ferry-standing-";

struct DrainSocketAddress {
  using Token = std::array<char, 32>;

  // Nothing if the name of that ProcessMark is not such an address.
  static std::optional<DrainSocketAddress> from_mark(std::string_view mark);

  std::string name;  // of the socket
  Token token{};
  auto operator<=>(const DrainSocketAddress&) const = default;
};

struct DrainSocketAnswer {
  std::string job;
  std::string node;
  std::string failure;
  std::string caveat;  // why the node must stay on; for an UndrainOrder, why it stays closed
};

// The answer to a StatusOrder.
struct NodeOfJob {
  std::string job;
  std::string node;
  protocol::Cordon cordon = protocol::Cordon::open;
  std::uint32_t rank_count = 0;
  std::uint32_t unmovable_count = 0;
  std::string obstacle;  // of one of those
  std::string why_it_must_stay_on;
};

struct StatusOrder {};
using HostOrder =
    std::variant<move::DrainOrder, move::UndrainOrder, move::CancelOrder, StatusOrder>;

// The agent writes one answer to `answer_sockets`, which holds one socket or none. Fails
// with ECONNREFUSED if that agent's job has ended, or if the agent is in another network namespace.
Result<> send_host_order(const DrainSocketAddress& address, const HostOrder& order,
                         std::span<const int> answer_sockets);

struct TokenSocket {
  DrainSocketAddress address;
  Fd socket;
  Fd address_file;  // an empty memfd, whose name is the address
};

// A standing agent has one more such socket, which outlasts its jobs. It keeps the order for a job
// that the agent has yet to join, and never answers.
class StandingDrainSocket {
 public:
  explicit StandingDrainSocket(net::Loop& loop);

  bool take_orders();  // whether the last since the previous call was a drain

 private:
  void listen();
  void hear();

  TokenSocket own_;
  std::optional<net::Watch> watch_;
  bool has_drain_order_ = false;
};

class LocalDrainSocket {
 public:
  LocalDrainSocket(Context& context, Tree& tree, Moves& moves,
                   std::function<protocol::NodeReport()> own_report);

 private:
  void hear();
  void execute(const move::DrainOrder& order, const std::shared_ptr<Fd>& answer_socket);
  void execute(const move::UndrainOrder& order, const std::shared_ptr<Fd>& answer_socket);
  void execute(const move::CancelOrder& order, const std::shared_ptr<Fd>& answer_socket);
  void execute(const StatusOrder& order, const std::shared_ptr<Fd>& answer_socket);
  void answer(const Fd& socket, const std::string& failure) const;
  void answer(const Fd& socket, const std::string& failure, const std::string& caveat) const;

  Context& context_;
  Tree& tree_;
  Moves& moves_;
  std::function<protocol::NodeReport()> own_report_;
  TokenSocket own_;
  std::optional<net::Watch> watch_;
};

}  // namespace ferry::agent
