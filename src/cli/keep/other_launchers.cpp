#include "cli/keep/other_launchers.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/installation.h"
#include "base/log.h"
#include "base/spawn.h"
#include "cli/rejoin/seats.h"
#include "cli/script/job_shape.h"
#include "cli/script/script_environment.h"
#include "scheduler/allocation.h"
#include "scheduler/submission.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

// Its arguments are the destination, the size, the mode, whether to replace, and a time or nothing.
// The source may be the first node's destination, and nodes may share one.
constexpr const char* receiver = R"sh(set -e; draft=$1.ferry-$SLURM_PROCID
[ "$4" = true ] || [ ! -e "$1" ] || { echo "sbcast: $1 exists" >&2; exit 1; }
cat >"$draft"; [ "$(wc -c <"$draft")" -eq "$2" ]; chmod "$3" "$draft"
[ -z "$5" ] || touch -d "@$5" "$draft"
mv -fT "$draft" "$1")sh";

Result<> become(const std::vector<std::string>& words) {
  execv(words.front().c_str(), pointers_to(words).data());
  return fail_errno("cannot run {}", words.front());
}

// A step of ferry's reaches each role's machine, and makes the file one of the role's.
Result<> broadcast_by_step(const scheduler::Broadcast& copy, const std::string& srun) {
  const Fd source = FERRY_TRY(open_file(copy.source, O_RDONLY));
  struct stat status{};
  if (fstat(source.get(), &status) != 0 || dup2(source.get(), STDIN_FILENO) < 0)
    return fail_errno("cannot read {}", copy.source);
  const std::size_t count = FERRY_TRY(scheduler::own_nodes(std::nullopt)).size();
  return become({own_executable(), "srun", "--in-place-of", srun, "--overlap",
                 fmt::format("--nodes={}", count), fmt::format("--ntasks={}", count),
                 "--ntasks-per-node=1", "/bin/sh", "-c", receiver, "sbcast", copy.destination,
                 std::to_string(status.st_size), fmt::format("{:o}", status.st_mode & ACCESSPERMS),
                 fmt::format("{}", copy.replaces),
                 copy.keeps_time ? std::to_string(status.st_mtime) : ""});
}

}  // namespace

bool is_mpis_daemon(const std::string& program) {
  const std::string name = std::filesystem::path(program).filename();
  return name == "orted" || name == "prted" || name.starts_with("hydra_");
}

bool are_all_nodes_in_first() {
  const auto roster = scheduler::await_roster(scheduler::own_allocation());
  return roster && std::ranges::all_of(scheduler::nodes_of_terms(), [&](const std::string& node) {
           return roster->first.contains(node);
         });
}

void leave_line_to_mpis_launcher(std::span<const std::string> words, const std::string& reason) {
  std::vector<std::string> line = {scheduler::variable("FERRY_IN_PLACE_OF")};
  if (line.front().empty() || !is_script_of_ferry_sbatch()) return;
  // A script with a node of its own would have the ranks there.
  if (learn_shape() == Shape::split &&
      !scheduler::nodes_of_terms().contains(scheduler::own_node_name()))
    return;
  say("the MPI's own launcher runs this line, so its ranks cannot move: {}", reason);
  line.insert(line.end(), words.begin(), words.end());
  say("{}", become(line).error().message);
}

Result<int> judge_slurms_step(const std::string& program) {
  const scheduler::StepShape step = scheduler::shape_of_new_step();
  const bool is_here = step.nodes == std::set{scheduler::own_node_name()};
  if (Result<ShapeNote> note = ShapeNote::open(); note && note->is_undecided() && !is_here)
    note->keep_whole("the script has started a step on its other nodes without ferry");
  if (scheduler::allocation_of_ferry_sbatch().empty()) return 0;
  const bool is_where_it_belongs = is_here && step.tasks == 1 && !is_mpis_daemon(program) &&
                                   scheduler::nodes_of_terms().contains(*step.nodes.begin());
  if (is_where_it_belongs || are_all_nodes_in_first()) return 0;
  return tl::unexpected(cancel_script(
      scheduler::own_allocation(),
      {fmt::format("Slurm's own srun is to run {}, but no longer reaches the script's other nodes",
                   program)}));
}

Result<> stand_in_for_sbcast(const std::vector<std::string>& words) {
  if (Result<ShapeNote> note = ShapeNote::open(); note && note->is_undecided())
    note->keep_whole("sbcast has put files on its nodes");
  if (scheduler::allocation_of_ferry_sbatch().empty()) return become(words);
  const auto copy = scheduler::parse_broadcast(std::span(words).subspan(1));
  if (!copy) {
    return tl::unexpected(cancel_script(
        scheduler::own_allocation(),
        {"Slurm's own sbcast does not reach the script's other nodes, and ferry's lacks " +
         copy.error().message}));
  }
  if (!*copy) return become(words);
  return broadcast_by_step(**copy, std::filesystem::path(words.front()).replace_filename("srun"));
}

}  // namespace ferry::cli
