// When a node loses power, and how long its drain may therefore put off the freeze.
//
// A program can rewrite all its memory in a moment, and a twin can turn out wrong. So nothing that
// was sent ahead counts: the gentle methods get only the time that a copy of everything leaves.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace ferry::protocol::drain {

// What a rank has beside its memory.
struct RankContents {
  std::uint32_t processes = 0;
  std::uint32_t threads = 0;
  std::uint32_t descriptors = 0;

  Duration work() const;  // to capture and rebuild them
};

// What a drain has to do while the ranks are frozen, if nothing was sent ahead.
struct Cargo {
  std::uint64_t bytes = 0;  // of memory and of local files
  Duration file_work{};     // to walk the local directories, and to sync the files on arrival
  Duration work_of_all_ranks{};
  Duration work_of_slowest_rank{};

  void add_rank(RankContents contents, std::uint32_t cpus);  // `cpus` is above zero

  // `bytes_per_second` is above zero.
  Duration copy_time(double bytes_per_second) const;
};

// How long a drain with that much time may wait for something that is merely of help.
Duration patience_within(Duration time);

// How long a drain of several nodes waits until all of them are closed.
Duration wait_for_cordons(std::optional<Duration> deadline);

class Deadline {
 public:
  // The power goes at `at`, or up to `doubt` earlier. Of several deadlines the earliest counts.
  void tighten(Instant at, Duration doubt, Instant now);

  bool is_set() const { return at_ != never; }
  bool is_ahead(Instant now) const { return is_set() && now < at_; }

  Duration time_left(Instant now) const { return at_ - now; }  // if it is set

  // The last moment for a freeze that is surely over in time. `preparation` is how long the moves
  // took to get ready, which shows how fast the two nodes get through the steps of a move.
  Instant latest_freeze(Duration copy_time, Duration preparation) const;

  // Whether the copy fits only if it begins at once. If it does not fit at all, a search for a
  // faster destination has nothing to lose.
  bool leaves_no_time_to_search(Duration copy_time, Instant now) const;

  Instant end_of_patience() const { return end_of_patience_; }  // see patience_within()

 private:
  Instant at_ = never;        // only gets earlier, as do the others
  Instant earliest_ = never;  // at most at_
  Instant end_of_patience_ = never;
};

}  // namespace ferry::protocol::drain
