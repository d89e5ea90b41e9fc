// A node's relay: a thread that passes packets among the ports of the node's ranks and the trunks
// to other nodes. It reads all that has come before it writes, so many packets share a system call.
// protocol::relay::Switchboard makes the decisions.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "link/inbox.h"
#include "link/link.h"
#include "protocol/relay/switchboard.h"

namespace ferry::link {

class Relay {
 public:
  using Switchboard = protocol::relay::Switchboard;
  static constexpr std::size_t port_ring_bytes = 16 * kibibyte;

  // It is called on the relay's thread, and must lead to add_trunk() or fail_trunk().
  using WantTrunk = std::function<void(NodeId)>;

  // `inbox` is the relay's own in the link of each port.
  static Result<std::unique_ptr<Relay>> start(Switchboard switchboard, std::shared_ptr<Inbox> inbox,
                                              WantTrunk want_trunk);
  ~Relay();

  // ---- For any thread. They take effect later, in their order.

  // A port lasts until the rank closes its end, or until remove_port().
  void add_port(Rank rank, Epoch epoch, std::uint32_t program, std::shared_ptr<Link> link);
  void remove_port(Rank rank);
  void add_trunk(NodeId node, std::shared_ptr<Link> link);
  void fail_trunk(NodeId node);
  void close_trunk(NodeId node);
  void close_trunks();
  void tell(std::function<void(Switchboard&)> news);

  std::size_t connections() const { return connections_; }

 private:
  struct End {
    std::shared_ptr<Link> link;
    protocol::relay::PacketReader reader;
    bool is_signalled = false;
    bool awaits_room = false;  // of a trunk
  };
  // Two nodes that dial each other at once get two connections. Each writes to its first.
  using Trunk = std::list<End>;

  Relay(Switchboard switchboard, std::shared_ptr<Inbox> inbox, WantTrunk want_trunk);
  void post(std::function<void()> task);
  void run();
  void run_tasks();
  void await_events(Instant until);
  Instant prepare_sleep(Instant now);
  bool read_ports(Instant now);
  ReadResult read_port(Rank rank, End& port);
  bool read_trunks();
  bool write_ports();
  void write_trunks();
  bool watch(End& end, int operation) const;
  void end_port(Rank rank);
  void end_trunk(NodeId node, bool has_failed);

  Switchboard switchboard_;
  const std::shared_ptr<Inbox> inbox_;
  const WantTrunk want_trunk_;
  const Fd epoll_;
  const Fd task_signal_;
  std::map<Rank, End> ports_;
  std::map<NodeId, Trunk> trunks_;  // none is empty
  std::atomic<std::size_t> connections_ = 0;
  bool is_stopping_ = false;

  std::mutex mutex_;  // for tasks_
  std::vector<std::function<void()>> tasks_;
  std::thread thread_;
};

}  // namespace ferry::link
