// The only way in which a job gives a machine up: with its role locked, and upon proof that nothing
// else runs there and that its files are elsewhere.
#pragma once

#include <list>
#include <set>

#include "cli/rejoin/role_locks.h"
#include "cli/watch/programs.h"
#include "protocol/view.h"

namespace ferry::cli {

class GiveUp {
 public:
  struct Verdict {
    std::vector<NodeId> free;            // these may go, once record_departure() has succeeded
    std::map<NodeId, std::string> kept;  // with the reason, unless the job's end is that
    std::shared_ptr<const void> turn;    // their roles are locked for as long as a copy exists
  };

  GiveUp(net::Loop& loop, const protocol::JobSpec& spec) : loop_(loop), spec_(spec) {}

  // A node's later agent, as after a reboot, does not know when ranks copied its files.
  void on_view(std::span<const protocol::NodeView> views);

  // The nodes must have no agent of this job any more. Under Slurm they are in one allocation.
  void examine(const std::vector<NodeId>& nodes, std::function<void(Verdict)> done);

 private:
  struct Examination {
    std::vector<NodeId> nodes;
    std::function<void(Verdict)> done;
    std::unique_ptr<net::Timer> timer;
    std::shared_ptr<const RoleLocks> locks;
    net::Pending program;
  };
  using Place = std::list<Examination>::iterator;

  void await_turn(Place examination);
  void end(Place examination, const Result<std::string>& output);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  std::list<Examination> examinations_;
  std::map<NodeId, Duration> copied_at_;  // see DiskCopy
  // The machines that this watch has seen with ranks since it has last found files there. Any other
  // may have been kept for a file, by this watch or an earlier one, and is not given up unseen.
  std::set<std::string> undoubted_;
};

// What examine() has another process do, since it blocks. It prints its findings. Each of
// `machines` is NAME,NANOSECONDS, with the time of the last copy that is known, and perhaps
// `doubt_mark`.
constexpr char doubt_mark = '?';
Result<> examine_machines(const std::string& job, const std::vector<std::string>& machines);

// Before a machine of a script leaves the job.
Result<> record_departure(const protocol::JobSpec& spec, NodeId node);
// Names the machine to which the run would deliver the role's files, unless the record names one.
// The run's end records that too.
void record_successor(protocol::JobSpec spec, const std::string& role_name,
                      std::optional<NodeId> leaving = {});

}  // namespace ferry::cli
