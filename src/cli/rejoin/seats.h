// A script knows its nodes by the names that its allocation began with. A launch is planned with
// those roles, and then gets the machines that have them now.
#pragma once

#include "base/fd.h"
#include "cli/launch/plan.h"
#include "scheduler/members.h"

namespace ferry::cli {

// Under `ferry sbatch` it waits until every role has a machine, and until no files are being
// carried from one. Nothing is carried from a node with ranks until this process ends.
Result<> seat_on_members(Plan& plan);
void release_roles_without_ranks(const protocol::JobSpec& spec);  // once the agents run

// Says why, and returns only if Slurm's signal has not ended this process.
Error cancel_script(const std::string& first, Error loss);

// A grace time begins with SIGTERM to a member's steps, which ends an agent that has not yet got as
// far as to ignore it. And another run may give a member back that this launch has chosen. Each can
// happen once to a member, and the launch then begins again.
class TakenSeats {
 public:
  // After a launch has failed: a node of it to which one of those has happened since the last call.
  std::optional<std::string> find_new(const protocol::JobSpec& spec);

 private:
  std::set<std::pair<std::string, bool>> known_;  // an allocation, and whether it had ended
};

// For a step of Slurm's own srun: no files are carried off the first allocation until it ends.
void keep_unsplit_roles_across_exec();

// Spares the launches of all other scripts a question to the scheduler.
void note_that_script_borrows(const std::string& allocation);

std::set<std::string> machines_of(const scheduler::Roster& roster);

// Launches share a role, and whoever carries its files has it alone. Closing the file lets go.
class RoleLocks {
 public:
  explicit RoleLocks(const std::string& allocation);
  static void remove(const std::string& allocation);

  void share(const std::string& role) const;  // waits
  // Even a try that fails keeps new launches out, or overlapping ones would never let go.
  bool try_to_take(const std::string& role) const;
  void release(const std::string& role) const;
  void keep_across_exec() const;
  bool is_free(const std::string& role) const;

 private:
  Fd file_;
};

// Set for the launch that carries a role's files, whose parent has the role.
constexpr const char* carrier_variable = "FERRY_CARRIER";

}  // namespace ferry::cli
