// ferry attach: becomes the launcher of a job that is running, or that has ended without a
// launcher.
#include "cli/attach.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "agent/home/returns_directory.h"
#include "agent/output/saved_output.h"
#include "base/refusal.h"
#include "cli/foreground.h"
#include "cli/launch/own_host.h"
#include "cli/status/inquiry.h"
#include "cli/subcommands.h"
#include "cli/watch/standby_watch.h"

namespace ferry::cli {
namespace {

struct AttachArguments : AttachOptions {
  std::string job;
};

// A shutdown sends SIGTERM to every process, and a drain may have allowed it.
bool may_be_shut_down(const Contact& contact) {
  std::vector<NodeId> nodes = nodes_on_this_host(contact.nodes);
  std::erase_if(nodes, [&](NodeId id) { return !contact.nodes[id].why_it_must_stay_on().empty(); });
  if (nodes.empty()) return false;
  const auto overview = inquire(contact);
  return !overview || std::ranges::any_of(nodes, [&](NodeId node) {
    const protocol::NodeReport& report = overview->nodes[node].report;
    const bool is_replaced = generation_of(report.incarnation) > contact.nodes[node].generation();
    return is_replaced || !overview->nodes[node].in_touch ||
           report.cordon == protocol::Cordon::drained;
  });
}

// `then` is left with what this process has to do once it is no launcher any more.
Result<int> follow(const Contact& contact, const AttachOptions& options, net::Task& then) {
  EventLog log = FERRY_TRY(EventLog::open(options.event_log));
  protocol::JobSpec spec = FERRY_TRY(fetch_spec(contact));
  const protocol::tree::Facts facts = FERRY_TRY(inquire(contact)).facts;
  if (options.tag_output) spec.label = protocol::LineLabel::open_mpi;
  if (options.prepend_rank) spec.label = protocol::LineLabel::hydra;

  agent::HostDuty duty;  // on a node of this job, may_be_shut_down() decides
  if (nodes_on_this_host(contact.nodes).empty())
    duty.set(fmt::format("`ferry attach` of job {} runs there, and a shutdown would stop that job",
                         spec.name));
  net::Loop loop;
  Foreground foreground(loop, spec, contact.credentials, std::move(log), facts.launcher);
  foreground.console().let_job_outlast_reader();
  if (options.rest_of_input) foreground.console().declare_rest_of_input();
  const net::Signals signals = Foreground::catch_signals(loop, spec, [&](int number) {
    if (number != SIGTERM || !may_be_shut_down(contact)) return foreground.take_signal(number);
    foreground.leave(
        {128 + SIGTERM,
         "this node may lose power, so SIGTERM ends only this launcher; the job goes on"});
  });
  std::optional<StandbyWatch> watch;
  if (!facts.ending) watch.emplace(loop, spec);
  const int exit_status = foreground.follow();
  if (watch && foreground.detach_outcome() == Console::DetachOutcome::job_over)
    watch->on_job_over();
  if (foreground.has_stepped_down())
    then = std::bind_front(hold_allocation, spec, contact.credentials);
  return exit_status;
}

bool has_files_away(const std::string& job_id) {
  const auto stores = agent::home::read_stores(std::nullopt);
  return stores && std::ranges::any_of(stores->owed(), [&](const auto& store) {
           return agent::format_job_id(store.job) == job_id && store.was_used &&
                  store.stage != protocol::home::StoreStage::settled;
         });
}

// Prints what nodes have saved of the last job with that name or id, and returns its status.
// `is_all` says that no agent has given this command any of the job's output.
Result<std::optional<int>> take_saved_output(const std::string& job, bool is_all) {
  std::optional<agent::SavedOutput> first;
  std::set<Rank> printed;
  for (const agent::SavedOutput& saved : agent::SavedOutput::find_all()) {
    const bool is_named = job.empty() || job == saved.job_name || job == saved.job_id;
    if (first ? saved.job_id != first->job_id : !is_named) continue;
    if (!first && !saved.is_meant_by(job)) {
      say("`ferry attach --job {}` prints what node {} has saved of an earlier job {}",
          saved.job_id, saved.node, saved.job_name);
      continue;
    }
    if (!first) first = saved;
    say("job {} has ended, and node {} was cut off or shut down; its last output follows",
        saved.job_name, saved.node);
    for (const auto& [suffix, fd] : {std::pair(".out", STDOUT_FILENO), {".err", STDERR_FILENO}}) {
      const std::string text = FERRY_TRY(read_file(saved.stem + suffix));
      FERRY_TRY(write_all(fd, as_bytes(text)));
    }
    printed.insert(saved.ranks.begin(), saved.ranks.end());
    saved.remove();
  }
  if (!first) return std::nullopt;
  if (!first->job_exit.reason.empty()) say("{}", first->job_exit.reason);
  int status = first->job_exit.exit_status;
  if (has_files_away(first->job_id)) {
    say("the job's local files may not be at home; `ferry recover` brings them back");
    if (status == 0) status = protocol::exit_stopped_by_ferry;
  }
  for (const Rank rank : printed) first->owed_ranks.erase(rank);
  if (!is_all || first->owed_ranks.empty()) return status;
  say("the last output of rank {} may be missing; if its node has another $FERRY_HOME, run `ferry "
      "attach` there",
      *first->owed_ranks.begin());
  return status == 0 ? protocol::exit_stopped_by_ferry : status;
}

bool is_wholly_saved(JobId job) {
  std::set<Rank> ranks, owed;
  for (const agent::SavedOutput& saved : agent::SavedOutput::find_all()) {
    if (saved.job_id != agent::format_job_id(job)) continue;
    ranks.insert(saved.ranks.begin(), saved.ranks.end());
    owed.insert(saved.owed_ranks.begin(), saved.owed_ranks.end());
  }
  return !owed.empty() && std::ranges::includes(ranks, owed);
}

Result<int> attach_by_name(const AttachArguments& options) {
  const Result<Contact> contact = find_job(options.job);
  Result<int> outcome = contact.and_then([&](const Contact& job) { return attach(job, options); });
  if (!outcome && outcome.error().kind != ErrorKind::job_not_running) return outcome;
  // A node that had no rank may not know how the job has ended.
  const bool prefers_saved =
      outcome == protocol::exit_stopped_by_ferry && is_wholly_saved(contact->credentials.job);
  const std::optional<int> saved_status = FERRY_TRY(take_saved_output(
      outcome ? agent::format_job_id(contact->credentials.job) : options.job, !outcome));
  return (outcome && !prefers_saved) || !saved_status ? outcome : *saved_status;
}

}  // namespace

Result<int> attach(const Contact& contact, const AttachOptions& options) {
  net::Task then;
  Result<int> exit_status = follow(contact, options, then);
  if (then) then();
  return exit_status;
}

Action declare_attach(Syntax& syntax) {
  const auto options = std::make_shared<AttachArguments>();
  syntax.job_option(options->job);
  // These two show whose line it is; no gain in speed. Off, as under mpirun, since they change the
  // output. Turn one on to debug. No journal entry.
  syntax.flag("-l,--prepend-rank", options->prepend_rank, "Begin each line with [RANK]");
  syntax.flag("--tag-output", options->tag_output, "Begin each line with [1,RANK]<stdout>:");
  // Lets rank 0 read on after its launcher has died; no gain in speed. Off, since ferry cannot
  // check that this input follows on the old one, and a wrong one changes the result. Turn it on
  // with exactly the bytes that rank 0 has not got. See journal/output.md.
  syntax.flag("--rest-of-input", options->rest_of_input,
              "Feed rank 0 from this standard input, whatever it has read from so far");
  // Keeps the events beyond the job's end; no gain in speed. Off, since it needs a file. Give one
  // for a detached job. See journal/history.md.
  syntax.option("--event-log", "FILE", options->event_log,
                "Append the job's events to this file, from the first that it remembers");
  return [options]() -> Result<int> {
    const Result<int> outcome = attach_by_name(*options);
    return outcome ? *outcome : give_up(protocol::exit_stopped_by_ferry, outcome.error());
  };
}

}  // namespace ferry::cli
