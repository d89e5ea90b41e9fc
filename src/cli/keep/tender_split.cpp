// How the tender begins: it decides the job's shape, and splits the job.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/timeouts/rejoin.h"
#include "cli/job_signals.h"
#include "cli/keep/split_plan.h"
#include "cli/keep/tender.h"
#include "cli/keep/wrapped_script.h"
#include "cli/script/job_shape.h"
#include "cli/script/script_environment.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"
#include "scheduler/steps.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

Result<bool> has_steps_on(const std::string& first, const std::set<std::string>& nodes) {
  const scheduler::Steps steps = FERRY_TRY(scheduler::patiently(
      [&] { return scheduler::sure_steps_of(first, scheduler::own_node_name()); }));
  return std::ranges::any_of(steps.listed, [&](const scheduler::Step& step) {
    return std::ranges::any_of(step.nodes, [&](const auto& node) { return nodes.contains(node); });
  });
}

Result<std::string> text_of_script(const std::string& first) {
  const std::string text = FERRY_TRY(scheduler::script_of(first));
  const Result<WrappedScript> wrapped = unwrap(text);
  return wrapped ? wrapped->text : text;
}

// A controller that has just started has yet to hear from the nodes, and starts no step on them.
Result<scheduler::ByNode<scheduler::NodeState>> await_states(const std::set<std::string>& nodes) {
  const auto question = scheduler::states_of(std::vector(nodes.begin(), nodes.end()));
  for (;; std::this_thread::sleep_for(timeouts::members_poll_interval)) {
    auto states = FERRY_TRY(scheduler::ask_patiently(question));
    if (std::ranges::none_of(states, [](const auto& node) { return node.second.is_silent; }))
      return states;
  }
}

// A large array must cost the controller little, so nothing is asked that cannot change the plan.
Result<SplitFacts> survey(const std::string& first, const ShapeNote& note) {
  SplitFacts facts{.job = FERRY_TRY(scheduler::facts_of_job(first)),
                   .other_launchers = find_other_launchers(),
                   .has_waited_in_vain = note.has_waited_in_vain()};
  for (const auto& node : scheduler::own_nodes(std::nullopt).value_or(scheduler::Component()))
    facts.listed_nodes.insert(node.name);
  if (find_reason_to_stay_whole(facts)) return facts;
  facts.script = FERRY_TRY(text_of_script(first));
  std::set<std::string> others = facts.job.nodes;
  others.erase(scheduler::own_node_name());
  if (others.empty()) return facts;
  facts.site = FERRY_TRY(scheduler::patiently(scheduler::facts_of_site));
  if (facts.site.limits_jobs)
    facts.limits = FERRY_TRY(scheduler::limits_for(scheduler::options_of_terms(facts.job.terms)));
  facts.has_other_steps = FERRY_TRY(has_steps_on(first, others));
  facts.do_others_wait = FERRY_TRY(
      scheduler::patiently([&] { return scheduler::do_others_wait_for(first, facts.job.nodes); }));
  auto states = FERRY_TRY(await_states(facts.job.nodes));
  facts.has_node_out_of_service =
      std::ranges::any_of(others, [&](const auto& node) { return !states[node].in_service; });
  return facts;
}

std::optional<scheduler::Warning> find_warning(const std::string& script) {
  if (!signal_of_submission().empty()) return scheduler::parse_warning(signal_of_submission());
  const Result<scheduler::SubmitLine> line = WrappedScript{script}.all_options();
  const scheduler::SubmitOption* option = line ? line->find("signal") : nullptr;
  return option != nullptr ? scheduler::parse_warning(option->value) : std::nullopt;
}

Result<Tender> prepare_tender(const std::string& script) {
  Tender tender = FERRY_TRY(Tender::make(find_warning(script)));
  tender.forget_earlier_starts();
  return tender;
}

// The launch's standard error may be a pipe, whose reader waits for its end.
Fd open_errors(const std::string& path) {
  if (Fd file = open_errors_of_script(path)) return file;
  struct stat status{};
  const bool is_file = fstat(STDERR_FILENO, &status) == 0 && S_ISREG(status.st_mode);
  return Fd(is_file ? fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)
                    : open("/dev/null", O_WRONLY | O_CLOEXEC));
}

// An error means that the job has not shrunk.
Result<Tender> split_job(ShapeNote& note, Fd& errors) {
  const std::string first = scheduler::own_allocation();
  const SplitFacts facts = FERRY_TRY(survey(first, note));
  if (const auto reason = find_reason_to_stay_whole(facts)) return fail("{}", *reason);
  const std::string& terms = facts.job.terms;
  setenv(scheduler::sbatch_variable, first.c_str(), 1);
  setenv(scheduler::terms_variable, terms.c_str(), 1);
  errors = open_errors(facts.job.error_file);
  Tender tender = FERRY_TRY(prepare_tender(facts.script));
  FERRY_TRY(tender.check_requests());
  FERRY_TRY(note.write(Shape::splitting, terms));
  FERRY_TRY(tender.split());
  if (const Result<> noted = note.write(Shape::split, terms); !noted)
    log_warning("scheduler: cannot note the end of the split: {}", noted.error().message);
  return tender;
}

// The script has a node of its own, and has not begun.
Result<Tender> request_all_nodes(ShapeNote& note, Fd& errors) {
  errors = Fd(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
  Tender tender = FERRY_TRY(prepare_tender(""));
  tender.note_sweeper();
  FERRY_TRY(tender.split());
  FERRY_TRY(note.write(Shape::split, scheduler::variable(scheduler::terms_variable)));
  return tender;
}

// All that a tender knows is in Slurm's queue and in the script's notes.
Result<Tender> take_over(ShapeNote&, Fd& errors) {
  const std::string first = scheduler::own_allocation();
  errors = open_errors(FERRY_TRY(scheduler::facts_of_job(first)).error_file);
  return Tender::make(find_warning(FERRY_TRY(text_of_script(first))));
}

// A job that names a node may have come for the files on its disk.
std::vector<std::string> requests_that_any_node_serves(const scheduler::Roster& roster) {
  const std::set<std::string> named = scheduler::named_nodes_of_terms();
  std::vector<std::string> ids;
  for (const scheduler::Member& member : roster.members) {
    if (member.node.empty() && !named.contains(member.role)) ids.push_back(member.allocation);
  }
  return ids;
}

// Each tender begins as a copy of this process.
void keep_tending(Tender& tender) {
  for (;; std::this_thread::sleep_for(timeouts::members_poll_interval)) {
    const pid_t child = fork();
    if (child <= 0) return tender.tend();
    int status = 0;
    if (TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) < 0 || !WIFSIGNALED(status)) return;
    say("`ferry keep --tend` has died, and runs again");
  }
}

std::optional<Tender> begin_tending() {
  Result<ShapeNote> read = ShapeNote::read(Fd(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)));
  dup2(STDOUT_FILENO, STDIN_FILENO);
  if (!read) return std::nullopt;
  ShapeNote& note = *read;
  const bool has_own_node = !scheduler::allocation_of_ferry_sbatch().empty();
  Fd errors;
  const auto begin = !note.is_undecided() ? take_over
                     : has_own_node       ? request_all_nodes
                                          : split_job;
  Result<Tender> tender = begin(note, errors);
  if (tender) {
    dup2(errors.get(), STDERR_FILENO);
    return std::move(*tender);
  }
  if (begin == take_over) {
    say("a node that Slurm takes between two runs may end the job: {}", tender.error().message);
  } else if (has_own_node) {
    say("{}", tender.error().message);
    if (const Result<> noted = note.write(Shape::whole); !noted) say("{}", noted.error().message);
  } else {
    note.keep_whole(tender.error().message);
  }
  return std::nullopt;
}

}  // namespace

// It outlasts a SIGTERM, and so ends the requests of a job that is cancelled while they wait.
Result<int> tend_script() {
  ignore_signals_meant_for_job();
  std::ignore = signal(SIGTERM, SIG_IGN);
  std::ignore = signal(SIGPIPE, SIG_IGN);
  if (chdir("/") != 0) return fail_errno("cannot leave the launch's directory");
  const pid_t child = fork();
  if (child < 0) return fail_errno("cannot start a process");
  if (child > 0) return 0;
  if (std::optional<Tender> tender = begin_tending()) keep_tending(*tender);
  return 0;
}

// Slurm queues a request that breaks a partition's limits, and never starts it.
Result<> Tender::check_requests() const {
  if (roles_.size() == 1) return {};
  const scheduler::Roster roster = FERRY_TRY(scheduler::await_roster(first_));
  const Result<> accepted = scheduler::test_request_for_member(
      first_, roster, {.cpus = roles_.rbegin()->second.cpus, .options = terms_.sbatch_options});
  if (accepted) return {};
  return fail("Slurm would not start a job of one node: {}", accepted.error().message);
}

// The requests come first, so that they are in the queue when their nodes become free.
Result<> Tender::give_up_nodes() {
  const scheduler::Roster before = FERRY_TRY(scheduler::await_roster(first_));
  const std::string own = scheduler::own_node_name();
  for (auto& [name, role] : roles_) {
    if (name == own) continue;
    FERRY_TRY(scheduler::patiently([&]() -> Result<> {
      // A request may have been queued though its answer was lost.
      if (role.request_delay != Duration() &&
          std::ranges::count(FERRY_TRY(scheduler::read_roster(first_)).members, name,
                             &scheduler::Member::role) > 0)
        return {};
      request(name, role, before, name);
      if (role.request_delay == Duration()) return {};
      return fail("Slurm refuses an allocation for {}", name);
    }));
  }
  if (before.first.size() == 1) return {};
  for (const scheduler::Member& member : FERRY_TRY(scheduler::await_roster(first_)).members) {
    if (scheduler::is_held_by_limit(member.reason))
      return fail("Slurm would not start a job for {} ({})", member.role, member.reason);
  }
  const Result<> shrunk = scheduler::ask_patiently(scheduler::shrink(first_, {own}));
  // An order that has got no answer may yet have been carried out, and only Slurm can tell.
  while (!shrunk) {
    const Result<scheduler::Roster> now = scheduler::await_roster(first_);
    if (now) return now->first.size() == 1 ? Result<>() : shrunk;
    std::this_thread::sleep_for(timeouts::members_poll_interval);
  }
  return {};
}

void Tender::await_nodes() {
  const Instant began = Clock::now();
  Instant patience = began + timeouts::own_node_wait;
  for (Instant limit = began + timeouts::all_nodes_wait;;
       std::this_thread::sleep_for(std::clamp<Duration>(
           (Clock::now() - began) / 8, timeouts::borrow_retry_min, timeouts::borrow_retry_max))) {
    const Result<scheduler::Roster> roster = scheduler::read_roster(first_);
    if (!roster) continue;
    const auto has_machine = [&](const auto& role) {
      return roster->first.contains(role.first) || roster->holder_of(role.first) != nullptr;
    };
    if (!roster->has_first || roster->is_ending || std::ranges::all_of(roles_, has_machine)) return;
    if (Clock::now() > patience) {
      need_sweeper();
      if (!scheduler::end_allocations(requests_that_any_node_serves(*roster))) continue;
      patience = never;
      say("the script waits, since Slurm has not given all of its nodes again");
    } else if (Clock::now() > limit) {
      // Two scripts may each hold nodes for which the other waits.
      limit = Clock::now() + timeouts::all_nodes_wait;
      say("other jobs have got some of the nodes first, so this one is to be requeued");
      if (const Result<> requeued = scheduler::requeue(first_); !requeued)
        say("it waits on, since Slurm does not requeue it: {}", requeued.error().message);
    } else {
      serve(*roster);
    }
  }
}

Result<> Tender::split() {
  FERRY_TRY(scheduler::end_members_of(first_));  // of a start before a requeue
  Result<> given_up = give_up_nodes();
  if (given_up) {
    await_nodes();
  } else if (const Result<> ended = scheduler::end_members_of(first_); !ended) {
    say("a request for a node may last as long as this job: {}", ended.error().message);
  }
  return given_up;
}

}  // namespace ferry::cli
