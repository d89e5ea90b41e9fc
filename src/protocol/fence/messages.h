// A lock fence keeps the other ranks of the job from making lock calls on some files, while a
// moving rank's exclusive locks on them are shared or free.
//
// The source polls the nodes while its frozen copy still holds the locks, and finishes the copy
// only when every rank is behind the fence. A fence belongs to the rank that it holds back, and
// moves with that rank. It never expires: it is lifted only on proof that the locks are held again.
//
// These messages go on Topic::fence. Any of them may be lost, repeated or delayed.
#pragma once

#include "protocol/move/messages.h"

namespace ferry::protocol::fence {

using PollId = move::VoterId;

// A moving rank that has a question, and the files of its locks if it has any.
struct Holder {
  Rank rank = 0;
  Epoch epoch = 0;  // before the move
  std::vector<std::uint64_t> inodes;
};

// One for a transfer. It keeps each rank from the files of the holders other than itself.
struct Fence {
  PollId id;
  NodeId source = 0;
  std::vector<Holder> holders;
};

// ---- From the source.

// If the fence has no inodes, the message only asks which ranks write to the files.
struct Question {
  Fence fence;
  std::vector<std::string> paths;
};

struct Lift {
  PollId id;
};

// To the destination, once the source's copy has released its locks.
struct Unlocked {
  move::MoveId move;
  Rank rank = 0;
};

// ---- To the source.

struct Waiter {
  Rank rank = 0;
  Rank holder = 0;
};

struct Write {
  std::string path;
  Rank rank = 0;
};

struct Answer {
  PollId id;
  std::vector<Rank> fenced;          // ranks that are behind the fence, or have exited
  std::vector<Waiter> in_lock_call;  // on a file of that holder; not fenced yet
  std::vector<Write> written;        // two at most for a path, since one may be the rank that asks
};

// Answered with Lift, or not at all.
struct IsLifted {
  PollId id;
};

// From the destination, once it shares the locks that the source's copy has downgraded.
struct Shared {
  move::MoveId move;
  Rank rank = 0;
};

using Message = std::variant<Question, Lift, Unlocked, Answer, IsLifted, Shared>;

struct Send {
  NodeId to = 0;
  Message message;
};

}  // namespace ferry::protocol::fence
