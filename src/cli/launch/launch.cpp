#include "cli/launch/launch.h"

#include "agent/contact.h"
#include "agent/daemon/cpu_survey.h"
#include "agent/daemon/offering.h"
#include "agent/home/launch_note.h"
#include "agent/hosting/leftovers.h"
#include "agent/kept_release.h"
#include "base/log.h"
#include "cli/launch/ended_steps.h"
#include "cli/launch/node_addresses.h"
#include "cli/launch/own_host.h"
#include "cli/launch/reminders.h"
#include "image/local/in_time.h"
#include "protocol/borrow/roles.h"
#include "scheduler/members.h"
#include "scheduler/steps.h"

namespace ferry::cli {

Launch::Launch(net::Loop& loop, Plan plan)
    : loop_(loop),
      common_cpu_(plan.common_cpu),
      spec_(std::move(plan.spec)),
      root_key_(plan.root_key),
      credentials_{spec_.id, plan.root_key.for_job(spec_.id)},
      agents_(loop, std::move(plan.agent_commands), spec_.nodes, plan.root_key) {
  spec_.rejoin_config.permit_digest = net::digest_of_permit(root_key_.permit_for(spec_.id));
}

Result<> Launch::start(const AmendSpec& amend) {
  Result<> started = start_agents_and_ranks(amend);
  if (started) {
    agents_.leave_steps();
    return {};
  }
  agents_.dismiss(spec_.id, [this] { on_step_done()({}); });
  (void)await_step();
  return started;
}

Result<> Launch::start_agents_and_ranks(const AmendSpec& amend) {
  const NodeAddresses addresses(loop_, spec_.nodes, spec_.agents, on_step_done());
  FERRY_TRY(await_step());
  mark_launchers_host(spec_.nodes);
  if (const auto node = node_at_own_address(spec_.nodes))
    agents_.skip_login(*node, agent_arguments({"0.0.0.0"}, spec_.nodes[*node].name, spec_.agents));
  const Reminders reminders(loop_, spec_.nodes, credentials_);
  agent::keep_own_release();  // before the agents, which may share $FERRY_HOME
  agents_.start(on_step_done());
  FERRY_TRY(await_step());
  log_info("launch: the agents run");
  amend(spec_);
  if (common_cpu_) FERRY_TRY(limit_to_common_cpu());
  const protocol::NodeRange machines{0, spec_.node_count()};
  if (spec_.rejoin_config.borrows) protocol::borrow::add_vacant_places(spec_);
  agent::Offering offering(loop_, spec_, root_key_, machines, on_step_done());
  FERRY_TRY(await_step());
  log_info("launch: every node has accepted the job");
  FERRY_TRY(agent::write_contact({spec_.name, credentials_, spec_.nodes}));
  duty_ = note_launchers_host(spec_);
  if (agent::home::needs_launch_note(spec_)) {
    const Result<> noted =
        image::local::in_time([spec = spec_] { return agent::home::write_launch_note(spec); });
    if (!noted) log_warning("files: `ferry recover` may need --host: {}", noted.error().message);
  }
  offering.start();
  return {};
}

Result<> Launch::limit_to_common_cpu() {
  const auto limit = [this](const image::CpuFeatures& features) {
    for (protocol::Part& part : spec_.parts) image::limit_cpu_features(part.environment, features);
    log_info("launch: every node has told its CPU");
  };
  const agent::CpuSurvey survey(
      loop_, spec_.nodes, spec_.id, root_key_,
      [&](const Result<image::CpuFeatures>& shared) { on_step_done()(shared.map(limit)); });
  return await_step();
}

void Launch::cancel(Error why) {
  on_step_done()(tl::unexpected(std::move(why)));
}

void Launch::start_watch() {
  const protocol::RejoinConfig& rejoin = spec_.rejoin_config;
  if (spec_.agents.launcher != Launcher::slurm && !rejoin.automatic && !rejoin.borrows) return;
  std::vector<std::string> arguments = watch_arguments(spec_.id);
  arguments.emplace_back("--of-launcher");
  const Result<> started = agents_.accompany(std::move(arguments));
  if (!started) say("cannot start `ferry watch`: {}", started.error().message);
}

void Launch::await_agents() {
  agents_.await_exit([this] { on_step_done()({}); });
  (void)await_step();
  const auto must_stay = [this] { return agent::is_step_kept(spec_.id); };
  if (spec_.agents.launcher == Launcher::slurm &&
      (scheduler::await_steps(spec_, must_stay).value_or(false) || must_stay()))
    note_ended_step(spec_.agents.allocation, spec_.agents.step_name);
  if (spec_.agents.launcher == Launcher::slurm && spec_.rejoin_config.borrows && !must_stay())
    std::ignore = scheduler::end_lingering_steps(spec_.agents.step_name);
}

std::function<void(Result<>)> Launch::on_step_done() {
  return [this](Result<> outcome) {
    step_outcome_ = std::move(outcome);
    loop_.stop();
  };
}

Result<> Launch::await_step() {
  while (!step_outcome_) loop_.run();
  return *std::exchange(step_outcome_, std::nullopt);
}

}  // namespace ferry::cli
