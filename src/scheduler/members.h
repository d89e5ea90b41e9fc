// The allocations of one node each that serve a first allocation's script until that ends. Each has
// a role, which is the name under which the script knows its node. The scheduler's queue is their
// only record, so nothing is forgotten when a process is killed.
//
// All but roster_of() block.
#pragma once

#include "scheduler/queue.h"

namespace ferry::scheduler {

struct Member {
  std::string allocation;
  std::string role;
  std::string node;    // empty while it waits
  std::string reason;  // for which it waits, if the scheduler has given one
  Instant began = never;
  Instant ends_at = never;
  bool is_preempted = false;
  bool is_stopped = false;  // by a signal
};

struct Roster {
  bool has_first = false;       // the first allocation has not ended
  bool is_ending = false;       // though its processes may still run
  bool is_paused = false;       // it is suspended, or stopped by a signal
  std::set<std::string> first;  // its nodes
  Instant first_ends_at = never;
  std::vector<Member> members;       // in the order of their starts
  std::vector<std::string> doubles;  // allocations on a node that the script had already

  std::vector<std::string> all_but(std::string_view allocation) const;
  std::vector<std::string> waiting() const;
  // The oldest that runs. It has the role's local files, and is ended only once those have left.
  const Member* holder_of(std::string_view role) const;
  const Member* find(std::string_view allocation) const;
  // Whether the scheduler will soon end it, though the first allocation goes on.
  bool is_running_out(const Member& member, Instant now) const;
};

Question<Roster> roster_of(const std::string& first);
Result<Roster> read_roster(const std::string& first);
Result<Roster> await_roster(const std::string& first);  // patiently
Roster parse_roster(std::string_view squeue, const std::string& first);

std::string name_of_member(const std::string& first, const std::string& role);

// How an agent is started in that allocation, or with an empty one in the first.
protocol::AgentOptions agents_in(const std::string& allocation, const protocol::JobSpec& spec);
bool is_agent_of_member();
constexpr const char* task_option = "--task";  // of `ferry keep`

// The request's name, command and time are chosen here. Gives the allocation's id. `peers` is about
// how many members there will be.
Result<std::string> request_member(const std::string& first, const Roster& roster,
                                   const std::string& role, Request request, std::size_t peers);

// An error if the scheduler would never start such a member.
Result<> test_request_for_member(const std::string& first, const Roster& roster, Request request);

// Whether a job that waits for this reason would wait beside free nodes too.
bool is_held_by_limit(std::string_view reason);

// An error if Slurm lists a job of the user's, other than the script's, that has had the machine
// since that Unix time.
Result<> check_sole_use(const std::string& first, const std::string& machine, Duration since);

// When that allocation, the first or a member, began. An error if it may have shared the machine
// with such a job.
Result<Duration> start_of_sole_stay(const std::string& first, const std::string& allocation,
                                    const std::string& machine);

// Whether other jobs wait, which would get these nodes if the script gave them up.
Result<bool> do_others_wait_for(const std::string& first, const std::set<std::string>& nodes);

Result<> exclude_from(const Member& waiting, std::span<const std::string> nodes);
Result<> end_allocations(const std::vector<std::string>& allocations);
// Stops the members' steps while the first allocation is paused, and lets them go on afterwards.
Result<> pause_with_first(const Roster& roster);
Result<> end_members_of(const std::string& first);  // patiently

// After a job. An agent that has joined it just as it ended waits for the node timeout, and its
// step would keep its member from being given back for that long.
Result<> end_lingering_steps(const std::string& step_name);

// The id of the script's own allocation if `ferry sbatch` has submitted it, and it is split.
// Otherwise it is empty.
std::string allocation_of_ferry_sbatch();
constexpr const char* sbatch_variable = "FERRY_SBATCH";

// A launch of a split script cannot do without the scheduler's answers. Any other has fallbacks,
// and must not be held up.
template <class T>
Result<T> ask_for_launch(const Question<T>& question) {
  return allocation_of_ferry_sbatch().empty() ? ask(question) : ask_patiently(question);
}

// What Slurm said then of the allocation whose terms the members get.
constexpr const char* terms_variable = "FERRY_SBATCH_TERMS";

}  // namespace ferry::scheduler
