// A rank's collectives (journal/collectives.md). They are part of the engine, and run under its
// lock. So a twin takes a whole collective from the replay log, and a flush finds each one waiting.
#pragma once

#include "rank/collectives/member.h"

namespace ferry::rank::collectives {

class Collectives {
 public:
  Collectives(Carrier& carrier, std::pmr::memory_resource& memory)
      : carrier_(carrier), memory_(memory), members_(&memory) {}

  // A roster outlasts the making of its successor.
  bool has_room_for_board() const { return members_.size() <= rosters_max; }
  bool try_join(std::uint64_t roster, int board_file, int seat_count, int own_seat);
  void forget(std::uint64_t roster) { members_.erase(roster); }

  // Before a flush. Afterwards the rank shares no memory, and its calls go on by messages.
  void leave_boards();

  struct Progress {
    bool has_advanced = false;
    std::optional<Outcome> outcome;  // once the call is over
  };
  // Begins the call, or goes on with it. It looks so often for what it awaits on a board.
  Progress advance(const Call& call, int looks);

  // Call this before a thread sleeps. If it returns true, a message comes when a call can go on.
  bool prepare_to_sleep();

 private:
  bool take_completions();
  void take_notices();
  bool can_go_on(Member& member);
  bool can_go_on_soon(Member& member, int looks);

  Carrier& carrier_;
  std::pmr::memory_resource& memory_;
  std::pmr::map<std::uint64_t, Member> members_;  // by roster
  unsigned calls_ = 0;
};

}  // namespace ferry::rank::collectives
