#include "cli/launch/script_notices.h"

#include "base/log.h"
#include "base/text.h"
#include "cli/launch/allocation_notes.h"
#include "scheduler/allocation.h"
#include "scheduler/needed_nodes.h"

namespace ferry::cli {

void warn_of_needed_nodes_once(const protocol::JobSpec& spec, bool is_stand_in) {
  if (is_stand_in || !scheduler::in_allocation() || spec.node_count() < 2) return;
  const std::string warning = spec.nodes.front().may_lack_no_kill ? "no-kill" : "script";
  if (read_allocation_note(spec.agents.allocation, "warned") == warning) return;
  scheduler::warn_of_needed_nodes(spec.nodes);
  std::ignore = write_allocation_note(spec.agents.allocation, "warned", warning);
}

void warn_of_outdated_variables() {
  const auto variables = scheduler::find_current_variables();
  if (!variables || variables->empty()) return;
  say("the allocation has only {} left, and Slurm's own srun and mpirun would wait for the rest; "
      "before them, run eval \"$(ferry slurm-env)\", or load the module ferry-mpirun",
      variables->at("SLURM_JOB_NODELIST"));
}

Result<> note_refused_drain(const std::string& member, std::optional<JobId> run) {
  return write_allocation_note(member, "refused", run ? std::to_string(*run) : "");
}

std::optional<JobId> find_refused_drain(const std::string& member) {
  return parse_number<JobId>(read_allocation_note(member, "refused"));
}

}  // namespace ferry::cli
