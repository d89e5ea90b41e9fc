// Keeps a machine for each role of a script that `ferry sbatch` has submitted. While a job runs,
// its own `ferry watch` moves the ranks. Between jobs, this has the local files carried.
#pragma once

#include "cli/keep/roles_plan.h"
#include "cli/rejoin/role_files.h"
#include "cli/rejoin/seats.h"
#include "scheduler/cluster.h"
#include "scheduler/submission.h"

namespace ferry::cli {

class Tender {
 public:
  // For this process's allocation, as its variables describe it.
  static Result<Tender> make(std::optional<scheduler::Warning> warning);

  void forget_earlier_starts() const;

  void note_sweeper() { has_sweeper_ = true; }  // that the script has started

  Result<> check_requests() const;  // an error if Slurm would start none

  // Gives each node an allocation of its own, and returns once all of them run. After an error the
  // job has not shrunk.
  Result<> split();

  // Returns when the script's allocation has ended.
  void tend();

 private:
  struct Role {
    std::uint32_t cpus = 0;
    std::string holder;  // the allocation that the next two are about
    Instant noticed_end = never;
    Standstill standstill;
    Warned warned = Warned::not_yet;
    pid_t carrier = 0;
    Instant next_carry;
    Instant next_request;
    Duration request_delay{};           // 0 unless the last request has failed
    std::vector<std::string> excluded;  // by the last request
  };

  Tender() = default;
  Result<> give_up_nodes();
  void await_nodes();
  std::set<std::string> find_leaving(const scheduler::Roster& roster);
  void serve(const scheduler::Roster& roster);
  void follow_holder(const std::string& name, Role& role, const RolePlan& plan,
                     const protocol::borrow::RoleFiles& files);
  void request(const std::string& name, Role& role, const scheduler::Roster& roster,
               std::optional<std::string> machine = {});
  void carry(const std::string& name, Role& role);
  static void reap_carrier(Role& role);
  void need_sweeper();
  void warn(Role& role, const scheduler::Member& holder, bool has_successor);
  std::vector<std::string> excluded_machines(const scheduler::Roster& roster) const;

  std::string first_;
  protocol::RejoinConfig terms_;
  std::optional<scheduler::Warning> warning_;
  std::map<std::string, Role> roles_;
  std::optional<RoleLocks> locks_;
  scheduler::ByNode<scheduler::NodeState> states_;  // of the machines in asked_about_
  std::set<std::string> asked_about_;
  Instant next_states_;
  bool has_sweeper_ = false;
  bool has_begun_ = false;  // the script runs
};

// `ferry keep --tend`. Standard input is the lock of the job's shape, which this decides.
Result<int> tend_script();

// Waits until no job has ranks in the role, and then moves the local files of that allocation to
// the role's next machine.
Result<int> carry_files(const std::string& role, const std::string& holder);

}  // namespace ferry::cli
