// Decides what a thread does after a poll that found nothing: spin, yield or sleep. It is given the
// time, and needs it only once in each round of polls.
//
// A thread with a core of its own never sleeps. It spins, and yields now and then to learn whether
// another thread wants the core. On a shared core it sleeps, but only while it waits for a message.
#pragma once

#include <utility>

#include "base/time.h"

namespace ferry::rank {

class PollBackoff {
 public:
  enum class Advice : std::uint8_t { spin, yield, sleep };

  static constexpr unsigned polls_in_round = 16;

  // Something happened, so the wait is over.
  void reset() {
    empty_polls_ = rounds_ = 0;
    tested_ = false;
  }

  // The program has returned from a call that waits, or from one that must not block.
  void wait_returned() {
    if (empty_polls_ >= polls_in_round) note_wait_without_message();
    reset();
  }
  void test_returned() { tested_ = true; }

  // Such a call may poll for several rounds, and may call another.
  void test_entered() { ++open_tests_; }
  void test_left() {
    --open_tests_;
    test_returned();
  }

  // Returns the number of empty polls in a row.
  std::uint64_t count_empty_poll() { return ++empty_polls_; }

  // Threads that take turns on a core gain nothing from more polls, so their rounds are short.
  bool round_is_over() const {
    return empty_polls_ % polls_in_round == 0 || (takes_turns() && empty_polls_ > 1);
  }

  // At the end of each round. A link takes work of the agent, which needs the core more.
  Advice advise(Instant now, bool awaits_link = false);
  void yielded(Instant now, bool another_ran);
  void slept(Instant now);

  // For a core that only the host takes, and only for a moment.
  void forget_sharing() {
    core_shared_until_ = {};
    turns_ = lone_yields_left_ = 0;
  }

  // The time spent spinning or sleeping since the last call. It excludes time in which other
  // threads ran.
  Duration take_idle_time() { return std::exchange(idle_time_, {}); }

  bool spins_in_one_call() const { return empty_polls_ > 1 && !tested_ && !takes_turns(); }
  bool has_waited_a_round() const { return rounds_ > 0; }
  bool takes_turns() const { return lone_yields_left_ > 0; }
  bool shares_core() const { return round_began_ < core_shared_until_; }

  // MPI may be waiting for something that does not come through ferry, so every sleep has a limit.
  Instant wake_at() const;

 private:
  bool should_sleep(bool awaits_link) const;
  void note_wait_without_message();
  void note_quick_yield(bool was_turn);
  void note_slow_yield(Instant began, Instant now);

  // A turn is a yield after which another thread runs and soon gives the core back.
  unsigned turns_ = 0;
  unsigned open_tests_ = 0;
  unsigned lone_yields_left_ = 0;
  std::uint64_t empty_polls_ = 0;
  std::uint64_t rounds_ = 0;
  std::uint64_t waits_slept_in_a_row_ = 0;
  bool slept_in_wait_ = false;
  bool tested_ = false;  // in this round
  Instant wait_began_;
  Instant round_began_;
  Instant yield_at_;
  Instant awake_until_;
  Instant core_shared_until_;
  Duration core_shared_for_{};
  Duration idle_time_{};
};

}  // namespace ferry::rank
