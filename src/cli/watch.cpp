// ferry watch: drains the nodes that Slurm wants back, and brings back the nodes that have left. It
// is a separate process, so that it outlives the launcher.
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "agent/home/launch_note.h"
#include "base/refusal.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "cli/job_signals.h"
#include "cli/logging/logging.h"
#include "cli/subcommands.h"
#include "cli/watch/borrowing.h"
#include "cli/watch/kept_stop.h"
#include "cli/watch/scheduler_watch.h"
#include "cli/watch/suspension_relay.h"
#include "cli/watch/watch_claim.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

// A job whose agents are slow to hand out its key has not ended.
Result<Contact> await_job(const std::string& name) {
  const Instant limit = Clock::now() + timeouts::watch_unreachable;
  for (;; std::this_thread::sleep_for(timeouts::watch_poll_interval)) {
    Result<Contact> contact = find_job(name);
    const bool has_file = std::ranges::any_of(agent::read_contacts(), [&](const Contact& job) {
      return name == agent::format_job_id(job.credentials.job);
    });
    if (contact || failed_as(contact, ErrorKind::job_not_running) || !has_file ||
        Clock::now() > limit)
      return contact;
  }
}

// Agents are silent for as long as the program's file server keeps them from starting the ranks.
Result<protocol::JobSpec> await_spec(const Contact& contact) {
  const Instant limit = Clock::now() + timeouts::watch_unreachable;
  for (;; std::this_thread::sleep_for(timeouts::watch_poll_interval)) {
    Result<protocol::JobSpec> spec = fetch_spec(contact);
    if (spec || failed_as(spec, ErrorKind::job_not_running) || has_no_contact_file(contact) ||
        Clock::now() > limit)
      return spec;
  }
}

// A scheduler may suspend a job for hours.
bool is_listed_by_scheduler(const protocol::JobSpec& spec) {
  if (spec.agents.launcher != protocol::Launcher::slurm) return false;
  const auto steps = scheduler::ask(scheduler::steps_of(spec.agents.allocation));
  return steps && (steps->is_in_doubt || steps->has(spec.agents.step_name));
}

void use_machines(const std::vector<protocol::NodeSpec>& machines, Contact& contact,
                  protocol::JobSpec& spec) {
  protocol::ledger::take_later_machines(machines, spec.nodes);
  protocol::ledger::take_later_machines(spec.nodes, contact.nodes);
  agent::update_contact(contact);
  agent::home::update_launch_note(spec.id, spec.nodes);
}

void follow_replacements(std::uint64_t count, Contact& contact, protocol::JobSpec& spec) {
  if (count <= spec.count_replacements()) return;
  if (const Result<protocol::JobSpec> current = fetch_spec(contact))
    use_machines(current->nodes, contact, spec);
}

// The launcher that has started this watch reads its messages from a pipe.
bool has_reader_of_messages() {
  pollfd end{.fd = STDERR_FILENO};
  return poll(&end, 1, 0) == 0;
}

std::unique_ptr<Lender> make_lender(net::Loop& loop, const protocol::JobSpec& spec,
                                    std::optional<SchedulerWatch>& scheduler_watch) {
  if (!spec.rejoin_config.borrow_command.empty()) return make_command_lender(loop, spec);
  return make_slurm_lender(loop, spec, [&scheduler_watch](NodeId node) {
    if (scheduler_watch) scheduler_watch->give_back(node);
  });
}

struct WatchArguments {
  std::string job;
  bool stands_by = false;
  bool is_of_launcher = false;
  std::string stops_for;
  std::vector<std::string> examined;
};

Result<int> watch(const WatchArguments& options) {
  Result<Contact> contact = await_job(options.job);
  Result<protocol::JobSpec> spec = contact.and_then(await_spec);
  if (!spec) return 0;  // the job has already ended
  const LogOptions log_options = FERRY_TRY(read_log_options(spec->agents.log_directory));
  Logging logging;
  FERRY_TRY(logging.start(log_options, "watch"));
  net::Loop loop;
  Returns returns(loop, *spec, contact->credentials);
  std::optional<SchedulerWatch> scheduler_watch;
  // Under Slurm the launcher's watch speaks to the user, so it never gives way to a later one.
  const bool is_slurm = spec->agents.launcher == protocol::Launcher::slurm;
  const bool takes_over = is_slurm && !options.stands_by;
  const Duration probation =
      options.stands_by && spec->rejoin_config.borrows ? timeouts::watch_probation : Duration();
  WatchClaim claim(loop, *contact, takes_over, probation, [&] { loop.stop(); });
  const auto follow_claim = [&] {
    if (!is_slurm || !(takes_over || claim.is_granted())) return scheduler_watch.reset();
    if (!scheduler_watch) scheduler_watch.emplace(loop, *spec, contact->credentials, returns);
  };
  follow_claim();
  std::optional<Borrowing> borrowing;
  if (spec->rejoin_config.borrows) {
    borrowing.emplace(loop, *spec, *contact, make_lender(loop, *spec, scheduler_watch),
                      [&](const auto& machines) { use_machines(machines, *contact, *spec); });
  }
  const auto on_view = [&](std::span<const protocol::NodeView> nodes) {
    returns.update(nodes);
    follow_claim();
    if (borrowing && (takes_over || claim.is_granted())) borrowing->on_view(nodes);
    if (scheduler_watch) return scheduler_watch->on_view(nodes);
    if (!claim.is_granted()) return;
    for (const NodeId node : returns.due()) returns.restart(node);
  };
  // The launcher needs the job's allocations while it brings files home, and then sends SIGTERM.
  const auto has_launcher = [&] {
    return is_slurm && options.is_of_launcher && has_reader_of_messages();
  };
  const auto cancel_requests = [&] {
    if (scheduler_watch && !has_launcher()) scheduler_watch->cancel_requests(false);
  };
  net::Timer launchers_end(loop);
  const auto end_after_launcher = [&] {
    if (!has_launcher()) return loop.stop();
    if (scheduler_watch) scheduler_watch->stop_reacting();
    launchers_end.every(timeouts::rejoin_poll_interval, [&] {
      if (!has_launcher()) loop.stop();
    });
  };
  const ViewPoll poll(
      loop, *contact, borrowing ? timeouts::borrow_view_interval : timeouts::watch_poll_interval,
      {on_view, cancel_requests, end_after_launcher, [&] { return is_listed_by_scheduler(*spec); },
       [&](std::uint64_t replacements) { follow_replacements(replacements, *contact, *spec); }});
  SuspensionRelay suspension_relay(loop, *spec, *contact);
  bool signalled = false;
  const net::Signals signals(loop, {SIGINT, SIGTERM}, [&](int) {
    signalled = true;
    loop.stop();
  });
  loop.run();
  if (scheduler_watch) scheduler_watch->cancel_requests(signalled);
  if (borrowing) borrowing->finish();
  return 0;
}

Result<int> choose_task(const WatchArguments& options) {
  ignore_signals_meant_for_job();
  if (!options.stops_for.empty()) {
    const auto launcher = parse_number<Incarnation>(options.stops_for);
    if (!launcher)
      return give_up(exit_bad_usage, {"--stop-for is for launchers; use `ferry stop`"});
    FERRY_TRY(keep_stop(*launcher));
    return 0;
  }
  if (!options.examined.empty())
    return examine_machines(options.job, options.examined).map([] { return 0; });
  return watch(options);
}

}  // namespace

Action declare_watch(Syntax& syntax) {
  const auto options = std::make_shared<WatchArguments>();
  syntax.job_option(options->job);
  // Lets the launcher bring files home first; no gain in speed. Off, since nobody else ends a
  // watch. `ferry run` turns it on. See journal/bugs/watch-cancels-during-return.md.
  syntax.flag("--of-launcher", options->is_of_launcher,
              "For launchers: end no allocation while standard error has a reader");
  // Keeps a job under Slurm to one watch; no gain in speed. Off, since the launcher's watch is the
  // one to keep. `ferry attach` turns it on. See journal/roll.md.
  syntax.flag("--stand-by", options->stands_by, "Exit if the job still has another watch");
  syntax.option("--stop-for", "LAUNCHER", options->stops_for,
                "For launchers: only stop the job, as soon as its ranks can be reached");
  syntax.option("--examine", "NODE,TIME", options->examined,
                "For `ferry watch`: only print whether the node may be given up");
  return [options] { return choose_task(*options); };
}

}  // namespace ferry::cli
