#include "cli/launch_line/srun_stand_in.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/text.h"
#include "base/timeouts/job.h"
#include "cli/keep/other_launchers.h"
#include "cli/launch/allocation_notes.h"
#include "cli/launch/drained_nodes.h"
#include "cli/rejoin/seats.h"
#include "cli/script/job_shape.h"
#include "cli/script/script_environment.h"
#include "scheduler/allocation.h"
#include "scheduler/members.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

bool starts_daemons(const LaunchLine& line) {
  const std::vector<std::string>& command = line.job.parts.front().command;
  return !command.empty() && is_mpis_daemon(command.front());
}

bool is_one_task(const LaunchLine& line) {
  return line.job.parts.size() == 1 && line.job.parts.front().ranks == 1;
}

// The script's own $SLURM_NNODES and $SLURM_NTASKS still count the nodes that have left, and srun
// would wait for them for ever. A later option overrides an earlier one.
Syntax::Words options_for_remaining_nodes(const LaunchLine& line) {
  const auto all = scheduler::own_nodes(std::nullopt);
  avoid_drained_nodes_of_allocation();
  const std::size_t gone = gone_node_names().size();
  if (!all || gone == 0 || line.job.parts.size() != 1) return {};
  const PartOptions& part = line.job.parts.front();
  const std::size_t left = all->size() - gone;
  Syntax::Words options;
  const bool asks_for_more = part.node_count && part.node_count->least > left;
  if (const NodeNames avoided = read_places(scheduler::own_allocation()).avoided;
      !avoided.empty()) {
    if (line.job.excluded_hosts.empty())
      options.push_back(fmt::format("--exclude={}", fmt::join(avoided, ",")));
    if (!part.node_count && part.host_lists.empty())
      options.push_back(
          fmt::format("--nodes={}", std::min<std::size_t>(left, part.ranks.value_or(left))));
  }
  if (asks_for_more) options.push_back(fmt::format("--nodes={}", left));
  if (asks_for_more && part.ranks == part.node_count->least) {
    options.push_back(fmt::format("--ntasks={}", left));
  } else if (part.ranks) {
    options.emplace_back("--overcommit");
  }
  return options;
}

bool has_ranks_elsewhere(const protocol::JobSpec& spec) {
  return std::ranges::any_of(spec.first_nodes, [&](NodeId node) {
    return spec.nodes[node].name != scheduler::own_node_name();
  });
}

// Slurm's srun reaches only the script's own allocation, which under `ferry sbatch` all nodes but
// one are to leave.
bool is_on_borrowed_machine(const protocol::JobSpec& spec) {
  if (!scheduler::allocation_of_ferry_sbatch().empty() && has_ranks_elsewhere(spec)) return true;
  return std::ranges::any_of(spec.first_nodes,
                             [&](NodeId node) { return !spec.nodes[node].allocation.empty(); });
}

const std::string& name_in_script(const protocol::NodeSpec& node) {
  return node.allocation.empty() ? node.name : node.role;
}

// It would wait for those nodes for ever.
bool needs_borrowed_machines(const LaunchLine& line) {
  const auto roster = scheduler::read_roster(scheduler::own_allocation());
  const auto all = scheduler::own_nodes(std::nullopt);
  if (!roster || roster->members.empty() || !all) return false;
  const PartOptions& part = line.job.parts.front();
  const std::size_t left = all->size() - gone_node_names().size();
  const std::size_t asked = part.node_count ? part.node_count->least : part.ranks.value_or(left);
  return std::min(asked, left) > roster->first.size();
}

// For a step that ferry has no plan for. Slurm would wait for some such steps, and refuse others.
void cancel_unless_slurm_reaches(const LaunchLine& line, const std::string& reason) {
  const PartOptions& part = line.job.parts.front();
  const std::string own = scheduler::own_node_name();
  const bool is_here = is_one_task(line) && !starts_daemons(line) && part.host_file.empty() &&
                       part.skipped_nodes == 0 && line.job.excluded_hosts.empty() &&
                       (part.host_lists.empty() || part.host_lists == std::vector{own}) &&
                       scheduler::nodes_of_terms().contains(own);
  if (is_here || are_all_nodes_in_first()) return;
  cancel_script(
      scheduler::own_allocation(),
      {"this step needs Slurm's srun, which no longer reaches the script's other nodes: " +
       reason});
  _exit(exit_failure);
}

[[noreturn]] void become_slurms_srun(const LaunchLine& line) {
  const auto variables = scheduler::find_current_variables();
  for (const auto& [name, value] : variables.value_or(std::map<std::string, std::string>()))
    setenv(name.c_str(), value.c_str(), 1);
  Syntax::Words words = line.stand_in.words;
  if (const std::size_t command = line.job.parts.front().command.size(); command > 0) {
    const Syntax::Words more = options_for_remaining_nodes(line);
    auto program = words.end() - static_cast<std::ptrdiff_t>(command);
    if (program != words.begin() && program[-1] == "--") --program;
    words.insert(program, more.begin(), more.end());
  }
  words.insert(words.begin(), line.stand_in.srun);
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  execv(arguments[0], arguments.data());
  say("cannot run {}: {}", line.stand_in.srun, std::strerror(errno));
  _exit(exit_failure);
}

// ferry cannot run this step.
[[noreturn]] void hand_to_slurm(const LaunchLine& line, const std::string& reason) {
  const bool may_be_mpi_job = !is_one_task(line) && !starts_daemons(line);
  if (Result<ShapeNote> note = ShapeNote::open(); note && note->is_undecided()) {
    if (!is_one_task(line) || starts_daemons(line)) note->keep_whole("a step needs Slurm's srun");
  }
  if (!scheduler::allocation_of_ferry_sbatch().empty()) {
    cancel_unless_slurm_reaches(line, reason);
    remove_step_hook();
  } else if (may_be_mpi_job && needs_borrowed_machines(line)) {
    say("this step needs Slurm's srun, which cannot reach the script's borrowed nodes: {}", reason);
    _exit(exit_failure);
  }
  if (may_be_mpi_job) say("Slurm's srun runs this step, so it cannot move: {}", reason);
  become_slurms_srun(line);
}

// Slurm packs such steps side by side into the CPUs of each node.
bool leaves_room_for_its_like(const LaunchLine& line, const protocol::JobSpec& spec) {
  const auto cpus_per_task = line.job.parts.front().mapping.binding.units_per_rank;
  if (!line.stand_in.is_exact && !cpus_per_task) return false;
  std::uint64_t cpus = 0;
  for (const protocol::NodeSpec& node : spec.nodes) cpus += node.allocated_cpus;
  return std::uint64_t{2} * spec.rank_count() * cpus_per_task.value_or(1) <= cpus;
}

// Slurm's srun reaches the planned nodes. It takes the step if that is no MPI job, or is one of
// many.
void leave_small_step_to_slurm(const LaunchLine& line, const protocol::JobSpec& spec,
                               bool keeps_other_nodes) {
  const bool is_single = is_one_task(line) && spec.nodes.front().slots > 1 &&
                         !(keeps_other_nodes && has_ranks_elsewhere(spec));
  if (!is_single && !line.stand_in.has_no_mpi && !leaves_room_for_its_like(line, spec)) return;
  if (!is_one_task(line) && !line.stand_in.has_no_mpi) {
    say("Slurm's srun runs this step, so it cannot move: it asks for no more than half of the "
        "CPUs, as steps side by side do");
  }
  if (!scheduler::allocation_of_ferry_sbatch().empty()) remove_step_hook();
  become_slurms_srun(line);
}

void check_plan_of_stand_in(const LaunchLine& line, const Result<Plan>& plan) {
  if (!plan) hand_to_slurm(line, plan.error().message);
  if (starts_daemons(line)) hand_to_slurm(line, "the MPI's own launcher has started it");
}

// A terminal does not count, and nor does a pipe that has ended.
bool may_have_input() {
  struct stat input{};
  if (fstat(STDIN_FILENO, &input) != 0 || S_ISCHR(input.st_mode)) return false;
  if (S_ISREG(input.st_mode)) return input.st_size > lseek(STDIN_FILENO, 0, SEEK_CUR);
  pollfd pipe{STDIN_FILENO, POLLIN, 0};
  return poll(&pipe, 1, 0) != 1 || pipe.revents != POLLHUP;
}

// Each CPU of a node is a byte of a file, and its step has a lock on that. Where the file system
// has no locks, steps share nodes.
constexpr std::size_t cpus_max = 1024;

bool lock_bytes(const Fd& file, std::size_t start, std::size_t count, short type) {
  const struct flock range{
      .l_type = type, .l_start = static_cast<off_t>(start), .l_len = static_cast<off_t>(count)};
  return fcntl(file.get(), F_OFD_SETLK, &range) == 0 || (errno != EAGAIN && errno != EACCES);
}

std::size_t first_byte_of(const std::string& node) {
  return (std::hash<std::string>()(node) >> 43) * cpus_max;
}

struct Need {
  std::size_t nodes = 0;
  std::size_t cpus = 0;                        // on each; 0 for all
  std::map<std::string, std::size_t> offered;  // the CPUs of each node
};

bool claim_node(const Fd& file, const std::string& node, const Need& need) {
  const std::size_t start = first_byte_of(node);
  const std::size_t offered = std::min(need.offered.at(node), cpus_max);
  if (need.cpus == 0 || need.cpus >= offered) return lock_bytes(file, start, cpus_max, F_WRLCK);
  std::size_t claimed = 0;
  for (std::size_t cpu = 0; cpu < offered && claimed < need.cpus; ++cpu)
    claimed += lock_bytes(file, start + cpu, 1, F_WRLCK) ? 1 : 0;
  if (claimed < need.cpus) lock_bytes(file, start, cpus_max, F_UNLCK);
  return claimed == need.cpus;
}

std::vector<std::string> claim_nodes(StepTurn& turn, std::span<const std::string> candidates,
                                     const Need& need) {
  const Fd& file = turn.claims;
  constexpr std::size_t chooser = std::size_t{1} << 31;  // held by one step at a time
  for (std::vector<std::string> claimed;; claimed.clear()) {
    const bool may_choose = lock_bytes(file, chooser, 1, F_WRLCK);
    for (const std::string& node : candidates) {
      if (may_choose && claimed.size() < need.nodes && claim_node(file, node, need))
        claimed.push_back(node);
    }
    if (claimed.size() < need.nodes) {
      for (const std::string& node : claimed)
        lock_bytes(file, first_byte_of(node), cpus_max, F_UNLCK);
    }
    lock_bytes(file, chooser, 1, F_UNLCK);
    if (claimed.size() == need.nodes) return claimed;
    turn.outdates_plan = true;
    std::this_thread::sleep_for(timeouts::step_turn_poll_interval);
  }
}

// Slurm cannot spread steps side by side over the nodes of a split job, so their CPUs are counted
// here. Elsewhere it runs such steps itself.
std::size_t cpus_on_each_node(const LaunchLine& line, const protocol::JobSpec& spec) {
  const auto cpus_per_task = line.job.parts.front().mapping.binding.units_per_rank;
  if (scheduler::allocation_of_ferry_sbatch().empty() || line.stand_in.overlaps ||
      (!line.stand_in.is_exact && !cpus_per_task))
    return 0;
  const auto of_job = parse_number<std::uint32_t>(scheduler::variable("SLURM_CPUS_PER_TASK"));
  return spec.most_ranks_at_launch() * cpus_per_task.value_or(of_job.value_or(1));
}

}  // namespace

void begin_stand_in(LaunchLine& line, Syntax::Words& words) {
  if (words.size() < 2 || words.front() != "--in-place-of") return;
  line.stand_in.srun = words[1];
  words.erase(words.begin(), words.begin() + 2);
  line.stand_in.words = words;
  line.stand_in.is_exact =
      !(scheduler::variable("SLURM_EXACT") + scheduler::variable("SLURM_EXCLUSIVE")).empty();
}

void check_line_of_stand_in(const LaunchLine& line, const Result<>& read) {
  const bool is_no_launch = asks_only_for_text(line) || line.named.contains("--pty") ||
                            line.stand_in.is_for_other_job || !scheduler::in_allocation();
  if (is_no_launch) become_slurms_srun(line);
  if (!line.stand_in.refusal.empty()) hand_to_slurm(line, line.stand_in.refusal);
  if (!read) hand_to_slurm(line, read.error().message);
}

// The hook on Slurm's srun keeps the job whole if the step gets another node.
void leave_unfit_step_to_slurm(const LaunchLine& line, const Result<Plan>& plan) {
  check_plan_of_stand_in(line, plan);
  leave_small_step_to_slurm(line, plan->spec, true);
}

StepTurn take_turn_as_step(LaunchLine& line, const Result<Plan>& plan) {
  check_plan_of_stand_in(line, plan);
  const protocol::JobSpec& spec = plan->spec;
  Need need{.cpus = cpus_on_each_node(line, spec)};
  if (need.cpus == 0 && !is_on_borrowed_machine(spec)) leave_small_step_to_slurm(line, spec, false);
  line.stand_in.has_input_for_all =
      spec.rank_count() > 1 && !line.stand_in.has_input_for_rank_0 && may_have_input();
  if (line.stand_in.overlaps) return {};
  StepTurn turn{open_allocation_note(spec.agents.allocation, "steps").value_or(Fd())};
  std::vector<std::string> planned;
  for (const NodeId node : std::set(spec.first_nodes.begin(), spec.first_nodes.end()))
    planned.push_back(name_in_script(spec.nodes[node]));
  PartOptions& part = line.job.parts.front();
  std::vector<std::string> candidates = planned;
  if (line.job.parts.size() == 1 && part.host_lists.empty() && part.host_file.empty() &&
      part.skipped_nodes == 0) {
    for (const protocol::NodeSpec& node : spec.nodes) {
      if (std::ranges::count(planned, name_in_script(node)) == 0)
        candidates.push_back(name_in_script(node));
    }
  }
  need.nodes = planned.size();
  for (const protocol::NodeSpec& node : spec.nodes)
    need.offered[name_in_script(node)] = node.allocated_cpus;
  std::vector<std::string> claimed = claim_nodes(turn, candidates, need);
  if (need.cpus > 0 && claimed == planned && !is_on_borrowed_machine(spec)) {
    fcntl(turn.claims.get(), F_SETFD, 0);
    leave_small_step_to_slurm(line, spec, false);
  }
  if (claimed != planned) {
    part.host_lists = std::move(claimed);
    line.job.spares = 0;
    turn.outdates_plan = true;
  }
  return turn;
}

}  // namespace ferry::cli
