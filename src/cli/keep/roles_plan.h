// What one role of a script needs done, by Slurm's queue alone. It has no I/O.
#pragma once

#include <set>

#include "scheduler/members.h"
#include "scheduler/submission.h"

namespace ferry::cli {

struct RolePlan {
  const scheduler::Member* holder = nullptr;
  const scheduler::Member* successor = nullptr;  // waiting or running
  bool requests = false;                         // a member
  bool carries = false;                          // the holder's local files to the successor
  std::vector<std::string> needless;             // allocations to end
};

// `leaving` has the allocations whose node Slurm wants back, or that are running out. A running job
// may have asked for a successor by itself, and may have ranks there. So one is needless only if
// the role `is_free` of jobs. The holder is the `recorded` allocation if that runs, and otherwise
// the oldest.
RolePlan plan_role(const scheduler::Roster& roster, const std::string& role,
                   const std::set<std::string>& leaving, bool is_free,
                   const std::string& recorded = {});

// When the program is to be warned of a holder that has no successor. A grace time is shorter than
// most leads, so half of the time since it was `noticed` is left for a successor to come.
Instant time_to_warn(Instant noticed, Instant ends_at, Duration lead);

enum class DrainPace : std::uint8_t {
  unknown,       // as while it waits for a machine, or prepares a move
  stands_still,  // it has a machine, and no move
  copies,
};

// How long a drain has stood still since it last copied. One whose moves are refused mostly does.
class Standstill {
 public:
  void note(DrainPace pace, Instant now);
  bool shows_refusal(Duration notice) const { return length_ > notice / 4; }

 private:
  Instant since_ = never;  // the last look, if it stood still then
  Duration length_{};
};

// A drain also fails if its run ends meanwhile, and the files then move alone. So only the `live`
// runs count, which still have ranks on the machine.
bool are_ranks_stuck(const std::set<JobId>& live, std::optional<JobId> refused, bool stands_still);

struct EndOfHolder {
  Instant noticed;
  Instant ends_at;
  bool is_preempted = false;
  bool has_successor = false;  // that runs
  bool is_refused = false;     // the drain of its ranks
};
enum class Warned : std::uint8_t { not_yet, as_asked, with_sigterm };

// Under sbatch the job would get its own signal, and at a preemption SIGTERM. Here it gets them
// only if the node is likely to be lost. Returns `so_far` unless a further one is due.
Warned next_warning(const EndOfHolder& end, const std::optional<scheduler::Warning>& asked,
                    Warned so_far, Instant now);

}  // namespace ferry::cli
