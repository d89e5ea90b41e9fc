// What the machines of a roll know of the job.
#pragma once

#include <span>

#include "protocol/ledger/ledger.h"
#include "protocol/view.h"

namespace ferry::protocol::roll {

// The answer to a roll call that every node in service has taken part in. It must have been asked
// for after the machine's last event.
struct View {
  const ledger::Ledger& ledger;
  std::span<const NodeStatus> nodes;
};

// One view that has an entry shows that the root has it, and the next takes it to all other nodes.
// The entry then lasts as long as the job.
constexpr int views_to_confirm = 2;

struct Write {  // to any agent; it may be lost
  std::variant<ledger::RollLead, ledger::RollStep, ledger::Hold> entry;
};

}  // namespace ferry::protocol::roll
