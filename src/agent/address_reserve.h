// Under `ulimit -v`, a move can use up the agent's address space. That may fail the move, but the
// event loop cannot survive an allocation that fails, and neither can a destructor. So some space
// is set aside, and given up piece by piece when `new` fails. Stacks and buffers never get it.
#pragma once

#include "net/loop.h"

namespace ferry::agent {

// A process has one, on its main thread, which runs the loop. Without a limit it does nothing.
class AddressReserve {
 public:
  explicit AddressReserve(net::Loop& loop);

 private:
  net::Timer refill_;
};

}  // namespace ferry::agent
