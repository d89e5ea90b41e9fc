// What the two ends of a transfer say to each other, on Topic::transfer. Any message may be lost,
// repeated or delayed. The witness hears only the plain messages of move/messages.h.
#pragma once

#include "protocol/move/messages.h"

namespace ferry::protocol::transfer {

using move::Failure;

struct Member {
  Rank rank = 0;
  Epoch epoch = 0;              // before the transfer
  bool oversubscribes = false;  // it needs no free slot
  bool precopies = true;
};

// Why a rank leaves a transfer for a later one, such as a wave. That is no failure.
constexpr const char* has_moved_on = "the rank has moved on";

// Ranks that go or stay together. Never empty.
using Members = std::vector<Member>;
using GroupIndex = std::uint32_t;  // among the groups of one transfer

// One end's word that a group stays at the source, while the others may go on.
struct Drop {
  GroupIndex group = 0;
  Rank cause = 0;  // the rank that has failed: one of this group, or of one that is tied to it
  Failure failure;
};

// What a rank asks of the destination.
struct Needs {
  Rank rank = 0;
  move::MemoryNeeds memory;
  Bytes requirements;
  // By the monotonic clock of the host that has it. On the network it counts from the sending.
  Duration inspected_at{};
};

// What the destination has found out about a rank.
struct Finding {
  Rank rank = 0;
  std::string warning;        // includes the earlier ones
  std::string twin_obstacle;  // why it should get no twin there; empty if it can
  bool needs_local_files = false;
  bool lacks_software = false;
  std::uint64_t cpus = 0;  // a digest of the destination's kernel, and of its CPUs there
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
  std::vector<Members> groups;    // only with a Prepare
  std::vector<Needs> needs;       // likewise; if they are large, several Prepares have a part each
  std::vector<Finding> findings;  // only with Prepared, Ready and Running

  Message with_times_shifted(Duration shift) const {
    Message shifted = *this;
    for (Needs& each : shifted.needs) each.inspected_at += shift;
    return shifted;
  }
};

struct Send {
  NodeId to = 0;
  Message message;
};

}  // namespace ferry::protocol::transfer
