#include "cli/home/homecoming.h"

#include "agent/home/launch_note.h"
#include "agent/home/left_seals.h"
#include "agent/home/returns_directory.h"
#include "base/log.h"
#include "base/timeouts/home.h"
#include "base/timeouts/rejoin.h"
#include "cli/home/gone_machines.h"
#include "cli/home/launcher_mark.h"
#include "cli/home/role_delivery.h"
#include "cli/launch/places.h"
#include "image/local/in_time.h"
#include "protocol/borrow/roles.h"
#include "protocol/home/store_life.h"

namespace ferry::cli {

using namespace protocol::home;
using agent::home::directories_of;

namespace {

bool bars_first_nodes(const StoreTable& logged, const StoreEntries& waiting) {
  const StoreEntries known = logged.owed();
  return std::ranges::all_of(waiting, [&](const StoreEntry& store) {
    return std::ranges::any_of(known, [&](const StoreEntry& each) {
      return each.first_node == store.first_node && outdates_first_node(each);
    });
  });
}

// Whether `ferry recover` and the next `ferry run` will learn that a node waits for its files.
Result<> check_on_record(const agent::home::Record& record, const StoreEntries& waiting) {
  const auto records = agent::home::read_records(record.job);
  if (std::ranges::none_of(records, [](const auto& each) { return each.has_value(); }))
    FERRY_TRY(agent::home::write_record(record, agent::home::command_writer));
  const StoreTable logged = FERRY_TRY(agent::home::read_stores(record.job));
  if (bars_first_nodes(logged, waiting)) return {};
  return agent::home::append_store_log(record.job, agent::home::command_writer, waiting);
}

// Tells the user if not.
bool is_on_record(const protocol::JobSpec& spec, const StoreTable& stores,
                  const StoreTable& written) {
  StoreEntries waiting = stores.owed();
  std::erase_if(waiting, std::not_fn(outdates_first_node));
  if (waiting.empty()) return true;
  const Result<> checked = image::local::in_time([record = agent::home::record_of(spec), waiting] {
    return check_on_record(record, waiting);
  });
  if (checked || bars_first_nodes(written, waiting)) return true;
  std::set<std::pair<std::string, std::string>> pairs;
  for (const StoreEntry& store : waiting) pairs.emplace(store.first_node, store.holder);
  for (const auto& [first_node, holder] : pairs) {
    say("cannot record that the files of {0} are outdated: {2}; run `ferry recover --host {0},{1}` "
        "before the next job there",
        first_node, holder, checked.error().message);
  }
  return false;
}

// A holder tells of a return or a loss only once, so such a report is not replaced.
bool is_worth_waiting_for(const HolderReport& report, const StoreTable& stores) {
  const auto is_final = [](const Outcome& each) {
    return each.is_done() || each.kind == Outcome::Kind::lost;
  };
  return report.is_silent && std::ranges::none_of(report.outcomes, is_final) &&
         std::ranges::any_of(stores.owed(), [&](const StoreEntry& store) {
           return store.holder == report.holder && store.was_used &&
                  store.stage != StoreStage::arriving && store.stage != StoreStage::settled;
         });
}

}  // namespace

Homecoming::Homecoming(net::Loop& loop, const protocol::JobSpec& spec,
                       const net::Credentials& credentials, const Console& console,
                       bool has_predecessor)
    : loop_(loop),
      spec_(spec),
      credentials_(credentials),
      console_(console),
      has_predecessor_(has_predecessor),
      log_(std::make_shared<agent::home::StoreLog>(spec.id, agent::home::command_writer)),
      mark_(mark_as_launcher(spec.id)),
      record_timer_(loop) {
  record_timer_.every(timeouts::home_record_interval, [this] { note_reports(); });
}

void Homecoming::note_reports() {
  if (log_->is_written()) written_ = log_->ask([](const StoreTable& table) { return table; });
  log_->describe_job(spec_);
  log_->note(console_.reported_stores());
}

// No machine is given up while files go to it, and the runs of a script deliver one at a time.
void Homecoming::take_roles(const RoleLocks& locks, const StoreTable& stores) {
  std::set<std::string> left;
  for (const StoreEntry& store : stores.all()) left.insert(store.first_node);
  RoleLocks::Roles roles;
  for (const protocol::NodeSpec& place : spec_.nodes) {
    if (left.contains(protocol::borrow::first_machine_of(place))) roles.insert(role_of(place));
  }
  net::Timer pause(loop_);
  while (!is_interrupted_ && !locks.try_to_take(roles)) {
    pause.after(timeouts::rejoin_poll_interval, [this] { loop_.stop(); });
    loop_.run();
  }
}

// A node that Slurm has taken out of the allocation is beyond the reach of the job's script too.
CallSetting Homecoming::setting(const StoreTable& stores) const {
  CallSetting setting{without_gone_machines(spec_, stores), credentials_};
  setting.question = {.job = spec_.id, .directories = directories_of(spec_)};
  setting.question.health_check = {spec_.auto_drain_config.health_command,
                                   spec_.parts.front().working_directory, spec_.name};
  setting.outside = nodes_outside_allocation(setting.spec, console_.nodes_in_second_allocations());
  name_possible_heirs(setting.spec, setting.outside, setting.question);
  return setting;
}

// The reports have all stores only if this launcher has seen the whole job go well.
int Homecoming::finish(int job_status) {
  using image::local::in_time;
  record_timer_.cancel();
  record_end_of_run(spec_);
  note_reports();
  log_->flush();
  if (agent::home::needs_launch_note(spec_)) {
    std::ignore = in_time([job = spec_.id] {
      agent::home::remove_launch_note(job);
      return Result<>();
    });
  }
  const StoreEntries reported = log_->ask(&StoreTable::all);
  if (log_->is_written()) written_.merge(reported);
  if (reported.empty() && job_status == 0 && !has_predecessor_) return job_status;
  const auto on_record = in_time([job = spec_.id] { return agent::home::read_stores(job); });
  StoreTable stores = on_record.value_or(StoreTable());
  stores.merge(reported);
  std::optional<RoleLocks> locks;
  if (spec_.agents.launcher == protocol::Launcher::slurm && !stores.all().empty())
    take_roles(locks.emplace(spec_.agents.allocation), stores);
  Verdict verdict = gather(stores, job_status == 0 && !has_predecessor_);
  if (locks && !is_interrupted_) {
    const Result<> recorded = record_delivery(called_.value_or(spec_), stores, reports_);
    if (!recorded) verdict.lines.push_back(recorded.error().message);
    verdict.is_complete &= recorded.has_value();
  }
  note_refilled_nodes(spec_, stores.all());
  for (const std::string& line : verdict.lines) say("{}", line);
  const Result<> updated = on_record.and_then([&](const StoreTable&) {
    return in_time([record = agent::home::record_of(spec_), all = stores.all(),
                    id = spec_.records.id]() -> Result<> {
      using enum agent::home::NodeLogs;
      FERRY_TRY(note_outdated_machines(record, all));
      const bool has_home_of_launch = id == 0 || id == agent::home::id_of_records();
      return agent::home::update_records(record.job, all, has_home_of_launch ? go : stay);
    });
  });
  if (!updated) log_warning("files: the job's record stays: {}", updated.error().message);
  verdict.is_complete &= is_on_record(spec_, stores, written_);
  stores_ = std::move(stores);
  return exit_status_after(verdict, job_status);
}

// They have brought their stores home, and have something to say about that, such as a conflict.
std::set<std::string> Homecoming::nodes_with_news() const {
  std::set<std::string> nodes;
  for (const NodeId node : console_.nodes_with_news_of_files())
    nodes.insert(spec_.nodes.at(node).name);
  return nodes;
}

Verdict Homecoming::gather(StoreTable& stores, bool waits_out_silence) {
  std::set<std::string> names = nodes_with_news();
  for (const StoreEntry& store : stores.open()) {
    if (store.stage != StoreStage::kept) names.insert(store.holder);
  }
  std::vector<NodeId> holders;
  for (NodeId node = 0; node < spec_.node_count(); ++node) {
    if (names.contains(spec_.nodes[node].name)) holders.push_back(node);
  }
  if (holders.empty()) return judge({}, stores, Detail::surprises);
  const CallSetting calls = setting(stores);
  std::optional<Gathering::Reports> reports = ask(holders, calls, stores);
  if (reports && waits_out_silence) wait_for_silent_holders(*reports, stores);
  if (!reports)
    return {{"stopped waiting for the job's local files; `ferry recover` brings them back"}, false};
  Verdict verdict = judge(*reports, stores, Detail::surprises);
  note_homecoming(spec_.agents, verdict, calls.question.heirs);
  called_ = calls.spec;
  reports_ = std::move(*reports);
  return verdict;
}

// Nothing if it is interrupted.
std::optional<Gathering::Reports> Homecoming::ask(const std::vector<NodeId>& holders,
                                                  const CallSetting& calls, StoreTable& stores) {
  std::optional<Gathering::Reports> reports;
  const Gathering gathering(loop_, calls, stores, holders, nodes_with_news(),
                            [&](Gathering::Reports all) {
                              reports = std::move(all);
                              loop_.stop();
                            });
  while (!reports && !is_interrupted_) loop_.run();
  return reports;
}

// Heirs are chosen for all holders at once, so none is asked again once a node has left the
// allocation.
void Homecoming::wait_for_silent_holders(Gathering::Reports& reports, StoreTable& stores) {
  const Instant limit = Clock::now() + spec_.node_timeout;
  for (bool is_first = true; !is_hurried_ && Clock::now() < limit; is_first = false) {
    std::vector<HolderReport*> silent;
    std::vector<NodeId> holders;
    for (HolderReport& report : reports) {
      if (!is_worth_waiting_for(report, stores)) continue;
      silent.push_back(&report);
      holders.push_back(protocol::find_node_or_successor(spec_.nodes, report.holder).value());
    }
    if (silent.empty()) return;
    const CallSetting calls = setting(stores);
    if (!calls.outside.empty()) return;
    if (is_first)
      say("{} has the job's local files and is silent; waiting up to {:g} s", silent[0]->holder,
          to_seconds(spec_.node_timeout));
    net::Timer pause(loop_);
    pause.after(timeouts::home_beat, [this] { loop_.stop(); });
    if (!is_interrupted_) loop_.run();
    pause.cancel();
    std::optional<Gathering::Reports> later = ask(holders, calls, stores);
    if (!later) return;
    for (std::size_t index = 0; index < silent.size(); ++index)
      *silent[index] = std::move(later->at(index));
  }
}

void Homecoming::interrupt() {
  is_interrupted_ = true;
  loop_.stop();
}

}  // namespace ferry::cli
