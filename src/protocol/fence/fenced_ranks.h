// The lock fences that hold back the ranks of one node. messages.h explains fences.
//
// The driver calls take_actions() after every event, and tick() at deadline().
#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>

#include "base/timeouts/moves.h"
#include "protocol/fence/messages.h"
#include "protocol/move/timing.h"
#include "protocol/report.h"

namespace ferry::protocol::fence {

// The files that these fences keep the rank from.
std::set<std::uint64_t> inodes_of(std::span<const Fence> fences, Rank rank);

class FencedRanks {
 public:
  enum class Blocking : std::uint8_t { done, in_lock_call, impossible };

  class Host {
   public:
    // Makes the rank's lock calls wait on these files, and on no others. Unless the result is
    // `done`, nothing has changed. Removing files from the set always succeeds.
    virtual Blocking block_lock_calls(Rank rank, const std::set<std::uint64_t>& inodes) = 0;

   protected:
    ~Host() = default;
  };

  struct Locate {  // on_located(), if the root of the tree can be reached
    Rank rank = 0;
  };
  using Action = std::variant<Send, Locate>;

  explicit FencedRanks(Host& host) : host_(host) {}

  // `hosted` are the node's ranks. The answer's `written` is left empty.
  Answer raise(const Fence& fence, std::span<const RankReport> hosted, Instant now);
  void lift(PollId id);

  // The root's answer to Locate. A destination reports the rank's new epoch only after it has taken
  // the locks, so a higher epoch takes that holder out of the fence.
  void on_located(Rank rank, Epoch epoch, bool exited);

  // Returns the fences that a leaving rank takes along. No new fence can hold the rank back until
  // stay() or forget().
  std::vector<Fence> pack(Rank rank);
  void stay(Rank rank) { packed_.erase(rank); }
  void forget(Rank rank);

  // Takes over the fences of a rank that has arrived. The host must have blocked the rank's lock
  // calls for them before it let the rank run.
  void adopt(Rank rank, std::span<const Fence> fences, Instant now);

  void tick(Instant now);
  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const;

 private:
  struct Held {
    Fence fence;           // its holders all have inodes, and the first is the next to be located
    std::set<Rank> ranks;  // never empty
    // When to ask whether the fence is over; always running.
    move::Retry query{timeouts::fence_query};
  };

  Blocking put_behind(const Fence& fence, Rank rank, Instant now);
  Rank find_awaited_holder(const Fence& fence, Rank rank);
  void block_anew(const std::set<Rank>& ranks);
  void hold(const Fence& fence, Rank rank, Instant now);
  std::vector<Fence> fences_of(Rank rank) const;

  Host& host_;
  // A rank's lock calls are blocked for exactly the fences that list it.
  std::map<PollId, Held> held_;
  std::set<Rank> packed_;  // from pack() to stay() or forget(); these get no new fence
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::fence
