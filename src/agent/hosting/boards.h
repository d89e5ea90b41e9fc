// Gives the ranks of a communicator that run on this node the memory for their collectives. The
// agent keeps nothing of it for long. A rank that asks too late gets another board, which only
// costs time.
#pragma once

#include <map>

#include "agent/hosting/ranks.h"

namespace ferry::agent {

class Boards {
 public:
  Boards(net::Loop& loop, Ranks& ranks) : ranks_(ranks), forgetting_(loop) {}

  void give_seat(Rank rank, const protocol::AskForSeat& question);

 private:
  struct Board {
    Fd memory;
    protocol::SeatAnswer next_answer;
  };

  Ranks& ranks_;
  std::map<std::uint64_t, Board> with_free_seats_;  // by roster
  net::Timer forgetting_;
};

}  // namespace ferry::agent
