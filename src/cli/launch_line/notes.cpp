#include "cli/launch_line/notes.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/hostlist.h"
#include "cli/launch_line/handlers.h"
#include "cli/mpi/environment.h"

namespace ferry::cli {
namespace {

using Ignored = std::map<std::string, std::set<std::string>>;

void add_ignored_variables(const RunOptions& job, const protocol::JobSpec& spec, Ignored& ignored) {
  for (std::size_t part = 0; part < job.parts.size(); ++part) {
    std::map<std::string, std::string> last_assignments;
    for (const auto* exports : {&job.exports, &job.parts[part].exports}) {
      for (const std::string& entry : *exports) {
        last_assignments[entry.substr(0, entry.find('='))] = entry;
      }
    }
    for (const auto& [name, entry] : last_assignments) {
      if (mpi::is_overruled(entry, spec.parts[part], job.native)) {
        ignored[ferry_carries_messages].insert(name);
      }
    }
    for (const std::string& entry : spec.parts[part].environment) {
      if (job.dialect != Dialect::hydra || !entry.starts_with("I_MPI_PIN_")) continue;
      ignored["ferry binds ranks only by -bind-to"].insert(entry.substr(0, entry.find('=')));
    }
  }
}

bool input_is_a_file() {
  struct stat input{};
  return fstat(STDIN_FILENO, &input) == 0 && S_ISREG(input.st_mode) && input.st_size > 0;
}

void add_map(const protocol::JobSpec& spec, std::vector<std::string>& notes) {
  std::vector<std::vector<Rank>> ranks_on(spec.node_count());
  for (Rank rank = 0; rank < spec.rank_count(); ++rank) {
    ranks_on[spec.first_nodes[rank]].push_back(rank);
  }
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    const std::string ranks = compress_ranges(ranks_on[node]);
    notes.push_back(fmt::format("{} starts {}", spec.nodes[node].name,
                                ranks.empty() ? "as a spare" : "with ranks " + ranks));
  }
}

}  // namespace

std::vector<std::string> launch_notes(const LaunchLine& line, const Plan& plan) {
  std::vector<std::string> notes = plan.notes;
  notes.erase(std::unique(notes.begin(), notes.end()), notes.end());
  // Whoever wrote a line for Slurm's srun knows nothing of ferry, and can do nothing about these.
  Ignored ignored = line.stand_in.srun.empty() ? line.ignored : Ignored();
  add_ignored_variables(line.job, plan.spec, ignored);
  if (plan.launcher != Launcher::slurm && !line.job.step_options.empty()) {
    ignored["srun does not start this job"] = {line.job.step_options.begin(),
                                               line.job.step_options.end()};
  }
  for (const auto& [reason, options] : ignored) {
    notes.push_back(fmt::format("ignoring {}: {}", fmt::join(options, ", "), reason));
  }
  if (line.job.dialect == Dialect::srun && plan.spec.rank_count() > 1 &&
      !line.stand_in.has_input_for_rank_0 && !line.stand_in.has_input_for_all &&
      input_is_a_file()) {
    notes.emplace_back(
        "only rank 0 gets standard input; for all, write sh -c 'exec PROGRAM <FILE'");
  }
  if (line.shows_map) add_map(plan.spec, notes);
  return notes;
}

}  // namespace ferry::cli
