#include "agent/tree/suspension_watch.h"

#include <unistd.h>

#include "agent/run_program.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

SuspensionWatch::SuspensionWatch(Context& context, Tree& tree)
    : context_(context), tree_(tree), timer_(context.loop) {
  if (context.spec.agents.launcher != protocol::Launcher::slurm) return;
  timer_.every(context.spec.node_timeout / timeouts::suspension_polls_per_node_timeout,
               [this] { poll(); });
}

void SuspensionWatch::poll() {
  const bool misses_ranks = tree_.is_root() && !tree_.sees_every_rank();
  has_told_ &= misses_ranks;
  if (!std::exchange(missed_ranks_, misses_ranks) || !misses_ranks || squeue_) return;
  const auto hear = [this](const Result<std::string>& output) {
    const auto is_ours = [this](std::string_view line) { return is_of_this_job(line); };
    if (output && std::ranges::any_of(split(*output, "\n"), is_ours)) {
      if (!std::exchange(has_told_, true))
        log_warning("tree: Slurm has suspended an allocation of the job; waiting for its ranks");
      tree_.excuse_silence();
    }
    squeue_.reset();
  };
  squeue_ = run_program(context_.loop,
                        {"squeue", "--all", "--noheader", "--states=SUSPENDED", "--format=%A %j",
                         fmt::format("--user={}", getuid())},
                        hear);
}

// The names of the allocations that `ferry watch` requests begin like that of the job's step.
bool SuspensionWatch::is_of_this_job(std::string_view line) const {
  const std::vector<std::string_view> words = split(line, " ");
  const protocol::AgentOptions& agents = context_.spec.agents;
  return words.size() >= 2 &&
         (words[0] == agents.allocation || words[1].starts_with(agents.step_name));
}

}  // namespace ferry::agent
