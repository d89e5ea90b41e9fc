// A rank's posts to its team, and the team's to it. They go by the board while that is open, and as
// messages from then on. The change may come between any two calls here, and the algorithms do not
// see it. But none of them may keep a pointer into a post while it waits.
#pragma once

#include <map>

#include "base/time.h"
#include "rank/collectives/board.h"
#include "rank/collectives/carrier.h"
#include "rank/collectives/scratch.h"
#include "rank/lent_memory.h"

namespace ferry::rank::collectives {

class Team {
 public:
  struct Part {
    ByteView bytes;
    Notes notes = 0;
  };

  Team(Carrier& carrier, std::pmr::memory_resource& memory);

  bool try_map_board(int file, int seat_count, int own_seat);
  bool has_board() const { return board_.has_value(); }
  // Closes the board, copies the posts that this rank has yet to read, and unmaps it.
  void leave_board();

  // Call this before any of the calls below. The team's first step must be part of a barrier.
  void begin_call(const Roster& roster, Stamp stamp);
  // Whether a post or a message has had another stamp. It then counts as not having come.
  bool is_mismatched() const { return is_mismatched_; }

  // ---- For this call's messages, also those of other teams.

  std::uint64_t tag() const { return roster_id_ << stamp_bits | stamp_; }
  Pattern pattern_for(Rank sender) const { return {sender, tag(), stamp_mask}; }
  std::optional<ProbeResult> peek(Rank sender);

  // ---- Posting. Call room() once has_room() is true, and then post() without a wait between.

  bool has_room(std::size_t bytes);
  std::byte* room(std::size_t bytes);
  void post(Address address);
  bool has_sent_all() const { return sends_.count == 0; }
  // A wait for room that is not patient soon gives up the board, since messages can be further
  // ahead.
  void set_patience(bool is_patient) { is_patient_ = is_patient; }

  // ---- Reading. A rank must wait for each post that is addressed to it, but for its own.

  bool has_post_from(int place);
  bool has_posts_from_first(int count);
  Notes notes_seen() const { return notes_seen_; }  // in those posts
  Part part_from(int place) const;

  void end_step();

  // ---- After one of the questions above has said no.

  bool waits_for_board() const { return board_ && awaited_seat_; }
  std::optional<int> awaited_seat() const { return awaited_seat_; }
  void forget_wait() { awaited_seat_.reset(); }
  void ask_to_be_woken() { board_->ask_to_be_woken_by(*awaited_seat_); }

 private:
  struct Mate {
    int seat;
    Rank rank;
  };
  struct Copy {
    Copy(std::pmr::memory_resource& memory, std::size_t size, Notes its_notes, Stamp its_stamp)
        : bytes(memory, size), notes(its_notes), stamp(its_stamp) {}
    Scratch bytes;
    Notes notes;
    Stamp stamp;
    OpenMessages receives;
  };

  bool is_on_board();
  bool is_of_this_call(Stamp stamp);
  bool has_room_on_board(std::size_t bytes);
  bool has_copy_from(const Mate& mate);
  void copy_unread_posts();
  void send_draft(const Address& address);
  void wake_sleepers();

  Carrier& carrier_;
  std::pmr::memory_resource& memory_;
  std::optional<SharedMapping> mapping_;
  std::optional<Board> board_;
  std::pmr::vector<Mate> mates_;  // by place; empty until the first call
  std::uint64_t roster_id_ = 0;
  int place_ = 0;
  Stamp stamp_ = 0;
  bool is_mismatched_ = false;

  std::uint64_t step_ = 1;
  std::uint64_t finished_by_all_ = 0;  // as last seen
  int posts_seen_ = 0;                 // in this step, from so many of the first places
  Notes notes_seen_ = 0;
  std::optional<int> awaited_seat_;
  bool is_patient_ = true;
  Instant patience_ends_at_ = never;

  std::byte* room_ = nullptr;
  std::optional<Scratch> draft_;  // the last post that went as messages
  OpenMessages sends_;            // of that
  std::pmr::map<std::pair<std::uint64_t, int>, Copy> copies_;  // by step and writer's seat
};

}  // namespace ferry::rank::collectives
