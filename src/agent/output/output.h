// The standard streams of this node's ranks. Output stays here until the launcher acknowledges it.
#pragma once

#include "agent/context.h"
#include "agent/tree/tree.h"

namespace ferry::agent {

// The agent's ends.
struct StandardPipes {
  Fd input;         // rank 0 only: the end to write to
  Fd unread_input;  // rank 0 only: a copy of the rank's end, to take back what it has not read
  Fd output;
  Fd error;
};

class Output {
 public:
  Output(Context& context, Tree& tree);
  ~Output();

  // For an arriving rank, after unpack().
  void attach(Rank rank, StandardPipes pipes);

  // The rank has ended: reads what is left in its pipes and sends even an unfinished last line.
  void finish(Rank rank);

  // Whether the launcher has everything. `on_settled` is called whenever that becomes true.
  bool settled() const;
  void on_settled(net::Task task);

  // With the rank frozen: all that its next node needs to go on where this one stops, which is
  // unacknowledged output and unread input. Then either resume() or forget().
  Bytes pack(Rank rank);
  void resume(Rank rank);
  void forget(Rank rank);
  Result<> unpack(Rank rank, ByteView packed);  // has no effect until attach(); forget() undoes it
};

}  // namespace ferry::agent
