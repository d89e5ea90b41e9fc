// One end of a link between two ranks, while an agent still has it.
#pragma once

#include <vector>

#include "agent/link_broker/inboxes.h"

namespace ferry::agent {

struct Line {
  Fd socket;
  Fd ring;                           // an empty memfd, if both ranks are on this node
  std::vector<InboxMemory> inboxes;  // with a ring: this end's, and the other's
};

Result<std::pair<Line, Line>> make_local_line(const InboxMemory& near_inbox,
                                              const InboxMemory& far_inbox);
Line make_remote_line(Fd socket);

// For a hello or a refusal, which always fit the buffer of a new socket.
bool write_at_once(const Line& line, ByteView bytes);

// Returns the descriptors, in the order and state that a rank expects, or none if this process has
// too few. The rank then dials again.
std::vector<Fd> descriptors_for_rank(Line line);

}  // namespace ferry::agent
