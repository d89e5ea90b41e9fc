// Gives the ranks of a group the memory that they ask to share. All members get it in one step,
// when all run here and none has been told to flush. So a move finds either all or none of them
// with it.
#pragma once

#include <map>
#include <optional>

#include "agent/hosting/ranks.h"

namespace ferry::agent {

class GroupMemoryRequests {
 public:
  explicit GroupMemoryRequests(Ranks& ranks) : ranks_(ranks) {}

  void on_rank_message(Rank rank, const protocol::FromRank& message);

  // A rank here that waits for a member which runs on another node.
  struct Separation {
    std::uint64_t id = 0;  // of the memory
    Rank waiting = 0;
    Rank absent = 0;
    Instant since;
  };
  std::vector<Separation> find_separations();
  bool is_empty() const { return open_.empty(); }

 private:
  struct Request {
    protocol::AskForGroupMemory question;
    std::map<Rank, Epoch> askers;  // never empty for long; a rank that has moved asks again
    Instant since = Clock::now();
  };

  void ask(Rank rank, const protocol::AskForGroupMemory& question);
  void release(Rank rank, std::uint64_t id);
  void forget_departed_askers();
  void answer(const protocol::AskForGroupMemory& question);

  Ranks& ranks_;
  std::map<std::uint64_t, Request> open_;  // at most one for each thread of a rank
};

}  // namespace ferry::agent
