// Counts the unexpected messages, and decides which senders get no more credit. It is given the
// time.
//
// Up to `crowded_bytes` any sender may run ahead. Beyond that, a sender gets credit as the program
// takes its messages. But the program may need a message that waits behind those, or one whose
// sender waits for a rank that is held back. No rank can know that, so senders are relieved as time
// passes: quickly if the program receives nothing at all, or waits for a later message of that
// sender, and otherwise slowly. A program that waits only for ranks that compute needs nothing, and
// its reliefs are rare. No relief takes more than the node's memory allows. None is relieved while
// any rank is frozen: a wait that a move has caused ends by itself. What a program has once needed
// and then taken, it gets again without a wait.
#pragma once

#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/ids.h"

namespace ferry::rank {

class Backlog {
 public:
  static constexpr std::size_t crowded_bytes = 32 * mebibyte;

  explicit Backlog(std::uint32_t size) : senders_(size) {}

  void add(Rank sender, std::size_t bytes);
  void remove(Rank sender, std::size_t bytes);
  void count_received(int messages) { received_ += messages; }
  // A receive or a probe names the sender, and none of its messages here matches.
  void note_awaited(Rank sender) { senders_[sender].is_awaited = true; }
  // In this interval the program waits only for ranks that compute; see wait_chain.h.
  void note_slow_peers() { has_slow_peers_ = true; }
  void note_room(std::uint64_t bytes) { room_bytes_ = bytes; }

  bool crowded() const { return bytes_ > crowded_bytes; }
  bool is_ahead(Rank sender) const { return is_full() && senders_[sender].is_ahead(); }

  // Whether crowded() or some is_ahead() has ended since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  // Call this while the program calls MPI. Whenever it returns true, ask the agent about freezes
  // and call end_interval().
  bool interval_is_over(Instant now, bool withholds_credit);
  void end_interval(Instant now, bool awaits_a_peer);
  void note_freezes(Instant now, bool any);

 private:
  struct Sender {
    bool is_ahead() const { return lead_bytes > std::int64_t{64 * kibibyte}; }
    bool is_passed_over() const { return is_ahead() && is_awaited && !is_being_taken_from; }
    bool is_ahead_with_short_messages() const { return is_ahead() && sends_short_messages; }

    // What it has added to a full backlog, less what the program has taken since. Below 0 after
    // a relief.
    std::int64_t lead_bytes = 0;
    bool was_taken_from = false;        // since its last turn
    bool is_being_taken_from = false;   // in this interval
    bool is_awaited = false;            // likewise
    bool sends_short_messages = false;  // by the latest that it has added to a full backlog
  };
  using Choice = bool (Sender::*)() const;

  bool is_full() const { return bytes_ > full_bytes_; }
  Sender* next(Choice is_chosen);
  void relieve(bool has_received);
  void relieve_many(Choice is_chosen);
  void relieve_one();

  std::vector<Sender> senders_;
  std::size_t bytes_ = 0;
  std::size_t full_bytes_ = crowded_bytes;  // never falls
  std::size_t needed_bytes_ = 0;            // the most that a quick relief has let in
  std::int64_t received_ = 0;               // messages, in this interval
  std::uint64_t room_bytes_ = UINT64_MAX;   // for one interval's reliefs, by the agent's last word
  int slow_intervals_ = 0;                  // in a row
  bool has_slow_peers_ = false;             // in this interval
  Rank turn_ = 0;
  Instant interval_ends_at_ = Instant::min();
  Instant frozen_until_ = Instant::min();
  bool withheld_throughout_ = false;  // in this interval
  bool has_news_ = false;
};

}  // namespace ferry::rank
