// ferry keep: what runs in the allocations of `ferry sbatch`, and in those of borrowed nodes.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "agent/contact.h"
#include "base/core_dumps.h"
#include "base/directories.h"
#include "base/installation.h"
#include "base/json.h"
#include "base/spawn.h"
#include "base/timeouts/rejoin.h"
#include "cli/job_signals.h"
#include "cli/keep/member_node.h"
#include "cli/keep/sweeper.h"
#include "cli/keep/tender.h"
#include "cli/keep/wrapped_script.h"
#include "cli/launch/allocation_notes.h"
#include "cli/rejoin/old_files.h"
#include "cli/subcommands.h"
#include "protocol/report.h"
#include "scheduler/allocation.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

using Variables = std::map<std::string, std::string>;

struct KeepArguments {
  std::vector<std::string> command;  // a script, or a step's task
  bool is_task = false;
  std::string first;
  std::uint32_t peers = 1;
  std::string tended;
  std::string role;
  std::string holder;
  std::string description;
  std::optional<std::uint32_t> launcher;
  bool sweeps = false;
  std::vector<std::string> set_aside;
};

Result<int> describe_resources(const std::string& path) {
  Variables variables = scheduler::variables_of_resources();
  variables[scheduler::terms_variable] = FERRY_TRY(scheduler::describe_own_allocation());
  FERRY_TRY(agent::replace_file(
      path, Json(variables).dump(-1, ' ', false, Json::error_handler_t::replace)));
  return 0;
}

// Slurm turns the options into nodes, tasks and CPUs only for a job that it starts. So one is
// started, all at once as under sbatch, and its nodes are then requested one by one.
Result<> take_resources_of_probe(const std::string& first, const scheduler::SubmitLine& line) {
  const std::string path = fmt::format("{}/sbatch-{}.nodes", agent::ferry_home(), first);
  unlink(path.c_str());
  scheduler::forget_tasks_and_memory();
  FERRY_TRY(scheduler::submit_probe(
      first, scheduler::words_for_nodes(line, scheduler::own_node_name()), path));
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(std::clamp<Duration>(
           (Clock::now() - began) / 8, timeouts::borrow_retry_min, timeouts::borrow_retry_max))) {
    if (const auto roster = scheduler::read_roster(first); roster && roster->members.empty()) break;
  }
  const Json variables = Json::parse(read_file(path).value_or(""), nullptr, false);
  unlink(path.c_str());
  if (!variables.is_object())
    return fail(
        "the job that was to get the nodes has not written {}; all nodes need that directory",
        path);
  for (const auto& [name, value] : variables.items())
    setenv(name.c_str(), value.get<std::string>().c_str(), 1);
  return {};
}

Result<> end_members(const std::string& first) {
  return scheduler::end_allocations(FERRY_TRY(scheduler::read_roster(first)).all_but(""));
}

// In a busy queue, older jobs would get the nodes that a split gives up. A site may hide those
// jobs, so a job that was requeued while it waited for its nodes takes the queue for busy.
Result<> split_unless_busy(Tender& tender, const std::string& first) {
  constexpr const char* subject = "split";
  const scheduler::Queue queue = FERRY_TRY(scheduler::ask(scheduler::queue_with(first)));
  if (queue.is_of_array) return fail("{}", scheduler::why_arrays_stay_whole);
  const std::set<std::string>& nodes = queue.first;
  if (nodes.size() > 1 && (!read_allocation_note(first, subject).empty() ||
                           FERRY_TRY(scheduler::do_others_wait_for(first, nodes)))) {
    say("other jobs wait for nodes, so each node stays in the script's allocation until another "
        "has come for it; until then, its preemption ends the job");
    return {};
  }
  FERRY_TRY(write_allocation_note(first, subject, "waits\n"));
  FERRY_TRY(tender.split());
  std::ignore = write_allocation_note(first, subject, "");
  return {};
}

// A site may forbid a job to shrink. The script can still run then, as under sbatch.
Result<> get_nodes(const WrappedScript& script, const std::string& path) {
  const std::string first = scheduler::own_allocation();
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  FERRY_TRY(make_private_directories(agent::ferry_home()));
  FERRY_TRY(end_members(first));  // of a start before a requeue
  setenv(scheduler::sbatch_variable, first.c_str(), 1);
  unsetenv(scheduler::terms_variable);
  // It outlasts a SIGTERM, and so ends the requests of a job that is cancelled while they wait.
  Pipe start = FERRY_TRY(make_pipe());
  FERRY_TRY(spawn({{own_executable(), "keep", "--tend", path},
                   {start.read_end.get(), nothing.get(), STDERR_FILENO}}));
  if (script.has_own_node)
    FERRY_TRY(take_resources_of_probe(first, FERRY_TRY(script.all_options())));
  Tender tender = FERRY_TRY(Tender::make({}));
  tender.forget_earlier_starts();
  Result<> split = script.has_own_node ? tender.split() : split_unless_busy(tender, first);
  if (split) {
    if (const Result<> started = start_sweeper(); !started)
      say("a request for a node may outlast this job: {}", started.error().message);
    Variables variables = scheduler::variables_of_resources();
    variables[scheduler::terms_variable] = scheduler::variable(scheduler::terms_variable);
    return write_all(start.write_end.get(), as_bytes(Json(variables).dump(
                                                -1, ' ', false, Json::error_handler_t::replace)));
  }
  FERRY_TRY(end_members(first));
  if (script.has_own_node) return split;
  say("the job stays in one allocation, so a preemption ends it: {}", split.error().message);
  unsetenv(scheduler::sbatch_variable);
  return {};
}

// Becomes the script, so that its signals and its status are the job's own.
Result<> run_script(std::vector<std::string> command) {
  if (!scheduler::in_allocation())
    return fail("this is for Slurm to run; see 'ferry sbatch --help'");
  const WrappedScript script = FERRY_TRY(read_file(command.front()).and_then(unwrap));
  FERRY_TRY(get_nodes(script, command.front()));
  const std::string path = installed_search_path("launchers") + ":" + scheduler::variable("PATH");
  setenv("PATH", path.c_str(), 1);
  const Fd file = FERRY_TRY(inherited_file(script.text));
  command.front() = fmt::format("/dev/fd/{}", file.get());
  for (const int number : {SIGPIPE, SIGXFSZ}) std::ignore = signal(number, SIG_DFL);  // see Loop()
  execv(command.front().c_str(), pointers_to(command).data());
  return fail_errno("cannot run the script's interpreter");
}

// The script's variables come on standard input once it has its nodes. None come if it never does.
Result<int> tend_script(const std::string& path) {
  ignore_signals_meant_for_job();
  std::ignore = signal(SIGTERM, SIG_IGN);
  const WrappedScript script = FERRY_TRY(read_file(path).and_then(unwrap));
  const Json variables = Json::parse(FERRY_TRY(read_to_end(STDIN_FILENO)), nullptr, false);
  if (!variables.is_object()) return end_members(scheduler::own_allocation()).map([] { return 0; });
  scheduler::forget_tasks_and_memory();
  for (const auto& [name, value] : variables.items())
    setenv(name.c_str(), value.get<std::string>().c_str(), 1);
  Tender tender = FERRY_TRY(Tender::make(scheduler::warning_of(FERRY_TRY(script.all_options()))));
  tender.tend();
  return 0;
}

Result<int> relay_signals(pid_t launcher) {
  const Fd process(static_cast<int>(syscall(SYS_pidfd_open, launcher, 0)));
  if (!process) return 0;
  net::Loop loop;
  const AgentSignals signals(loop, false, [&](int number, pid_t) {
    syscall(SYS_pidfd_send_signal, process.get(), number, nullptr, 0);
  });
  net::Watch end(loop, process.get());
  end.when_readable([&] { loop.stop(); });
  loop.run();
  return 0;
}

Result<int> keep(const KeepArguments& options) {
  const rlimit cores = first_core_limit();  // this holds no key, and its programs inherit the limit
  setrlimit(RLIMIT_CORE, &cores);
  if (options.is_task) return run_beside_batch_script(options.command);
  if (!options.command.empty())
    return give_up(protocol::exit_stopped_by_ferry, run_script(options.command).error());
  if (!options.first.empty()) return keep_node(options.first, options.peers);
  if (!options.tended.empty()) return tend_script(options.tended);
  if (!options.role.empty()) return carry_files(options.role, options.holder);
  if (options.launcher) return relay_signals(static_cast<pid_t>(*options.launcher));
  if (options.sweeps) return sweep_at_end();
  if (!options.set_aside.empty())
    return set_old_files_aside(options.set_aside).map([] { return 0; });
  if (!options.description.empty()) return describe_resources(options.description);
  return give_up(exit_bad_usage, {"this is for Slurm to run; see 'ferry sbatch --help'"});
}

}  // namespace

Action declare_keep(Syntax& syntax) {
  const auto options = std::make_shared<KeepArguments>();
  const auto take_command = [options](Syntax::Words words, const auto&) -> Result<Syntax::Words> {
    options->is_task = words.size() > 1 && words.front() == scheduler::task_option;
    if (options->is_task) words.erase(words.begin());
    if (options->is_task || (!words.empty() && !words.front().starts_with('-')))
      options->command = std::exchange(words, {});
    return words;
  };
  syntax.filter(take_command, "A script that `ferry sbatch` has submitted, and its arguments");
  syntax.option("--node-for", "ID", options->first, "Keep this node until that allocation ends");
  syntax.option("--peers", "N", options->peers, "How many nodes are kept for it");
  syntax.option("--tend", "SCRIPT", options->tended, "Keep a machine for each node of the script");
  syntax.option("--carry", "NODE", options->role, "Move that node's local files to its successor");
  syntax.option("--from", "ID", options->holder, "The allocation that has them");
  syntax.option("--describe-to", "FILE", options->description, "Write what this allocation has");
  syntax.option("--signals-to", "PID", options->launcher, "Pass signals on to that launcher");
  // Ends a script's requests with the script; no gain in speed. Only `ferry sbatch` turns it on.
  // See journal/borrowed-machines.md.
  syntax.flag("--sweep", options->sweeps, "Cancel the script's requests for nodes when it ends");
  syntax.option("--set-aside", "HEX", options->set_aside,
                "Hide the local files that a script's earlier stays have left");
  return [options] { return keep(*options); };
}

}  // namespace ferry::cli
