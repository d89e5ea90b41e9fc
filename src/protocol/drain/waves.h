// Takes a node's ranks away a few at a time.
//
// All ranks together write their memory faster than the link carries it, but a few do not. So a
// wave of a few ranks is sent while they run, and commits after a short freeze. Their cores then
// send the next wave.
//
// The ranks begin in one transfer, which has booked the destination for them all and then waits.
// Each wave is a transfer of ranks that the first has released, and is prepared while the wave
// before it is sent. If the rest must go at once, the first transfer is the last wave. No two waves
// are ever frozen together. journal/waves.md has the reasons.
//
// A DrainTask makes one, passes its actions on, and ends it if any of its moves fails.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "protocol/drain/deadline.h"
#include "protocol/ids.h"
#include "protocol/move/precopy_time.h"

namespace ferry::protocol::drain {

// Ranks that share memory, or one that does not.
struct WaveUnit {
  std::vector<Rank> ranks;
  std::uint64_t bytes = 0;
};

// What the job would lose in waves, as a share of what it loses in a plain copy. `slowdown` is as
// in Pace.
double forecast_waves(const std::vector<WaveUnit>& units, const Cargo& local_files,
                      double link_bytes_per_second, double slowdown);

class Waves {
 public:
  enum class Stage : std::uint8_t { released, preparing, prepared, sending, sent, frozen };
  struct RankState {
    Stage stage = Stage::released;
    std::optional<move::PrecopyState> precopy;
  };
  struct Input {
    std::map<Rank, RankState> ranks;  // those that have not left
    std::uint32_t free_cpus = 0;
    std::string reason_to_hurry;  // if the rest must go at once
  };

  struct Release {  // from the first transfer, for Stage::released
    Rank rank = 0;  // with its unit
  };
  struct Start {  // a transfer, for Stage::prepared
    std::vector<Rank> ranks;
  };
  struct Send {  // the rank's whole transfer, for Stage::sent
    Rank rank = 0;
    bool precopies = true;
  };
  struct CutShort {  // the rank's pre-copy
    Rank rank = 0;
  };
  struct Freeze {  // the rank's whole transfer
    Rank rank = 0;
  };
  struct Abandon {  // no rank has left, and one commit is better; nothing follows
    std::string reason;
  };
  struct Explain {
    std::string text;
  };
  using Action = std::variant<Release, Start, Send, CutShort, Freeze, Abandon, Explain>;

  // There are two units or more. Forced waves go on even if they gain nothing.
  Waves(std::vector<WaveUnit> units, double link_bytes_per_second, bool is_forced);

  void advance(const Input& input);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  bool is_releasing(Rank rank) const;  // so the end of its present move is no failure
  double link_bytes_per_second() const { return link_bytes_per_second_; }
  bool is_done() const { return waiting_.empty() && waves_.empty(); }

 private:
  struct Wave {
    std::vector<Rank> ranks;
    std::size_t units = 0;
    std::uint64_t bytes = 0;
    Stage awaited = Stage::released;  // of all its ranks, before its next action; never goes back
    std::uint32_t free_cpus = 0;      // while it is sent
  };

  void hurry(const std::string& reason, const Input& input);
  void take_wave(std::size_t units);
  void add_unit(Wave& wave);
  static bool is_at(const Wave& wave, Stage stage, const Input& input);
  void lead(Wave& wave, const Input& input);
  void freeze(const Input& input);
  double learn_from(const Wave& wave, const Input& input);
  std::size_t next_size(const Input& input) const;

  const bool is_forced_;
  std::deque<WaveUnit> waiting_;  // in the first transfer, in the order of their leaving
  std::deque<Wave> waves_;        // the one that is being sent, and at most one more
  std::uint32_t waves_sent_ = 0;
  bool is_hurried_ = false;       // only turns true; no rank is released from then on
  double link_bytes_per_second_;  // only grows

  // From the waves that were sent.
  std::size_t size_max_ = 1;        // in units
  double written_per_unit_ = 0;     // in bytes a second; 0 if unknown
  double sent_per_cpu_second_ = 0;  // in bytes; only grows
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::drain
