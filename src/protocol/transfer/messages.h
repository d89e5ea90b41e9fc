// What the two ends of a transfer say to each other. Any message may be lost, repeated or delayed.
// The witness hears only the plain messages of move/messages.h.
#pragma once

#include "protocol/move/messages.h"

namespace ferry::protocol::transfer {

struct Member {
  Rank rank = 0;
  Epoch epoch = 0;  // before the transfer
};

// Ranks that go or stay together. Never empty.
using Members = std::vector<Member>;
using GroupIndex = std::uint32_t;  // among the groups of one transfer

// One end's word that a group stays at the source, while the others may go on.
struct Drop {
  GroupIndex group = 0;
  std::string reason;
  move::RetryPolicy retry_policy = move::RetryPolicy::none;
};

// Tells of a drop when no other message is due.
struct Notice {
  bool wants_answer = false;
};

struct Message {
  move::MoveId id;
  std::variant<move::ToSource, move::ToDestination, Notice> body;
  // All that the sender knows of. With a Consent, every other group goes.
  std::vector<Drop> drops;
  std::vector<Members> groups;  // only with a Prepare
};

struct Send {
  NodeId to = 0;
  Message message;
};

}  // namespace ferry::protocol::transfer
