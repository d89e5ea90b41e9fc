// A rank's link to its node's relay, which carries the packets of all its relayed links.
#pragma once

#include "link/link.h"
#include "protocol/relay/links.h"
#include "rank/engine/batching.h"

namespace ferry::rank {

class RelayPort {
 public:
  // Events of the port's socket in `epoll` point to this object.
  RelayPort(protocol::relay::Links& links, Batching& batching, int epoll)
      : links_(links), batching_(batching), epoll_(epoll) {}

  // Packets may be written from expect() on, and wait for open().
  void expect() { is_usable_ = true; }
  void open(std::unique_ptr<link::Link> link);
  void close();
  bool is_usable() const { return is_usable_; }

  // Call the first before each message that has no direct link. The relay would otherwise be woken
  // for the first of a burst, perhaps on the program's own core, and would pass that one on alone.
  void begin_message(std::size_t bytes);
  void send_unless_held() {
    if (!links_.unsent().empty() && !is_held_) send();
  }
  void release();

  // Whether progress() would do nothing.
  bool is_quiet() const {
    return link_ && !is_signalled_ && links_.unsent().empty() && link_->is_quiet();
  }

  // As in Links.
  bool progress();
  bool arm();
  void note_signal() { is_signalled_ = true; }

 private:
  bool send();

  protocol::relay::Links& links_;
  Batching& batching_;
  const int epoll_;
  std::unique_ptr<link::Link> link_;
  Burst burst_;
  bool is_usable_ = false;
  bool is_held_ = false;
  bool is_signalled_ = false;
  protocol::relay::PacketReader reader_;
};

}  // namespace ferry::rank
