// ferry run: starts a job and stays with it to its end.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "agent/home/left_seals.h"
#include "agent/output/saved_output.h"
#include "agent/tree/time_limit.h"
#include "base/loss.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "base/warning_signals.h"
#include "cli/console/standard_input.h"
#include "cli/directory_options.h"
#include "cli/foreground.h"
#include "cli/home/catching_up.h"
#include "cli/home/gone_machines.h"
#include "cli/launch/container.h"
#include "cli/launch/fuse_notice.h"
#include "cli/launch/launch.h"
#include "cli/launch/left_files.h"
#include "cli/launch/own_host.h"
#include "cli/launch/programs.h"
#include "cli/launch/script_notices.h"
#include "cli/launch/shell_words.h"
#include "cli/launch_line/dialects.h"
#include "cli/launch_line/notes.h"
#include "cli/launch_line/srun_stand_in.h"
#include "cli/launch_line/step_files.h"
#include "cli/logging/logging.h"
#include "cli/moves/options.h"
#include "cli/mpi/environment.h"
#include "cli/reach.h"
#include "cli/rejoin/seats.h"
#include "cli/script/job_shape.h"
#include "cli/script/launcher_guard.h"
#include "cli/script/script_environment.h"
#include "cli/seconds.h"
#include "cli/status/parting.h"
#include "cli/subcommands.h"
#include "image/local/in_time.h"
#include "net/interfaces.h"
#include "scheduler/allocation.h"
#include "scheduler/members.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

constexpr off_t detached_input_bytes_max = mebibyte;

struct RunArguments : LaunchLine {
  bool detach = false;
  std::string input = "0";
  std::string link = "auto";
  std::optional<double> timeout_seconds;
  std::optional<double> keep_seconds;
  bool hand_back = false;
  std::string rejoin;
  std::string rejoin_options;
  std::optional<double> replace_seconds;
  bool no_spread = false;
  std::string borrow_command;
  std::string release_command;
  protocol::AutoDrainConfig auto_drain_config;
  std::optional<double> health_seconds;
  std::optional<double> notice_seconds;
  std::optional<std::string> late_signal;
  std::optional<Setting> drain_method;
  std::string event_log;
  std::vector<std::string> accept;
  DeclaredDirectories directories;
  bool independent_ranks = false;
  std::string interfaces;
};

void declare_nodes(Syntax& syntax, RunOptions& job) {
  syntax.option("--local", "K", job.stand_ins, "Run on K stand-in nodes on this machine");
  syntax.choice("--launcher", {"ssh", "slurm", "none"}, job.launcher,
                "How agents start; with none, 'ferry agent' already runs on each node");
  syntax.option("--ssh", "COMMAND", job.ssh, "The ssh to use, with options (default $FERRY_SSH)");
  syntax.option("--agent-prefix", "COMMAND", job.agent_prefix,
                "Start each agent, and so its ranks, under this command, such as a container's");
  syntax.option("--key", "FILE", job.key_file,
                "The key of agents that already run (default $FERRY_HOME/key)");
  // Gives drains an empty node, so that no node gets crowded; that gain was not measured. None by
  // default, since a spare is paid for and idle. Ask for one if nodes may be drained: a job cannot
  // grow. See journal/launch.md.
  syntax.option("--spares", "M", job.spares,
                "The last M nodes start empty (default $FERRY_SPARES)");
  syntax.option("--slots", "N", job.slots,
                "Slots of each node that states none (default no limit)");
  // Lets a drain under Slurm exit 0; no gain in speed. Off, since without --no-kill a node's
  // shutdown ends the job. Turn it on if sbatch or salloc had that option and sacct cannot show it.
  // See journal/slurm-needed-nodes.md.
  syntax.flag("--assume-no-kill", job.assume_no_kill,
              "The scheduler lets the job lose a node, as with Slurm's --no-kill");
  syntax.option("--node-timeout", "SECONDS", job.node_timeout_seconds,
                "How long a node with ranks may be silent before the job stops (default 900)");
}

void declare_ranks(Syntax& syntax, RunOptions& job) {
  // Says whether what a rank leaves behind is work or a daemon; no gain in speed. Unset, since the
  // two look alike. Give it if a job ends with 125 for one. See journal/launchers-rules.md.
  syntax.choice("--leftovers", {"wait", "kill"}, job.leftovers,
                "What to do with processes that a rank leaves in the background");
  // Lets ranks move between CPUs with other features. Off, since it hides the newer ones, at a cost
  // that was not measured, and patches code as it loads (libLLVM: 0.15 s for 0.04 s). Turn it on if
  // the nodes' CPUs differ. See journal/common-cpu.md.
  syntax.flag("--common-cpu", job.common_cpu,
              "Use only the CPU features that all nodes share, so ranks can move to any");
  // Gives the library's own transports: 8 bytes took 0.55 us for 0.80 within a node, on a busy
  // machine and older code. Off, since no rank can then move. Turn it on to compare, or to tell
  // ferry's faults from the program's. See journal/where-the-layer-sits.md.
  syntax.flag("--native", job.native, "Use MPI's own transports, with no migration");
}

void declare_auto_drain_config(Syntax& syntax, RunArguments& options) {
  syntax.follow_setting("drain", "--method", options.drain_method);
  // With a busy loop on one of 16 nodes, steps were back within 5% after 20 to 21 s. Off, since a
  // drain uses up a spare and stalls the job, and early rules drained nodes for no gain. Turn it on
  // for a long job with spares on shared nodes. See journal/slow-nodes.md.
  syntax.flag("--auto-drain", options.auto_drain_config.auto_drain,
              "Drain a node that holds the job back, onto a spare that is clearly faster");
  // Drains a failing node unattended; that gain was not measured. Off, since only the site knows
  // the signs, and a wrong command drains every node. Give one where disks or reclaims give
  // warning. See journal/site-files.md.
  syntax.option("--health-command", "COMMAND", options.auto_drain_config.health_command,
                "Run this shell command on each node, and drain one where it fails");
  syntax.option("--health-period", "SECONDS", options.health_seconds,
                "The pause between two runs of the health command (default 2)");
  syntax.option("--notice", "SECONDS", options.notice_seconds,
                "The time that a node has after SIGTERM or a failed health command (default 30)");
  // Saves the work of a job that will lose a node; no gain in speed. Off, since a signal ends a
  // program that does not expect it. Name the one for a restart file. See journal/dying-nodes.md.
  syntax.option("--late-signal", "SIGNAL", options.late_signal,
                "Send all ranks this signal, such as USR1, if a drain will miss its deadline");
  // Lets refused moves go on, also those that nobody ordered; no gain in speed. Off, since the loss
  // can change the result. Name one if the program is known not to depend on it. See
  // journal/new-refusals.md.
  syntax.option("--accept", "LOSS,...", options.accept,
                "Let every move of the job cause this loss; a refusal gives the name");
  // Lets a drain spread a node's ranks, and one rank move alone. Off, since ranks that share a file
  // on their node would then see different copies. Turn it on if they share nothing there. See
  // journal/groups.md.
  syntax.flag("--independent-ranks", options.independent_ranks,
              "The ranks share nothing on a node: each seems alone, and may move alone");
  declare_directory_options(syntax, options.directories);
  // Keeps the events beyond the job's end and the 2,000 that agents remember; no gain in speed.
  // Off, since it needs a file. Give one for a long job. See journal/history.md.
  syntax.option("--event-log", "FILE", options.event_log,
                "Append each move, drain and suspicion to this file, as a line of JSON");
  syntax.option("--log-dir", "DIR", options.job.log_directory,
                "Where each agent that this starts writes NODE.log (default $FERRY_HOME/logs)");
}

Result<protocol::AutoDrainConfig> plan_auto_drain_config(const RunArguments& options) {
  protocol::AutoDrainConfig auto_drain_config = options.auto_drain_config;
  if (options.job.native &&
      (auto_drain_config.auto_drain || !auto_drain_config.health_command.empty())) {
    return fail("ranks cannot move with --native; drop it, or --auto-drain and --health-command");
  }
  if (options.detach && !options.event_log.empty()) {
    return fail("--event-log is kept by the launcher; with --detach, give it to `ferry attach`");
  }
  if (options.health_seconds) {
    auto_drain_config.health_period =
        FERRY_TRY(checked_seconds("--health-period", *options.health_seconds));
  }
  if (options.notice_seconds)
    auto_drain_config.notice = FERRY_TRY(checked_seconds("--notice", *options.notice_seconds));
  if (options.late_signal) {
    auto_drain_config.late_signal =
        FERRY_TRY(parse_warning_signal("--late-signal", *options.late_signal));
  }
  if (const std::optional<Setting>& setting = options.drain_method) {
    const Result<move::Method> method = parse_method(setting->value.value_or(""));
    if (!method) return fail("{}: {}", setting->place(), method.error().message);
    auto_drain_config.method = *method;
  }
  return auto_drain_config;
}

void declare_rejoin_config(Syntax& syntax, RunArguments& options) {
  // Lets the node's owner have it before the job ends; that gain was not measured. Off, since the
  // allocation shrinks for good, and later steps need `ferry slurm-env`. Turn it on where owners
  // reclaim nodes. See journal/returning-nodes.md.
  syntax.flag("--hand-back", options.hand_back,
              "Under Slurm, give up each node that was emptied for its DRAIN or FAIL state");
  // With auto, a reclaim does not use up a spare for good; that gain was not measured. Off under
  // Slurm, since it submits jobs in the user's name. Turn it on if more reclaims are expected than
  // there are spares. See journal/returning-nodes.md.
  syntax.choice("--rejoin", {"auto", "manual"}, options.rejoin,
                "Whether nodes that have left return by themselves (default auto only under ssh)");
  syntax.option("--rejoin-options", "OPTIONS", options.rejoin_options,
                "More options for the sbatch that requests a node again");
  syntax.option("--replace-after", "SECONDS", options.replace_seconds,
                "Request any other node for one that is out of service this long (default 600)");
  // Lets a job do without idle spares; that gain was not measured. Off, since only the site knows
  // where machines come from. Give it on a cloud, or with a pool of hosts. See
  // journal/borrowed-machines.md.
  syntax.option("--borrow-command", "COMMAND", options.borrow_command,
                "A shell command that prints a host for the ranks of $FERRY_NODE, or exits 1");
  syntax.option("--release-command", "COMMAND", options.release_command,
                "A shell command to run when the job has given $FERRY_NODE up");
  // Saves the stall of a move back; that gain was not measured. Off, since a crowded node sets the
  // pace of all. Turn it on if ranks must stay where they were put. See journal/returning-nodes.md.
  syntax.flag("--no-spread", options.no_spread,
              "Leave ranks on a crowded node, even when another has room again");
}

Result<protocol::RejoinConfig> plan_rejoin_config(const RunArguments& options, Launcher launcher) {
  if (options.hand_back && launcher != Launcher::slurm) {
    return fail("--hand-back needs a job under sbatch or salloc; drop it");
  }
  const bool is_possible = launcher != Launcher::none && !options.job.native;
  if (options.rejoin == "auto" && !is_possible) {
    return fail("--rejoin auto cannot go with --native or --launcher none; drop it");
  }
  const bool automatic =
      options.rejoin.empty() ? is_possible && launcher == Launcher::ssh : options.rejoin == "auto";
  if (!options.rejoin_options.empty() && !(automatic && launcher == Launcher::slurm)) {
    return fail("--rejoin-options needs --rejoin auto, and a job under sbatch or salloc");
  }
  if (options.replace_seconds && !(automatic && launcher == Launcher::slurm))
    return fail("--replace-after needs --rejoin auto, and a job under sbatch or salloc");
  protocol::RejoinConfig config{automatic, options.hand_back, !options.no_spread,
                                FERRY_TRY(split_shell_words(options.rejoin_options))};
  if (!options.borrow_command.empty() && (launcher == Launcher::slurm || options.job.native))
    return fail(
        "--borrow-command cannot go with --native, or with Slurm: there, give --rejoin auto");
  if (!options.release_command.empty() && options.borrow_command.empty())
    return fail("--release-command needs --borrow-command");
  config.borrows = !options.borrow_command.empty() || (automatic && launcher == Launcher::slurm);
  config.borrow_command = options.borrow_command;
  config.release_command = options.release_command;
  config.replace_after = timeouts::default_replace_after;
  if (options.replace_seconds)
    config.replace_after = FERRY_TRY(checked_seconds("--replace-after", *options.replace_seconds));
  return config;
}

Result<std::vector<std::string>> plan_interfaces(const RunArguments& options) {
  if (options.job.native && !options.interfaces.empty())
    return fail("with --native, MPI chooses its own networks; drop it, or --interface");
  std::vector<std::string> patterns;
  for (const std::string_view pattern : split(options.interfaces, ",")) {
    if (const Result<> checked = net::check_pattern(patterns.emplace_back(pattern)); !checked)
      return fail("--interface: {}", checked.error().message);
  }
  return patterns;
}

// A regular file is sent with the job. Any other input has to wait for a launcher.
Result<std::optional<std::string>> input_of_detached_job() {
  struct stat input{};
  if (fstat(STDIN_FILENO, &input) != 0 || !S_ISREG(input.st_mode)) return std::nullopt;
  if (input.st_size > detached_input_bytes_max) {
    return fail(
        "--detach takes along {} bytes of standard input, not {}; give it to `ferry attach`",
        detached_input_bytes_max, input.st_size);
  }
  return read_to_end(STDIN_FILENO);
}

Result<> plan_streams(const RunArguments& options, protocol::JobSpec& spec) {
  if (options.keep_seconds) {
    spec.unattended_timeout = FERRY_TRY(checked_seconds("--keep-output", *options.keep_seconds));
  }
  const StandardInput input;
  if (options.input == "none" || (input.is_null_device() && !options.detach)) {
    spec.input = "";
  } else if (options.detach) {
    spec.input = FERRY_TRY(input_of_detached_job());
  } else {
    spec.input_source = input.describe({});
  }
  return {};
}

// A site file speaks for all launches, so it must not make one fail that it does not fit.
void drop_unfit_defaults(const Syntax& syntax, RunArguments& options) {
  const auto drop = [&](bool is_unfit, const char* name, auto& value) {
    if (is_unfit && syntax.is_from_file(name)) value = {};
  };
  RunOptions& job = options.job;
  if (syntax.is_from_file("--spares")) job.default_spares = *std::exchange(job.spares, {});
  drop(std::getenv("FERRY_SSH") != nullptr, "--ssh", job.ssh);
  drop(names_nodes(options) || scheduler::in_allocation(), "--local", job.stand_ins);
  const bool has_no_nodes = job.stand_ins || !(names_nodes(options) || scheduler::in_allocation());
  drop(job.launcher == "slurm" ? job.stand_ins || !scheduler::in_allocation() : has_no_nodes,
       "--launcher", job.launcher);
  const bool stands = job.launcher == "none";
  const bool is_slurms = scheduler::in_allocation() && !job.stand_ins &&
                         (job.launcher.empty() || job.launcher == "slurm");
  const bool is_heterogeneous = is_slurms && !scheduler::variable("SLURM_HET_SIZE").empty();
  drop(stands, "--agent-prefix", job.agent_prefix);
  drop(!is_slurms || is_heterogeneous, "--hand-back", options.hand_back);
  drop(stands || job.native || is_heterogeneous, "--rejoin", options.rejoin);
  drop(!is_slurms || options.rejoin != "auto", "--rejoin-options", options.rejoin_options);
  drop(!is_slurms || options.rejoin != "auto", "--replace-after", options.replace_seconds);
  drop(is_slurms || job.native, "--borrow-command", options.borrow_command);
  drop(options.borrow_command.empty(), "--release-command", options.release_command);
  drop(job.native, "--auto-drain", options.auto_drain_config.auto_drain);
  drop(job.native, "--health-command", options.auto_drain_config.health_command);
  drop(job.native, "--interface", options.interfaces);
  if (job.native && syntax.is_from_file("--link")) options.link = "auto";
  drop(options.detach, "--event-log", options.event_log);
  drop(options.detach, "--timeout", options.timeout_seconds);
}

Result<Plan> plan_job(const RunArguments& options) {
  const std::string& name = options.job.job_name;
  if (!name.empty() && job_answers(name)) {
    return fail("a job named {} is running; give this one another name", name);
  }
  if (options.timeout_seconds) FERRY_TRY(checked_seconds("--timeout", *options.timeout_seconds));
  if (options.timeout_seconds && options.detach) {
    return fail("--timeout cannot go with --detach; drop one of them");
  }
  Plan plan = with_agents_in_container(options.job, FERRY_TRY(make_plan(options.job)));
  if (!plan.spec.agents.components.empty() && (options.hand_back || options.rejoin == "auto"))
    return fail("--hand-back and --rejoin auto cannot go with a heterogeneous job; drop them");
  plan.spec.rejoin_config = FERRY_TRY(plan_rejoin_config(options, plan.launcher));
  plan.spec.rejoin_config.ends_with_script = !scheduler::allocation_of_ferry_sbatch().empty();
  if (plan.launcher == Launcher::slurm) scheduler::note_terms_of_allocation(plan.spec);
  FERRY_TRY(seat_on_members(plan));
  // A node that states no slots would have room for every drain, and nothing would be borrowed.
  if (!options.borrow_command.empty() && !options.job.oversubscribe) {
    const auto share = static_cast<std::uint32_t>(plan.spec.most_ranks_at_launch());
    for (protocol::NodeSpec& node : plan.spec.nodes) node.slots = std::min(node.slots, share);
  }
  FERRY_TRY(plan_streams(options, plan.spec));
  plan.spec.auto_drain_config = FERRY_TRY(plan_auto_drain_config(options));
  plan.spec.interfaces = FERRY_TRY(plan_interfaces(options));
  if (options.job.native && options.link != "auto") {
    return fail("with --native, MPI chooses its own transports; drop it, or --link");
  }
  if (options.timeout_seconds) plan.spec.time_limit = {from_seconds(*options.timeout_seconds)};
  plan.spec.link = options.link;
  plan.spec.independent_ranks = options.independent_ranks;
  plan.spec.declared = FERRY_TRY(checked_directories(options.directories));
  plan.spec.accepted = FERRY_TRY(AcceptedLosses::parse(options.accept)).names;
  return plan;
}

// The module's mpirun or srun has started this command.
bool is_stand_in(const RunArguments& options) {
  return !options.stand_in.srun.empty() || options.emulated == "auto";
}

int follow(net::Loop& loop, const RunArguments& options, Launch& launch, Foreground& foreground) {
  Console& console = foreground.console();
  launch.agents().on_death([&](NodeId node) { console.agent_died(node); });
  net::Timer time_limit(loop);
  if (const auto& limit = launch.spec().time_limit)  // the agents keep it too, but they may hang
    time_limit.after(limit->length, [&] { console.stop_job(agent::job_exit_at(*limit)); });
  const int exit_status = foreground.follow();
  // `ferry watch` and the agents serve a job that may go on. Nothing cuts a
  // launcher off from stand-in nodes.
  using enum Console::DetachOutcome;
  const bool may_be_cut_off = launch.spec().agents.launcher != Launcher::stand_in;
  const auto outcome = foreground.detach_outcome();
  if (outcome == job_goes_on || (outcome == lost_touch && may_be_cut_off)) return exit_status;
  launch.await_agents();
  if (options.job.stand_ins) agent::remove_contact(launch.spec().id);
  return exit_status;
}

// `then` is left with what this process has to do once it is no launcher any more. After an error,
// no rank has started.
Result<int> launch_and_follow(const RunArguments& options, Plan plan, EventLog log,
                              HeldSeats& seats, net::Task& then) {
  std::optional<LauncherGuard> guard;
  if (is_stand_in(options) && options.job.is_of_ferry_sbatch) guard.emplace(plan.spec.id);
  net::Loop loop;
  Launch launch(loop, std::move(plan));
  std::optional<Foreground> foreground;
  int failure_status = protocol::exit_stopped_by_ferry;
  const net::Signals signals = Foreground::catch_signals(loop, launch.spec(), [&](int number) {
    if (foreground) return foreground->take_signal(number);
    if (number != SIGINT && number != SIGTERM) return;
    const protocol::JobExit job_exit = job_exit_of_signal(number);
    if (std::exchange(failure_status, job_exit.exit_status) == protocol::exit_stopped_by_ferry) {
      launch.cancel({job_exit.reason});
    }
  });
  if (const Result<> started = launch.start(give_ranks_one_step_id); !started) {
    if (failure_status == protocol::exit_stopped_by_ferry) return tl::unexpected(started.error());
    return give_up(failure_status, started.error());
  }
  warn_of_needed_nodes_once(launch.spec(), is_stand_in(options));
  warn_of_launchers_host(launch.spec());
  warn_of_fuse(launch.spec());
  std::ignore = image::local::in_time([name = launch.spec().name] {
    agent::SavedOutput::note_launch(name);
    return Result<>();
  });
  launch.start_watch();
  seats.note_agents_run();
  if (options.detach) {
    say("job {0} has started; `ferry attach --job {0}` takes up its input and output",
        launch.spec().name);
    return 0;
  }
  foreground.emplace(loop, launch.spec(), launch.credentials(), std::move(log));
  const int exit_status = follow(loop, options, launch, *foreground);
  if (foreground->has_stepped_down())
    then = std::bind_front(hold_allocation, launch.spec(), launch.credentials());
  return exit_status;
}

// After an error, no rank has started. `logging` is started by the first try that gets that far.
Result<int> try_launch(const RunArguments& options, Plan plan, const LogOptions& log_options,
                       HeldSeats& seats, std::optional<Logging>& logging) {
  protocol::JobSpec& spec = plan.spec;
  spec.rules.all_ranks_get_input = options.stand_in.has_input_for_all && spec.input_source;
  const bool is_open_mpis =
      options.job.dialect == Dialect::open_mpi_4 || options.job.dialect == Dialect::open_mpi_5;
  FERRY_TRY(mpi::set_up_environments(spec, is_open_mpis));
  FERRY_TRY(catch_up_and_check(spec));
  FERRY_TRY(clear_gone_machines(spec));
  if (spec.agents.launcher != protocol::Launcher::stand_in)
    spec.records = agent::home::read_known_records();
  FERRY_TRY(plan.has_files);
  FERRY_TRY(check_no_files_left(spec, plan.places));
  const std::vector<std::string> notes = launch_notes(options, plan);
  if (const Result<> shared = share_equal_parts(spec); !shared)
    return give_up(exit_bad_usage, shared.error());
  auto log = EventLog::open(options.event_log);
  if (!log) return give_up(exit_bad_usage, log.error());
  if (!logging) {
    FERRY_TRY(logging.emplace().start(log_options, "launcher"));
    for (const std::string& note : notes) say("{}", note);
    warn_of_need_to_part(spec);
  }
  log_info("job {} ({}): launching {} ranks on {} nodes", spec.name, agent::format_job_id(spec.id),
           spec.rank_count(), spec.node_count());
  note_launch(spec, plan.places);
  net::Task then;
  const Result<int> exit_status =
      launch_and_follow(options, std::move(plan), std::move(*log), seats, then);
  if (then) then();
  if (exit_status == protocol::exit_stopped_by_ferry) seats.end_script_if_node_is_lost();
  if (exit_status) seats.end_script_if_files_were_missed();
  if (options.hand_back && !is_stand_in(options)) warn_of_outdated_variables();
  log_info("launcher exits with status {}", exit_status.value_or(protocol::exit_stopped_by_ferry));
  return exit_status;
}

int run(RunArguments& options) {
  const Result<LogOptions> log_options = read_log_options(options.job.log_directory);
  if (!log_options) return give_up(exit_bad_usage, log_options.error());
  options.job.log_directory = log_options->directory;
  options.job.is_of_ferry_sbatch = is_script_of_ferry_sbatch();
  const Shape shape = learn_shape();
  Result<Plan> plan = plan_job(options);
  if (shape == Shape::undecided) {
    if (!options.stand_in.srun.empty()) leave_unfit_step_to_slurm(options, plan);
    if (plan && plan->launcher == Launcher::slurm && decide_shape() == Shape::split)
      plan = plan_job(options);
  }
  const StepTurn turn =
      options.stand_in.srun.empty() ? StepTurn() : take_turn_as_step(options, plan);
  if (turn.outdates_plan) plan = plan_job(options);
  if (!plan) return give_up(exit_bad_usage, plan.error());
  if (const Result<> opened = open_step_files(options.files); !opened)
    return give_up(exit_bad_usage, opened.error());
  std::optional<Logging> logging;
  for (TakenSeats taken; plan; plan = plan_job(options)) {
    HeldSeats held;
    const Result<bool> is_held = held.hold(plan->spec);
    if (!is_held) return give_up(protocol::exit_stopped_by_ferry, is_held.error());
    if (!*is_held) {
      say("a node has changed hands during the launch, which therefore begins again");
      continue;
    }
    const protocol::JobSpec seats{.nodes = plan->spec.nodes, .agents = plan->spec.agents};
    const Result<int> exit_status =
        try_launch(options, std::move(*plan), *log_options, held, logging);
    if (exit_status) return *exit_status;
    const std::optional<std::string> node = taken.find_new(seats);
    if (!node) return give_up(protocol::exit_stopped_by_ferry, exit_status.error());
    say("Slurm wanted {} back during the launch, which therefore begins again", *node);
  }
  return give_up(protocol::exit_stopped_by_ferry, plan.error());
}

Action declare_launch(Syntax& syntax, void (*declare_dialect)(Syntax&, LaunchLine&)) {
  const auto options = std::make_shared<RunArguments>();
  declare_dialect(syntax, *options);
  declare_ranks(syntax, options->job);
  declare_nodes(syntax, options->job);
  declare_auto_drain_config(syntax, *options);
  syntax.option("--job", "NAME", options->job.job_name,
                "The job's name for the other commands (default the program's)");
  syntax.option("--interface", "NAME|CIDR,...", options->interfaces,
                "The networks for messages and state (default the fastest that join the nodes)");
  syntax.choice("--link", {"auto", "tcp", "rdma", "fabric"}, options->link,
                "Links between nodes; auto takes RDMA where both ends have it, rdma refuses to "
                "start without, and fabric does so without a provider of libfabric");
  syntax.choice("--stdin", {"0", "none"}, options->input, "The rank that reads standard input");
  // Bounds a job that hangs; no gain in speed. Off, since ferry cannot know how long a job needs.
  // Give it in tests, and where no scheduler sets a limit. No journal entry.
  syntax.option("--timeout", "SECONDS", options->timeout_seconds,
                "Stop the job after this long, with exit status 110");
  declare_rejoin_config(syntax, *options);
  // Frees the terminal and its host; no gain in speed. Off, since scripts expect mpirun's output
  // and exit status. Turn it on to log out during a job. journal/output.md says who keeps the
  // output meanwhile.
  syntax.flag("--detach", options->detach, "Return once the job has started; see 'ferry attach'");
  syntax.option("--keep-output", "SECONDS", options->keep_seconds,
                "How long a job that ends with no launcher waits for one (default a day)");
  return [options, &syntax] {
    drop_unfit_defaults(syntax, *options);
    return run(*options);
  };
}

}  // namespace

Action declare_run(Syntax& syntax) {
  return declare_launch(syntax, declare_mpirun_options);
}

Action declare_srun(Syntax& syntax) {
  return declare_launch(syntax, declare_srun_options);
}

}  // namespace ferry::cli
