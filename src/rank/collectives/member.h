// One rank's part in the collectives of one roster: what the algorithms work with, and wait for.
#pragma once

#include "rank/collectives/call_history.h"
#include "rank/collectives/copying.h"
#include "rank/collectives/task.h"
#include "rank/collectives/team.h"

namespace ferry::rank::collectives {

class Member {
 public:
  Member(Carrier& carrier, std::pmr::memory_resource& memory)
      : team(carrier, memory), carrier_(carrier), memory_(memory) {}

  // ---- For Collectives.

  bool is_in_call() const { return task_.has_value(); }
  void begin(const Call& new_call);
  bool can_go_on() {
    team.forget_wait();
    return task_->has_ended() || wait_.is_over(wait_.condition) || is_mismatched();
  }
  void go_on() {
    if (!task_->has_ended() && !is_mismatched()) wait_.coroutine.resume();
  }
  std::optional<Outcome> take_outcome();

  // For a call that cannot go on. Once the first says yes, repeat the second.
  bool has_waited_long(Instant now);
  void compare_with_neighbours();
  void take_notice(const Label& label) {
    history_.note_told(label.peer, label.data, label.tag & stamp_mask);
  }

  // ---- For the algorithms.

  std::pmr::memory_resource& memory() const { return memory_; }
  const Roster& roster() const { return *call.roster; }

  template <class Condition>
  struct Until {
    bool await_ready() { return member.has_time_left() && condition(); }
    void await_suspend(std::coroutine_handle<> coroutine) {
      member.wait_ = {coroutine, &condition,
                      [](void* held) { return (*static_cast<Condition*>(held))(); }};
    }
    void await_resume() {}

    Member& member;
    Condition condition;
  };
  template <class Condition>
  Until<Condition> until(Condition condition) {
    return {*this, condition};
  }

  auto room_for(std::size_t bytes) {
    return until([this, bytes] { return team.has_room(bytes); });
  }
  auto post_from(int place) {
    return until([this, place] { return team.has_post_from(place); });
  }
  auto posts_from_first(int count) {
    return until([this, count] { return team.has_posts_from_first(count); });
  }
  auto all_received() {
    return until([this] { return receives_.count == 0; });
  }
  auto all_messages_done() {
    return until(
        [this] { return receives_.count == 0 && sends_.count == 0 && team.has_sent_all(); });
  }

  // Addresses carry this rank's notes.
  Address address(int first, int count, std::size_t bytes, std::size_t stride = 0) const;
  Address to_all(std::size_t bytes) const { return address(0, roster().mate_count(), bytes); }
  // After room_for().
  void post(ByteView bytes, const Address& address);
  // Adds the post's notes to this rank's.
  ByteView read(int place);
  // Copies as much as fits, and notes a truncation.
  void deliver(ByteView bytes, MutableByteView room);

  // For ranks of other teams. Messages carry notes too.
  void send(int rank, ByteView message);
  void receive(int rank, MutableByteView buffer);
  // For a message whose length only its sender knows.
  Task receive_whole(int rank, std::optional<Scratch>& message);

  Notes notes() const { return receives_.notes; }
  void add_notes(Notes more) { receives_.notes |= more; }
  // Returns whether it was there.
  bool take_note(Notes one) { return (std::exchange(receives_.notes, notes() & ~one) & one) != 0; }

  Team team;
  Call call;
  Outcome outcome;

 private:
  struct Wait {
    std::coroutine_handle<> coroutine;
    void* condition = nullptr;
    bool (*is_over)(void* condition) = nullptr;
  };

  bool is_mismatched() const {
    return team.is_mismatched() || receives_.is_mismatched || differs_from_neighbour_;
  }
  // A long call that never has to wait still lets go of the engine now and then.
  bool has_time_left() { return ++waits_ % 256 != 0; }

  Carrier& carrier_;
  std::pmr::memory_resource& memory_;
  std::optional<Task> task_;
  Wait wait_;
  std::uint64_t calls_ = 0;
  unsigned waits_ = 0;  // in this call
  OpenMessages sends_;
  OpenMessages receives_;

  CallHistory history_{memory_};
  Instant waits_long_at_ = never;     // in this call
  bool has_told_neighbours_ = false;  // of this call
  bool differs_from_neighbour_ = false;
};

}  // namespace ferry::rank::collectives
