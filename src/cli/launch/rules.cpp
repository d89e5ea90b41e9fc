#include "cli/launch/rules.h"

#include "base/timeouts/commands.h"
#include "scheduler/cluster.h"
#include "scheduler/members.h"

namespace ferry::cli {
namespace {

using protocol::LauncherRules;
using protocol::Leftovers;
using protocol::LoneFailure;
using protocol::RankLasts;

LauncherRules rules_of_hydra(const RunOptions& options) {
  return {.rank_lasts = RankLasts::while_inherited_pipe_is_open,
          .before_mpi = options.is_intel ? LoneFailure::exit_or_signal : LoneFailure::exit,
          .passes_interrupt_on = true,
          .passes_quit_on = true,
          .dropped_writes_max = 0};
}

LauncherRules rules_of_srun(const RunOptions& options, const scheduler::StepSettings& site) {
  const LoneFailure lone_failure = options.kills_on_bad_exit.value_or(site.kills_on_bad_exit)
                                       ? LoneFailure::none
                                       : LoneFailure::exit_or_signal;
  return {
      .rank_lasts = site.kills_leftovers ? RankLasts::no_longer : RankLasts::while_output_is_open,
      .leftovers = site.kills_leftovers ? Leftovers::killed : Leftovers::live_on,
      .before_mpi = lone_failure,
      .after_mpi = lone_failure,
      .has_highest_status = true,
      .grace_at_time_limit = std::max(site.kill_wait, timeouts::slurm_kill_wait),
      .output_is_terminal = options.is_unbuffered,
      .falls_back_to_tmp = true};
}

scheduler::StepSettings settings_of_site(protocol::Launcher launcher) {
  if (launcher != protocol::Launcher::slurm) return {};
  return scheduler::ask_for_launch(scheduler::step_settings()).value_or(scheduler::StepSettings());
}

LauncherRules rules_of_launcher(const RunOptions& options, const scheduler::StepSettings& site) {
  if (options.dialect == Dialect::hydra) return rules_of_hydra(options);
  if (options.dialect == Dialect::srun) return rules_of_srun(options, site);
  return {.dropped_writes_max = 10, .output_is_terminal = true};
}

}  // namespace

LauncherRules rules_for(const RunOptions& options, protocol::Launcher launcher) {
  const scheduler::StepSettings site = settings_of_site(launcher);
  LauncherRules rules = rules_of_launcher(options, site);
  if (site.kills_leftovers)
    rules.leftovers = std::max(rules.leftovers, Leftovers::live_on_at_launcher);
  if (options.leftovers == "wait") rules.rank_lasts = RankLasts::while_any_process_runs;
  if (options.leftovers == "kill") {
    rules.rank_lasts = std::min(rules.rank_lasts, RankLasts::while_output_is_open);
    rules.leftovers = Leftovers::killed;
  }
  return rules;
}

}  // namespace ferry::cli
