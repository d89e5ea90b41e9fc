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
#include "cli/keep/logins.h"
#include "cli/keep/member_node.h"
#include "cli/keep/other_launchers.h"
#include "cli/keep/sweeper.h"
#include "cli/keep/tender.h"
#include "cli/keep/wrapped_script.h"
#include "cli/rejoin/old_files.h"
#include "cli/rejoin/runs_beside.h"
#include "cli/script/hook/names.h"
#include "cli/script/job_shape.h"
#include "cli/script/script_environment.h"
#include "cli/subcommands.h"
#include "protocol/report.h"
#include "scheduler/allocation.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

using Variables = std::map<std::string, std::string>;

constexpr int exit_of_failed_login = 255;  // as with ssh

struct KeepArguments {
  std::vector<std::string> command;  // a script, a step's task, or a line of sbcast or ssh
  std::string kind;                  // the option before any but the first
  std::string first;
  std::uint32_t peers = 1;
  bool tends = false;
  std::optional<std::string> program_of_step;
  std::string role;
  std::string holder;
  std::string description;
  std::optional<std::uint32_t> launcher;
  bool sweeps = false;
  std::vector<std::string> set_aside;
  std::vector<std::string> stores;
};

Result<int> describe_resources(const std::string& path) {
  Variables variables = scheduler::variables_of_resources();
  variables[scheduler::terms_variable] =
      FERRY_TRY(scheduler::patiently(scheduler::describe_own_allocation));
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
  const std::vector<std::string> words =
      scheduler::words_for_nodes(line, scheduler::own_node_name());
  FERRY_TRY(scheduler::patiently([&]() -> Result<> {
    FERRY_TRY(
        scheduler::end_members_of(first));  // of a lost answer, or of a start before a requeue
    return scheduler::submit_probe(first, words, path);
  }));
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

// The script's nodes come before it begins.
Result<> get_nodes(const scheduler::SubmitLine& line) {
  const std::string first = scheduler::own_allocation();
  FERRY_TRY(make_private_directories(agent::ferry_home()));
  if (const Result<> started = scheduler::patiently(start_sweeper); !started)
    say("a request for a node may outlast this job: {}", started.error().message);
  setenv(scheduler::sbatch_variable, first.c_str(), 1);
  FERRY_TRY(take_resources_of_probe(first, line));
  if (decide_shape() != Shape::split) return fail("the script has not got its nodes");
  return {};
}

Result<> overwrite(const std::string& path, std::string_view text) {
  const Fd file = FERRY_TRY(open_file(path, O_WRONLY | O_TRUNC));
  return write_all(file.get(), as_bytes(text));
}

// Becomes the script, so that its signals and its status are the job's own. Slurm's copy of the
// script is the user's, so it gets the text that it has under sbatch.
Result<> run_script(const std::vector<std::string>& command) {
  if (!scheduler::in_allocation())
    return fail("this is for Slurm to run; see 'ferry sbatch --help'");
  const WrappedScript script = FERRY_TRY(read_file(command.front()).and_then(unwrap));
  const scheduler::SubmitLine line = FERRY_TRY(script.all_options());
  set_variables_of_script(scheduler::signal_option(line));
  if (script.has_own_node) FERRY_TRY(get_nodes(line));
  FERRY_TRY(overwrite(command.front(), script.text));
  for (const int number : {SIGPIPE, SIGXFSZ}) std::ignore = signal(number, SIG_DFL);  // see Loop()
  execv(command.front().c_str(), pointers_to(command).data());
  return fail_errno("cannot run the script's interpreter");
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

// A program that stands for ssh may act by its name.
Result<> log_in(const std::vector<std::string>& command) {
  const auto words = FERRY_TRY(direct_login({command.begin() + 1, command.end()}));
  execv(command.front().c_str(), pointers_to(words).data());
  return fail_errno("cannot run {}", command.front());
}

Result<int> keep(const KeepArguments& options) {
  const rlimit cores = first_core_limit();  // this holds no key, and its programs inherit the limit
  setrlimit(RLIMIT_CORE, &cores);
  if (options.kind == scheduler::task_option) return run_beside_batch_script(options.command);
  if (options.kind == broadcast_option)
    return give_up(exit_failure, stand_in_for_sbcast(options.command).error());
  if (options.kind == login_option)
    return give_up(exit_of_failed_login, log_in(options.command).error());
  if (!options.command.empty())
    return give_up(protocol::exit_stopped_by_ferry, run_script(options.command).error());
  if (!options.first.empty()) return keep_node(options.first, options.peers);
  if (options.tends) return tend_script();
  if (options.program_of_step) return judge_slurms_step(*options.program_of_step);
  if (!options.role.empty()) return carry_files(options.role, options.holder);
  if (options.launcher) return relay_signals(static_cast<pid_t>(*options.launcher));
  if (options.sweeps) return sweep_at_end();
  if (!options.set_aside.empty())
    return set_old_files_aside(options.set_aside).map([] { return 0; });
  if (!options.stores.empty()) return print_news_of_stores(options.stores);
  if (!options.description.empty()) return describe_resources(options.description);
  return give_up(exit_bad_usage, {"this is for Slurm to run; see 'ferry sbatch --help'"});
}

}  // namespace

Action declare_keep(Syntax& syntax) {
  const auto options = std::make_shared<KeepArguments>();
  const auto take_command = [options](Syntax::Words words, const auto&) -> Result<Syntax::Words> {
    if (words.size() > 1 && (words[0] == scheduler::task_option || words[0] == broadcast_option ||
                             words[0] == login_option)) {
      options->kind = words.front();
      words.erase(words.begin());
    }
    if (!options->kind.empty() || (!words.empty() && !words.front().starts_with('-')))
      options->command = std::exchange(words, {});
    return words;
  };
  syntax.filter(take_command, "A script that `ferry sbatch` has submitted, and its arguments");
  syntax.option("--node-for", "ID", options->first, "Keep this node until that allocation ends");
  syntax.option("--peers", "N", options->peers, "How many nodes are kept for it");
  // Splits a script's job; no gain in speed. Only its first launch turns it on. See
  // journal/the-late-split.md.
  syntax.flag("--tend", options->tends, "Keep a machine for each node of the script");
  syntax.option("--before-step", "PROGRAM", options->program_of_step,
                "Check a step that Slurm's own srun is about to start");
  syntax.option("--carry", "NODE", options->role, "Move that node's local files to its successor");
  syntax.option("--from", "ID", options->holder, "The allocation that has them");
  syntax.option("--describe-to", "FILE", options->description, "Write what this allocation has");
  syntax.option("--signals-to", "PID", options->launcher, "Pass signals on to that launcher");
  // Ends a script's requests with the script; no gain in speed. Only `ferry sbatch` turns it on.
  // See journal/borrowed-machines.md.
  syntax.flag("--sweep", options->sweeps, "Cancel the script's requests for nodes when it ends");
  syntax.option("--set-aside", "HEX", options->set_aside,
                "Hide the local files that a script's earlier stays have left");
  syntax.option("--compare-store", "DIR", options->stores,
                "Print whether a running job has local files that this node lacks");
  return [options] { return keep(*options); };
}

}  // namespace ferry::cli
