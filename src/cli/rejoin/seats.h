// A script knows its nodes by the names that its allocation began with. A launch is planned with
// those roles, and then gets the machines that have them now.
#pragma once

#include "cli/launch/plan.h"
#include "cli/rejoin/role_files.h"
#include "cli/rejoin/role_locks.h"
#include "scheduler/members.h"

namespace ferry::cli {

// Under `ferry sbatch` it waits until every role has a machine, and its files are there.
Result<> seat_on_members(Plan& plan);

// Once the agents run. Each allocation counts its own steps, and the ranks get the script's count.
void give_ranks_one_step_id(protocol::JobSpec& spec);

// A launcher's hold on its roles. No machine of theirs is given up until the agents run.
class HeldSeats {
 public:
  // False if the plan is outdated. An error if a role's files are not on its machine.
  Result<bool> hold(const protocol::JobSpec& spec);
  void note_agents_run();
  // After the run has failed. Slurm ends a job that loses a node, unless it has --no-kill.
  void end_script_if_node_is_lost() const;

  // After a run that has begun beside others' stores, since those had nothing new.
  void end_script_if_files_were_missed() const;

 private:
  Result<bool> are_seats_right(const protocol::JobSpec& spec, const ScriptFiles& script);

  std::string first_;
  std::optional<RoleLocks> locks_;
  RoleLocks::Roles roles_;
  RoleLocks::Roles with_ranks_;
  RoleLocks::Roles beside_stores_;
};

// Says why, and returns only if Slurm's signal has not ended this process.
Error cancel_script(const std::string& first, Error loss, bool requeues = false);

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

// Of a split script: the machine on which any program finds that node's local files now.
// It is on record from then on as having some.
Result<std::string> use_machine_of_role(const std::string& name);

std::set<std::string> machines_of(const scheduler::Roster& roster);
// Those, and the machines that the script must not get.
std::set<std::string> machines_to_exclude(const std::string& first,
                                          const scheduler::Roster& roster);

}  // namespace ferry::cli
