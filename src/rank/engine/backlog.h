// Counts the unexpected messages, and decides which data stays with its sender. It is given the
// time.
//
// Up to `crowded_bytes` any sender may run ahead. Beyond that, a sender offers the messages that
// may stay with it, so that later ones can pass. Its other messages get credit, and its offers are
// fetched, only as the program takes its messages.
//
// But a sender may wait for a send that MPI would have buffered, while the program waits for what
// that sender does next. No rank can know that, so senders are relieved as time passes: quickly if
// the program receives nothing at all, or none of that sender's messages that it must pass over,
// and otherwise slowly. A program that waits only for ranks that compute needs nothing, and its
// reliefs are rare. Each relief follows an answer of the agent, and takes no more than the room
// that this names. None is given while any rank is frozen: a wait that a move has caused ends by
// itself.
#pragma once

#include <map>
#include <memory_resource>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/rank_messages.h"

namespace ferry::rank {

class Backlog {
 public:
  static constexpr std::size_t crowded_bytes = 32 * mebibyte;

  // What ends the growth that a message is a part of. Offers are fetched in two classes, of which
  // neither waits for the other. The MPI library would always take in the short ones.
  enum class Brake : std::uint8_t {
    credit,
    fetch_of_short,
    fetch_of_long,
    sender,  // it offers such messages once it has heard that this rank is crowded
  };
  using Key = std::pair<Rank, Brake>;
  static constexpr std::size_t always_buffered_bytes_max = 8 * kibibyte;

  explicit Backlog(std::pmr::memory_resource& memory) : streams_(&memory) {}

  void add(Rank sender, std::size_t bytes, Brake brake = Brake::credit);
  void remove(Rank sender, std::size_t bytes);
  void count_received(int messages) { received_ += messages; }

  // ---- Each of these holds for the current interval.
  // A receive or a probe names the sender, and none of its messages here matches.
  void note_awaited(Rank sender);
  // An offer of that class has not been fetched.
  void note_offer(const Key& key);
  // The program waits only for ranks that compute; see wait_chain.h.
  void note_slow_peers() { has_slow_peers_ = true; }

  bool crowded() const { return bytes_ > crowded_bytes; }
  bool is_ahead(Rank sender, Brake brake = Brake::credit) const {
    return crowded() && has_lead({sender, brake});
  }

  // Before an interval ends. `is_blocked_by` says whether a send of this rank waits for room there.
  void note_own_sends(auto is_blocked_by) {
    for (auto& [key, stream] : streams_) stream.is_head_to_head = is_blocked_by(key.first);
  }

  // Whether crowded() or some is_ahead() has ended since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  // Call this while the program calls MPI. Whenever it returns true, call end_interval() and ask
  // the agent its question.
  bool interval_is_over(Instant now, bool holds_senders_back);
  [[nodiscard]] protocol::FreezeQuestion end_interval(Instant now, bool awaits_a_peer);
  void relieve(Instant now, const protocol::FreezeAnswer& answer);

 private:
  enum class Relief : std::uint8_t { none, window, known_need, quarter };

  struct Stream {
    // What it has added to a crowded backlog, less what the program has taken since. Below 0 after
    // a relief.
    std::int64_t lead_bytes = 0;
    bool is_short = true;              // always buffered, by its latest message
    Relief due = Relief::none;         // when the agent answers
    bool was_taken_from = false;       // since its last turn
    bool is_being_taken_from = false;  // in this interval
    bool is_awaited = false;           // likewise
    bool is_head_to_head = false;      // as the last interval ended
    bool has_offer = false;            // likewise
  };

  static bool has_lead(const Key& key, const Stream& stream);
  static bool is_held(const Key& key, const Stream& stream);
  bool has_lead(const Key& key) const;
  void take_from_lead(const Key& key, Stream& stream, std::int64_t& bytes);
  Relief relief_for(const Stream& stream, bool has_received) const;
  void give_one_its_turn();
  void spare_the_programs_memory(Instant now, std::uint64_t room_bytes);
  void share_out(std::uint64_t room_bytes);

  std::pmr::map<Key, Stream> streams_;  // empty unless the backlog is crowded
  std::size_t bytes_ = 0;
  std::size_t needed_bytes_ = 0;  // the most that a quick relief has let in
  std::size_t known_bytes_ = 0;   // the same, once the program has taken half of it
  std::int64_t received_ = 0;     // messages, in this interval
  int slow_intervals_ = 0;        // in a row
  bool has_slow_peers_ = false;   // in this interval
  Key turn_{};
  Key served_last_{};
  Instant interval_ends_at_ = Instant::min();
  Instant rare_relief_at_ = never;  // never, unless the backlog has outgrown its share
  bool stands_still_ = false;       // since then, and the agent has yet to hear of it
  bool held_throughout_ = false;    // in this interval
  bool has_news_ = false;
};

}  // namespace ferry::rank
