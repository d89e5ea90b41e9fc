#include "cli/home/outdated_nodes.h"

#include <algorithm>

#include "agent/home/conflict_note.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_log.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/home.h"
#include "cli/home/gone_machines.h"
#include "cli/home/recorded_job.h"
#include "cli/home/replaced_machines.h"
#include "cli/launch/own_host.h"
#include "cli/other_release.h"
#include "image/local/in_time.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "net/callee_state.h"
#include "net/name_cache.h"
#include "net/socket.h"
#include "protocol/home/store_life.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

using agent::home::Record;
using namespace protocol::home;

struct JobOnRecord : RecordedJob {
  StoreTable stores;
  bool lacks_logs = false;  // none can be read
};

struct JobsOnRecord {
  std::vector<JobOnRecord> jobs;
  std::vector<Error> failures;
};

// Both ends of a move and the launcher log each store, so one log that fails hides none.
StoreTable read_sound_logs(JobId job) {
  StoreTable stores;
  const auto paths = agent::home::list_files(job, agent::home::store_log_extension);
  for (const std::string& path : paths.value_or(std::vector<std::string>()))
    stores.merge(agent::home::read_store_log(path).value_or(StoreEntries()));
  return stores;
}

JobsOnRecord read_jobs() {
  JobsOnRecord read;
  for (const Result<RecordedJob>& job : read_recorded_jobs()) {
    const Result<StoreTable> stores = job.and_then(
        [](const RecordedJob& each) { return agent::home::read_stores(each.record.job); });
    if (!stores) read.failures.push_back(stores.error());
    if (!job) continue;
    JobOnRecord& added =
        read.jobs.emplace_back(*job, stores ? *stores : read_sound_logs(job->record.job));
    added.lacks_logs = !stores && added.stores.all().empty();
  }
  return read;
}

// A file server that hangs must not hold up a drain.
Result<JobsOnRecord> read_jobs_in_time() {
  return image::local::in_time([]() -> Result<JobsOnRecord> {
    JobsOnRecord read = read_jobs();
    for (const Error& failure : read.failures) {  // another user's files are not this one's duty
      if (failure.error_number != 0 && failure.error_number != EACCES)
        return tl::unexpected(failure);
    }
    return read;
  });
}

// A record of ferry 0.2 names no first nodes, so any node may be one, even the holder.
bool waits_for(const StoreEntry& store, const Record& record, NodeId node) {
  if (store.first_node.empty()) return true;
  return protocol::find_node_or_successor(std::span(&record.nodes[node], 1), store.first_node)
      .has_value();
}

// Where the ranks of the new job begin.
struct FirstHosts {
  std::set<std::string> names;
  std::set<std::string> ips;
  bool has_this_host = false;
};

FirstHosts find_first_hosts(const protocol::JobSpec& spec) {
  FirstHosts first{.has_this_host = spec.agents.launcher == protocol::Launcher::stand_in};
  std::set<std::string> hosts;
  for (const NodeId node : spec.first_nodes) {
    first.names.insert(spec.nodes[node].name);
    hosts.insert(spec.nodes[node].address.host);
  }
  first.ips = image::local::in_time([hosts]() -> Result<std::set<std::string>> {
                std::set<std::string> ips;
                for (const std::string& host : hosts)
                  ips.insert(net::look_up_now(host).value_or(host));
                return ips;
              }).value_or(hosts);
  // A standing agent at a loopback address stands for a node of its own.
  if (std::erase_if(first.ips, is_loopback_ip) > 0)
    first.has_this_host |= spec.agents.launcher != protocol::Launcher::none;
  return first;
}

std::vector<NodeId> nodes_among(const FirstHosts& first, const Record& record) {
  std::vector<NodeId> nodes =
      first.has_this_host ? nodes_on_this_host(record.nodes) : std::vector<NodeId>();
  for (NodeId node = 0; node < record.nodes.size(); ++node) {
    const protocol::NodeSpec& known = record.nodes[node];
    if (first.names.contains(known.name) || first.ips.contains(known.address.ip_at_launch))
      nodes.push_back(node);
  }
  return nodes;
}

// Those whose places these hosts have had.
std::vector<NodeId> successors_of(const FirstHosts& first, const Record& record) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < record.nodes.size(); ++node) {
    if (std::ranges::any_of(record.nodes[node].former, [&](const auto& machine) {
          return first.names.contains(machine.name) || first.ips.contains(machine.name);
        }))
      nodes.push_back(node);
  }
  return nodes;
}

Result<> refuse(const std::string& node, const Record& record, const StoreEntry& store) {
  return fail(
      "{0} {4} when job {1} ended, so its local files may be outdated; `ferry recover --job {3}` "
      "brings them up to date from {2}, also on an empty disk. If that copy is lost, add --gone "
      "{2}",
      node, record.name, store.holder, agent::format_job_id(record.job),
      store.stage == StoreStage::settled ? "did not answer" : "did not get its files back");
}

Result<> refuse_replaced(const std::string& successor, const Record& record,
                         const StoreEntry& store) {
  return fail(
      "{0} was replaced by {1} in job {2}, so its local files may be outdated; `ferry recover "
      "--job {3}` brings the newer ones to {1}. Start the job there",
      store.first_node, successor, record.name, agent::format_job_id(record.job));
}

// A rerun may be meant to go on from files that the job has only added.
Result<> check_against(const JobOnRecord& job, const FirstHosts& first, bool is_rerun) {
  const StoreEntries owed = job.stores.owed();
  for (const NodeId node : nodes_among(first, job.record)) {
    for (const StoreEntry& store : owed) {
      if ((outdates_first_node(store) || (is_rerun && store.has_changes)) &&
          waits_for(store, job.record, node))
        return refuse(job.record.nodes[node].name, job.record, store);
    }
  }
  for (const StoreEntry& store : owed) {
    const auto successor = protocol::find_node_or_successor(job.record.nodes, store.first_node);
    if (successor && outdates_first_node(store) &&
        (first.names.contains(store.first_node) || first.ips.contains(store.first_node)))
      return refuse_replaced(job.record.nodes[*successor].name, job.record, store);
  }
  return {};
}

// Another node takes the place of one that has left the allocation, and needs its files.
Result<> check_gone_nodes(const JobOnRecord& job, const protocol::AgentOptions& agents) {
  const Record& record = job.record;
  if (agents.launcher != protocol::Launcher::slurm || record.agents.allocation != agents.allocation)
    return {};
  const std::vector<std::string> gone = scheduler::gone_nodes();
  for (const StoreEntry& store : job.stores.owed()) {
    if (!store.was_used || store.stage == StoreStage::settled ||
        std::ranges::count(gone, store.first_node) == 0)
      continue;
    return fail(
        "{0} has left the allocation, and the local files that job {1} had there are still in a "
        "copy on {2}; `ferry recover --job {3} --gone {0}` gives them their names",
        store.first_node, record.name, store.holder, agent::format_job_id(record.job));
  }
  return {};
}

Result<Fd> connect_to_agent(const Contact& contact, NodeId node) {
  net::Loop loop;
  return await<Fd>(loop, [&](auto done) {
    return net::connect_to(loop, contact.nodes[node].address, timeouts::home_dial, done);
  });
}

// Its kernel takes the call, and it does not answer.
bool is_stopped(const Contact& contact, NodeId node) {
  const Result<Fd> socket = connect_to_agent(contact, node);
  if (!socket) return false;
  net::Loop loop;
  const auto reached =
      await<Reached>(loop, [&](auto done) { return reach_agent(loop, contact, {node}, done); });
  return !reached && reached.error().error_number == ETIMEDOUT;
}

bool is_suspended(JobId job, const std::string& name) {
  return std::ranges::any_of(agent::read_contacts(), [&](const Contact& contact) {
    const std::optional<NodeId> node = contact.find_node(name);
    return contact.credentials.job == job && node && is_stopped(contact, *node);
  });
}

JobState state_of(const JobOnRecord& job) {
  if (has_stranded_store(job.stores)) return JobState::over;
  if (is_suspended(job.record.job, job.stores.owed().front().holder)) return JobState::running;
  return state_of_job(job.record.job, job.stores);
}

std::optional<protocol::Serving> ping(const Contact& contact, const std::vector<NodeId>& nodes,
                                      Instant limit = never) {
  net::Loop loop;
  const auto reached = await<Reached>(
      loop, [&](auto done) { return reach_agent(loop, contact, nodes, done, limit); });
  const auto* serving = reached ? std::get_if<protocol::Serving>(&reached->reply) : nullptr;
  return serving != nullptr ? std::optional(*serving) : std::nullopt;
}

// An agent that misses ranks may be the only one that is cut off.
bool do_ranks_run_on_holders(const Contact& contact, const StoreTable& stores) {
  std::set<std::optional<NodeId>> holders;
  for (const StoreEntry& store : stores.owed()) holders.insert(contact.find_node(store.holder));
  return !holders.empty() && std::ranges::all_of(holders, [&](std::optional<NodeId> holder) {
    return holder && ping(contact, {*holder}).value_or(protocol::Serving()).has_running_rank;
  });
}

// The stores stay where they are, since the new job's input may have been staged already.
Result<CallSetting> plan_mere_question(const JobOnRecord& job) {
  const Gather question{.job = job.record.job, .directories = job.record.directories};
  CallSetting setting = FERRY_TRY(plan_calls(job, {}, question));
  setting.only_asks = true;
  return setting;
}

void say_losses(Gathering::Reports reports) {
  for (HolderReport& report : reports) {  // a holder tells of a loss or a conflict only once
    report.failure.reset();
    std::erase_if(report.outcomes, [](const Outcome& each) {
      return each.kind != Outcome::Kind::lost && !each.summary.has_other_in_place;
    });
  }
  for (const std::string& line : judge(reports, {}, Detail::surprises).lines) say("{}", line);
}

Result<> ask_nodes(JobOnRecord& job, JobState state) {
  const Record& record = job.record;
  const CallSetting setting = FERRY_TRY(plan_mere_question(job));
  const Gathering::Reports reports = FERRY_TRY(gather_from_all(setting, job.stores, {}));
  say_losses(reports);
  learn_machines(job, reports);
  if (state != JobState::over) return {};
  FERRY_TRY(note_outdated_machines(record, job.stores.all()));
  FERRY_TRY(agent::home::update_records(record.job, job.stores.all()));
  return note_answers(record, still_unheard(job, reports), job.stores);
}

// The job has left its contact, and nothing listens at its ports on these nodes.
bool have_lost_agents(JobId job, const std::vector<NodeId>& nodes) {
  return std::ranges::any_of(agent::read_contacts(), [&](const Contact& contact) {
    const auto is_closed = [&](NodeId node) {
      const Result<Fd> socket = connect_to_agent(contact, node);
      return !socket && net::is_refusal(socket.error());
    };
    return contact.credentials.job == job && std::ranges::max(nodes) < contact.nodes.size() &&
           std::ranges::all_of(nodes, is_closed);
  });
}

// A receipt in the log of one of these first nodes shows that the job has ended. Otherwise only a
// call to each other node does, which waits for those that are off. Returns whether all is known.
Result<bool> ask_for_receipts(JobOnRecord& job, const std::vector<NodeId>& nodes) {
  std::vector<NodeId> asked;
  std::vector<NodeId> unheard;
  for (const NodeId node : job.unheard.value_or(std::vector<NodeId>()))
    (std::ranges::count(nodes, node) > 0 ? asked : unheard).push_back(node);
  if (asked.empty() || !job.stores.open().empty() || !have_lost_agents(job.record.job, asked))
    return false;
  const CallSetting setting = FERRY_TRY(plan_mere_question(job));
  const Gathering::Reports reports = FERRY_TRY(gather_from(asked, setting, job.stores, {}));
  say_losses(reports);
  const auto is_receipt = [](const StoreEntry& entry) {
    return entry.is_whole_copy() && entry.stage == StoreStage::given_up;
  };
  if (!std::ranges::all_of(reports, &HolderReport::has_answered) || !job.stores.open().empty() ||
      std::ranges::none_of(job.stores.all(), is_receipt))
    return false;
  FERRY_TRY(note_answers(job.record, unheard, job.stores));
  return true;
}

// For a job that has ended with no launcher, on nodes that have their own $FERRY_HOME.
Result<> complete_record(JobOnRecord& job, const FirstHosts& first) {
  if (!job.unheard) return {};
  std::vector<NodeId> nodes = nodes_among(first, job.record);
  std::ranges::copy(successors_of(first, job.record), std::back_inserter(nodes));
  const auto is_heard = [&](NodeId node) {  // a successor lacks the log of its place
    return job.record.nodes[node].former.empty() ? std::ranges::count(*job.unheard, node) == 0
                                                 : job.unheard->empty();
  };
  if (check_against(job, first, true)) std::erase_if(nodes, is_heard);
  if (nodes.empty() || FERRY_TRY(ask_for_receipts(job, nodes))) return {};
  const JobState state = state_of_job(job.record.job, job.stores);
  if (state == JobState::running || is_suspended(job.record.job, job.record.nodes[nodes[0]].name))
    return {};
  job.is_served = state == JobState::ending;  // until then, its own agents refuse
  return ask_nodes(job, state);
}

// Only the first nodes need answer. Their holders are then told, so that the copies go.
Result<> read_seals(JobOnRecord& job, const FirstHosts& first) {
  StoreEntries waiting = job.stores.owed();
  std::erase_if(waiting, std::not_fn(awaits_only_seal));
  const auto is_named_by = [&](std::string StoreEntry::* role, NodeId node) {
    return std::ranges::count(waiting, job.record.nodes[node].name, role) > 0;
  };
  std::set<NodeId> nodes;
  for (const NodeId node : nodes_among(first, job.record)) {
    if (is_named_by(&StoreEntry::first_node, node)) nodes.insert(node);
  }
  if (nodes.empty()) return {};
  CallSetting setting = FERRY_TRY(plan_mere_question(job));
  setting.question.awaiting_seals = waiting;
  say_losses(FERRY_TRY(gather_from({nodes.begin(), nodes.end()}, setting, job.stores, {})));
  std::erase_if(waiting,
                [&](const auto& store) { return awaits_only_seal(job.stores.latest(store)); });
  std::vector<NodeId> holders;
  for (NodeId node = 0; node < job.record.nodes.size(); ++node) {
    if (is_named_by(&StoreEntry::holder, node)) holders.push_back(node);
  }
  setting.question.awaiting_seals.clear();
  if (!holders.empty()) say_losses(FERRY_TRY(gather_from(holders, setting, job.stores, {})));
  return agent::home::update_records(job.record.job, job.stores.all());
}

bool is_silent(JobId job, Instant limit) {
  return std::ranges::none_of(agent::read_contacts(), [&](const Contact& contact) {
    return contact.credentials.job == job &&
           (is_of_other_release(contact) || ping(contact, contact.all_nodes(), limit));
  });
}

// The jobs of which no record can be read, unless their logs show that no node waits.
Result<std::set<JobId>> find_unknown_jobs(const JobsOnRecord& read) {
  std::set<JobId> jobs;
  for (const auto& path : FERRY_TRY(agent::home::list_files({}, agent::home::record_extension))) {
    const std::string name = image::last_name_of(path);
    if (const auto job = parse_number<JobId>(name.substr(0, name.find('.')), 16)) jobs.insert(*job);
  }
  for (const JobOnRecord& job : read.jobs) jobs.erase(job.record.job);
  std::erase_if(jobs, [](JobId job) {
    const StoreTable logged = read_sound_logs(job);
    return !logged.all().empty() && std::ranges::none_of(logged.owed(), outdates_first_node);
  });
  return jobs;
}

// Files that cannot be read are only named if the other writers' tell enough.
Result<> check_readable(const JobsOnRecord& read, const protocol::JobSpec& spec) {
  for (const Error& failure : read.failures)
    say("an earlier job may have left outdated files: {}", failure.message);
  if (read.failures.empty()) return {};
  std::set<JobId> jobs = FERRY_TRY(find_unknown_jobs(read));
  for (const JobOnRecord& job : read.jobs) {
    if (job.lacks_logs && !nodes_among(find_first_hosts(spec), job.record).empty())
      jobs.insert(job.record.job);
  }
  for (const JobId job : jobs) {
    if (state_of_job(job) == JobState::running) continue;
    return fail(
        "cannot tell whether job {0} has left outdated files; make {1}/{0}.* readable, or remove "
        "those files and run `ferry recover --host` with that job's nodes",
        agent::format_job_id(job), agent::home::records_directory());
  }
  return {};
}

bool may_be_only_copy(const StoreEntry& store) {
  return !store.is_whole_copy() && store.was_used;
}

std::string describe_wait(const StoreEntry& store, const Record& record) {
  return fmt::format("{} has files of job {} that are not at home yet; run `ferry recover`",
                     store.path, record.name);
}

}  // namespace

// An agent tells a caller with only a ticket no more than that it serves the job.
JobState state_of_job(JobId job, const StoreTable& stores) {
  for (Contact contact : agent::read_contacts()) {
    if (contact.credentials.job != job) continue;
    std::optional<protocol::Serving> serving = ping(contact, contact.all_nodes());
    if (serving && contact.credentials.is_ticket) {
      contact = with_key(contact).value_or(contact);
      serving = ping(contact, contact.all_nodes());
    }
    if (!serving && is_served_by_other_release(contact)) {
      // A standing agent of that release refuses this one, whether or not it serves the job.
      const Result<bool> has_ended = has_ended_in_other_release(contact);
      if (!has_ended) return JobState::in_doubt;
      return *has_ended ? JobState::ending : JobState::running;
    }
    if (!serving) continue;
    if (serving->has_ended) return JobState::ending;
    return !serving->misses_ranks || do_ranks_run_on_holders(contact, stores) ? JobState::running
                                                                              : JobState::in_doubt;
  }
  return JobState::over;
}

std::string describe_doubt(const Record& record) {
  return fmt::format(
      "job {0} has lost touch with some ranks, so the local files of its first nodes "
      "may be outdated. If it will not go on, "
      "run `ferry stop --job {1}`, and then `ferry recover`",
      record.name, agent::format_job_id(record.job));
}

bool has_stranded_store(const StoreTable& stores) {
  return std::ranges::any_of(
      stores.owed(), [](const StoreEntry& store) { return store.stage >= StoreStage::stranded; });
}

std::string find_waiting_store() {
  using image::local::in_time;
  const auto jobs = read_jobs_in_time();
  if (!jobs) {
    return fmt::format("it may have files of an ended job, and {} cannot be read: {}",
                       agent::home::records_directory(), jobs.error().message);
  }
  for (const JobOnRecord& job : jobs->jobs) {
    std::set<std::string> names;
    for (const NodeId node : nodes_on_this_host(job.record.nodes))
      names.insert(job.record.nodes[node].name);
    for (const StoreEntry& store : job.stores.owed()) {
      if (!may_be_only_copy(store) || !names.contains(store.holder)) continue;
      const auto is_absent = [path = store.path] {
        return Result<bool>(image::local::is_absent(path));
      };
      if (in_time(is_absent).value_or(false)) continue;
      if (state_of(job) == JobState::running) break;
      return describe_wait(store, job.record);
    }
  }
  return "";
}

std::string find_waiting_store(JobId own, const IsHolder& is_holder, Instant limit) {
  for (const JobOnRecord& job : read_jobs().jobs) {
    const Record& record = job.record;
    if (record.job == own || record.agents.launcher == protocol::Launcher::stand_in) continue;
    for (const StoreEntry& store : job.stores.owed()) {
      const auto holder = std::ranges::find(record.nodes, store.holder, &protocol::NodeSpec::name);
      if (!may_be_only_copy(store) || store.stage == StoreStage::settled ||
          holder == record.nodes.end() || !is_holder(*holder))
        continue;
      if (!is_silent(record.job, limit) && state_of(job) == JobState::running) break;
      return fmt::format("{}. If that copy is lost, add --job {} --gone {}",
                         describe_wait(store, record), agent::format_job_id(record.job),
                         store.holder);
    }
  }
  return "";
}

// It waits for a file server that stalls, as the launch must anyway to write the job's contact.
Result<> check_up_to_date(const protocol::JobSpec& spec) {
  JobsOnRecord read = read_jobs();
  FERRY_TRY(check_readable(read, spec));
  std::vector<Outcome> conflicts = agent::home::read_conflict_notes();
  if (read.jobs.empty() && conflicts.empty()) return check_replaced_machines(spec);
  const FirstHosts first = find_first_hosts(spec);
  std::erase_if(conflicts, [&](const Outcome& each) {
    return !first.names.contains(each.successor.empty() ? each.first_node : each.successor);
  });
  say_losses({{.outcomes = conflicts}});
  for (JobOnRecord& job : read.jobs) {
    if (const Result<> asked =
            complete_record(job, first).and_then([&] { return read_seals(job, first); });
        !asked)
      say("job {} may have left outdated files: {}", job.record.name, asked.error().message);
    Result<> checked = check_against(job, first, agent::home::is_rerun(spec, job.record));
    if (checked) checked = check_gone_nodes(job, spec.agents);
    const JobState state = checked ? JobState::running : state_of(job);
    if (state == JobState::in_doubt) return fail("{}", describe_doubt(job.record));
    if (state != JobState::running) return checked;
  }
  return check_replaced_machines(spec);
}

}  // namespace ferry::cli
