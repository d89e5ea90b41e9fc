// What a Member asks its driver to do.
#pragma once

#include "protocol/tree/messages.h"

namespace ferry::protocol::tree {

struct Send {
  NodeId to = 0;
  Message message;
};
struct Signalled {
  int number = 0;
};
struct StepSignalled {  // whenever the log has grown
  StepSignalLog log;
};
struct Ended {  // once: end the ranks, then call finish()
  JobExit job_exit;
};
struct Dismissed {};  // once: no launcher will take any more output
struct Released {};   // once, last: the member may go
// Once, last: another launcher has taken over, or another agent of this node. An agent must kill
// its ranks and say nothing more.
struct Superseded {};
struct Absent {  // offer the job to whichever agent has the node's address now
  NodeId node = 0;
  std::vector<Incarnation> predecessors;  // for that agent's Record
  std::vector<Identity> replaced;         // for its Member::note_replaced()
  ledger::Entries holds;                  // for its ledger::Holds
};
struct Disconnect {  // once for each agent that is found to be replaced
  Identity agent;
};
struct MachineReplaced {  // the driver must enter this in the member's spec
  ledger::Replacement replacement;
};
struct HoldNews {  // for the ledger::Holds of its node, or for an offer to that node
  ledger::Entry entry;
};
struct Answered {
  std::uint64_t id = 0;
  std::optional<Answer::Content> content;  // empty if a Locate timed out
};
struct Retired {};
struct Rerouted {};  // the way to the launcher has changed, and what was on it may be lost
struct Learned {     // for the launcher: once for each event
  history::Event event;
};
struct Inquire {  // ask the node's address what has become of its agent, for Member::hear_of()
  NodeId node = 0;
};
struct Retimed {  // the job has a new node timeout
  Duration node_timeout{};
};
struct Waiting {  // from time to time, while ranks are missing
  Duration length{};
};
struct WaitOver {  // after Waiting: no rank is missing any more
  Duration length{};
};
struct AwaitingOutput {  // to the launcher, once: see Ending::missing_output
  std::string ranks;
};

using Action =
    std::variant<Send, Signalled, Ended, Dismissed, Released, Superseded, Absent, Answered, Retired,
                 Rerouted, Learned, Disconnect, Inquire, Retimed, Waiting, AwaitingOutput, WaitOver,
                 MachineReplaced, HoldNews, StepSignalled>;

}  // namespace ferry::protocol::tree
