// How the node's owner reaches every agent on it, without any job's key: `ferry drain --here`.
//
// Each agent listens on an abstract Unix socket, which leaves no file behind. It obeys root and its
// own user, and takes no order there but to drain.
#pragma once

#include <sys/socket.h>

#include "agent/moves/moves.h"

namespace ferry::agent {

// One packet each way. The order is a move::DrainOrder.
struct DoorbellAnswer {
  std::string job;
  std::string node;
  std::string failure;
};

ucred peer_of(int socket);
bool is_trusted(int socket);  // the peer is root or this user

std::vector<std::string> find_doorbells();
Result<Fd> ring_doorbell(const std::string& name, const move::DrainOrder& order);

class Doorbell {
 public:
  Doorbell(Context& context, Moves& moves);

 private:
  struct Visitor {
    Visitor(net::Loop& loop, Fd accepted)
        : socket(std::move(accepted)), watch(loop, socket.get()) {}
    Fd socket;
    net::Watch watch;
  };

  void let_in();
  void make_room();
  void hear(const std::shared_ptr<Visitor>& visitor);
  void answer(int socket, const std::string& failure) const;

  Context& context_;
  Moves& moves_;
  Fd socket_;
  std::optional<net::Watch> watch_;
  std::deque<std::shared_ptr<Visitor>> visitors_;  // that have yet to speak
};

}  // namespace ferry::agent
