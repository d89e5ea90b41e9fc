#include "agent/tree/suspension_watch.h"

#include <unistd.h>

#include "agent/run_program.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

std::uint32_t own_allocation() {
  const char* id = std::getenv("SLURM_JOB_ID");
  return parse_number<std::uint32_t>(id != nullptr ? id : "").value_or(0);
}

Duration suspension_poll_interval(const protocol::JobSpec& spec) {
  return protocol::tree::Timing(spec.node_timeout).brief_timeout /
         timeouts::suspension_polls_per_brief_timeout;
}

std::vector<std::string> suspensions_arguments() {
  return {"squeue",         "--all",
          "--noheader",     "--states=SUSPENDED",
          "--format=%A %j", fmt::format("--user={}", getuid())};
}

// A new root may lack a node's report. But the names of the allocations that `ferry watch` requests
// begin like that of the job's step.
bool lists_suspension(std::string_view output, const protocol::JobSpec& spec,
                      std::span<const protocol::NodeStatus> nodes) {
  return std::ranges::any_of(split(output, "\n"), [&](std::string_view line) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() < 2) return false;
    if (words[0] == spec.agents.allocation || words[1].starts_with(spec.agents.step_name))
      return true;
    return std::ranges::any_of(nodes, [&](const protocol::NodeStatus& node) {
      return parse_number<std::uint32_t>(words[0]) == node.report.allocation;
    });
  });
}

SuspensionWatch::SuspensionWatch(Context& context, Tree& tree)
    : context_(context), tree_(tree), timer_(context.loop) {
  restart();
}

void SuspensionWatch::restart() {
  if (context_.spec.agents.launcher != protocol::Launcher::slurm) return;
  timer_.every(suspension_poll_interval(context_.spec), [this] { poll(); });
}

void SuspensionWatch::poll() {
  const bool misses_ranks = tree_.is_root() && !tree_.sees_every_rank();
  has_told_ &= misses_ranks;
  if (!std::exchange(missed_ranks_, misses_ranks) || !misses_ranks || squeue_) return;
  const auto hear = [this](const Result<std::string>& output) {
    if (output && lists_suspension(*output, context_.spec, tree_.guess_overview().nodes)) {
      if (!std::exchange(has_told_, true))
        log_warning("tree: Slurm has suspended an allocation of the job; waiting for its ranks");
      tree_.excuse_silence();
    }
    squeue_.reset();
  };
  squeue_ = run_program(context_.loop, suspensions_arguments(), hear);
}

}  // namespace ferry::agent
