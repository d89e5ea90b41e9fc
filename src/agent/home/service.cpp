#include "agent/home/service.h"

#include <algorithm>

#include "agent/health_command_line.h"
#include "agent/home/launch_note.h"
#include "agent/home/real_path_users.h"
#include "agent/home/store_links.h"
#include "agent/home/store_notes.h"
#include "agent/outside_helper.h"
#include "base/random.h"
#include "base/timeouts/health.h"
#include "base/timeouts/home.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "protocol/borrow/roles.h"
#include "scheduler/allocation.h"

namespace ferry::agent::home {

using image::home::Site;

namespace {

void note_use(StoreLog& log, const image::local::Store& store) {
  for (const image::local::StoredRoot& root : store.roots()) {
    if (root.record.was_unused && store.is_still_empty(root)) continue;
    link_store(root.directory, false);
    if (!root.record.was_unused) continue;
    StoreEntry entry = entry_of(root, log.writer(), StoreStage::live);
    entry.was_used = true;
    log.note({entry});
  }
}

// A command may get only this node's log, which must then wait for no copy of these ranks. The
// entries of the stores themselves stay the holder's to close.
void note_receipt(StoreLog& log, const std::vector<protocol::home::RankEpoch>& ranks,
                  const Summary& summary) {
  if (summary.conflict_count > 0 || summary.needs_store || summary.is_at_risk ||
      !summary.unproven_roots.empty())
    return;
  const auto is_back = [&](const auto& user) {
    return std::ranges::any_of(ranks, [&](const auto& back) {
      return back.rank == user.rank && back.epoch >= user.epoch;
    });
  };
  for (const StoreEntry& copy : log.ask(&StoreTable::owed)) {
    if (!copy.ranks.empty() && std::ranges::all_of(copy.ranks, is_back))
      log.note({at_stage(copy, StoreStage::given_up)});
  }
}

Message answer_of(const Result<Summary>& summary) {
  return summary ? Message(Applied{*summary}) : Refused{summary.error().message};
}

}  // namespace

Service::Service(net::Loop& loop, net::Task on_change)
    : loop_(loop),
      on_change_(std::move(on_change)),
      telling_mark_(mark_as_telling()),
      inbox_(loop),
      outbox_(loop, inbox_, std::bind_front(&Service::tenure_of, this)) {}

Service::~Service() {
  for (const CallerPointer& caller : callers_) {
    if (caller->stream) caller->stream->cancel();
  }
}

void Service::begin_job(const protocol::JobSpec& spec, NodeId self, const Authority& authority,
                        bool from_launch, EarlyHost early_host) {
  jobs_.erase(spec.id);
  KnownJob& job = jobs_.try_emplace(spec.id, loop_, self).first->second;
  job.log = log_of(spec.id, spec.nodes[self].name);
  job.first_nodes = spec.first_nodes;
  job.authority = authority;
  job.from_launch = from_launch;
  job.early_host = std::move(early_host);
  job.is_borrowed = spec.agents.launcher == protocol::Launcher::slurm &&
                    scheduler::in_allocation() && !from_launch &&
                    spec.nodes[self].allocation.empty() &&
                    scheduler::own_allocation() != spec.agents.allocation;
  job.was_lent = spec.rejoin_config.borrows && spec.nodes[self].generation() > 0;
  job.serves_script = job.was_lent && !spec.nodes[self].allocation.empty();
  job.directories = directories_of(spec);
  // A loss of power may have brought back what an aborted move had removed. The search clears that.
  if (!from_launch && spec.agents.launcher != protocol::Launcher::stand_in) {
    net::Worker(loop_).run([scope = scope_of_search(directories_of(spec))] {
      std::ignore = catching([&] { return image::local::find_stores(scope); });
    });
  }
  if (from_launch && needs_launch_note(spec)) {
    net::Worker(loop_).run(
        [id = spec.id, self, has_own_records = job.has_own_records, log = job.log] {
          *has_own_records = !strike_from_launch_note(id, {self});
          if (!*has_own_records) log->note_home_of_launch();
        });
  }
  note_nodes(spec);
}

void Service::note_nodes(const protocol::JobSpec& spec) {
  KnownJob& job = jobs_.at(spec.id);
  job.nodes.clear();
  for (const protocol::NodeSpec& node : protocol::borrow::as_homes(spec))
    job.nodes.push_back({.name = node.name, .address = node.address, .former = node.former});
  job.log->describe_job(spec);
}

// A store that is lost while it is empty is no loss, so the log must know when it no longer is.
void Service::note_stores(JobId id, const Outbox::Stores& stores) {
  KnownJob& job = jobs_.at(id);
  if (!job.early_rounds && !job.is_brought_back && !stores.empty())
    job.early_rounds = std::make_unique<EarlyRounds>(
        loop_, id, job.authority, job.early_host, std::bind_front(early_home_of, std::cref(job)));
  if (job.early_rounds) job.early_rounds->note_stores(stores);
  if (job.is_brought_back || stores.empty()) return job.use_check.cancel();
  const std::vector<std::weak_ptr<image::local::Store>> watched(stores.begin(), stores.end());
  const auto check = [log = job.log, watched] {
    log->note({});
    for (const auto& weak : watched) {
      if (const auto store = weak.lock()) note_use(*log, *store);
    }
  };
  check();
  job.use_check.every(timeouts::home_record_interval, check);
}

// It has all ranks of a group, none of them has moved on, and no move is in doubt.
bool Service::is_only_copy(const KnownJob& job, const image::local::Store& store) {
  const StoreEntry copy = copy_of(*job.log, store);
  if (copy.ranks.empty()) return false;
  const NodeId first_node = job.first_nodes.at(copy.ranks.front().rank);
  return std::ranges::count(job.first_nodes, first_node) == std::ssize(copy.ranks) &&
         job.log->ask([&](const StoreTable& table) {
           return table.count_departed(copy) == 0 &&
                  std::ranges::count(table.owed(), StoreStage::arriving, &StoreEntry::stage) == 0;
         });
}

// A successor has files of its own, and gets the group's only at the end.
std::optional<FirstNode> Service::early_home_of(const KnownJob& job,
                                                const image::local::Store& store,
                                                const image::local::StoredRoot& root) {
  if (!is_only_copy(job, store)) return std::nullopt;
  const FirstNode& first =
      job.nodes[job.first_nodes.at(copy_of(*job.log, store).ranks.front().rank)];
  return first.name == root.record.home_node && first.former.empty() ? std::optional(first)
                                                                     : std::nullopt;
}

net::Pending Service::bring_back(JobId id, const Outbox::Stores& stores, net::Task done) {
  note_stores(id, stores);
  KnownJob& job = jobs_.at(id);
  job.is_brought_back = true;
  job.use_check.cancel();
  job.early_rounds.reset();
  for (const auto& store : stores)
    outbox_.add(store, job.log->writer(), is_only_copy(job, *store), job.nodes_at_risk);
  outbox_.stop_watching(stores, [this, id] { note_ranks_gone(id); });
  const auto waiter = std::make_shared<net::Task>(std::move(done));
  std::vector<FirstNode> homes = job.nodes;
  if (job.is_borrowed) homes.erase(homes.begin() + job.self);
  outbox_.run({.authority = job.authority,
               .self = job.nodes[job.self].name,
               .gather = {id, std::move(homes)},
               .done = [this, weak = std::weak_ptr(waiter)](const Result<>&) {
                 if (const auto task = weak.lock()) (*task)();
                 on_change_();
               }});
  return waiter;
}

void Service::note_ranks_gone(JobId id) {
  if (!knows(id) || std::exchange(jobs_.at(id).is_still, true)) return;
  for (const CallerPointer& caller : callers_) {
    if (caller->brought.job == id) give_ticket(*caller);
  }
}

void Service::end_job(JobId id) {
  note_ranks_gone(id);
  jobs_.at(id).use_check.cancel();
  jobs_.at(id).early_rounds.reset();
  jobs_.at(id).real_paths_mark = Fd();
  jobs_.at(id).has_ended = true;
  jobs_.at(id).expiry.after(timeouts::home_linger, [this, id] {
    if (!callers_.empty() || outbox_.is_busy()) return end_job(id);
    jobs_.at(id).log.reset();
    outbox_.forget_done(id);
    inbox_.forget(id);
    jobs_.erase(id);
    on_change_();
  });
}

bool Service::is_needed() const {
  return !std::ranges::all_of(callers_, &Caller::is_early) || inbox_.is_busy() ||
         outbox_.is_busy() || std::ranges::any_of(jobs_, [this](const auto& job) {
           return job.second.awaits_command || has_news(job.first);
         });
}

bool Service::has_news(JobId job) const {
  return knows(job) && !jobs_.at(job).was_asked &&
         std::ranges::any_of(outbox_.outcomes(job), [](const Outcome& outcome) {
           return outcome.kind != Outcome::Kind::returned || outcome.summary.conflict_count > 0 ||
                  !outcome.successor.empty();
         });
}

void Service::note_real_paths(JobId id, bool are_in_use) {
  Duration& left = jobs_.at(id).ranks_left;
  left = are_in_use ? Duration::max() : std::min(left, unix_time());
  Fd& mark = jobs_.at(id).real_paths_mark;
  if (!are_in_use) mark = Fd();
  if (are_in_use && !mark) mark = mark_use_of_real_paths(id);
}

image::home::Tenure Service::tenure_of(JobId job) const {
  if (!knows(job)) return {Site::regained};
  const KnownJob& known = jobs_.at(job);
  return {.site = known.from_launch ? Site::kept : Site::regained,
          .ranks_left = known.from_launch ? known.ranks_left : Duration(),
          .work_directories = known.directories,
          .has_own_place = std::ranges::count(known.first_nodes, known.self) > 0,
          .was_lent = !known.from_launch && known.was_lent,
          .serves_script = !known.from_launch && known.serves_script};
}

void Service::note_risk(JobId id, bool is_at_risk) {
  jobs_.at(id).is_at_risk = is_at_risk;
}

void Service::note_first_nodes_at_risk(JobId id, std::set<std::string> nodes) {
  jobs_.at(id).nodes_at_risk = std::move(nodes);
}

void Service::adopt(std::shared_ptr<net::Connection> connection,
                    const net::Credentials& credentials, const protocol::home::Hello& hello) {
  if (const auto job = jobs_.find(credentials.job); job != jobs_.end()) {
    const std::string& self = job->second.nodes[job->second.self].name;
    if (hello.node != self)
      return connection->send(net::Topic::home, Message(Refused{"its address leads to " + self}));
  }
  const Authority authority = knows(credentials.job) ? jobs_.at(credentials.job).authority
                                                     : Authority{credentials, hello.permit};
  const CallerPointer& caller = callers_.emplace_back(new Caller{authority, hello.node});
  caller->is_early = hello.is_early;
  const std::weak_ptr weak(caller);
  caller->line.emplace(
      loop_, std::move(connection),
      [this, weak](const Message& message) { hear(weak.lock(), message); },
      [this, weak](const Error&) { drop(weak.lock()); });
}

void Service::hear(const CallerPointer& caller, const Message& message) {
  if (const auto* question = std::get_if<Gather>(&message)) return gather(caller, *question);
  if (std::holds_alternative<AwaitReturn>(message)) {
    caller->is_holder = caller->awaits_return = true;
    return answer_those_who_wait();
  }
  const auto* bring = std::get_if<Bring>(&message);
  if (bring == nullptr) return;
  caller->is_holder = true;
  if (!bring->early_root.empty()) {
    caller->brought = *bring;
    return takes_early_copies(bring->job)
               ? give_ticket(*caller)
               : caller->line->send(
                     Refused{"its job is ending, or ranks move or work in its files"});
  }
  // Only a command knows whether the first allocation lasts, whose script needs the files there.
  if (bring->is_unasked && knows(bring->job) && jobs_.at(bring->job).is_borrowed) {
    jobs_.at(bring->job).awaits_command = true;
    return caller->line->send(
        Refused{"it is in a second allocation, which ends with the job", true});
  }
  if (bring->is_unasked && (!knows(bring->job) || jobs_.at(bring->job).has_ended))
    return caller->line->send(Refused{"its agent no longer serves the job", true});
  caller->brought = *bring;
  if (bring->traces) return inbox_.look_for(*bring->traces, answer_to(caller));
  if (!knows(bring->job) && !bring->health_check.command.empty() && !bring->receipts.drops_copy)
    return check_health(*caller);
  if (!knows(bring->job) || jobs_.at(bring->job).is_still) return give_ticket(*caller);
  caller->patience.emplace(loop_).after(timeouts::home_ranks_end,
                                        [waiting = caller.get()] { give_ticket(*waiting); });
}

bool Service::takes_early_copies(JobId job) const {
  return knows(job) && !jobs_.at(job).is_still && jobs_.at(job).ranks_left != Duration::max() &&
         !jobs_.at(job).early_host.is_moving();
}

Inbox::EarlyPlace Service::early_place_of(JobId id, const std::string& root) const {
  const KnownJob& job = jobs_.at(id);
  return {root,
          image::local::seal_id(id, job.nodes[job.self].name),
          {!job.early_host.rank_processes().empty(), job.early_host.free_memory_bytes}};
}

// The holder's own check does not see a move of other ranks to this node.
void Service::receive_early(const CallerPointer& caller) {
  const JobId id = caller->brought.job;
  if (!takes_early_copies(id)) return caller->line->send(Refused{"its job is ending or moving"});
  KnownJob& job = jobs_.at(id);
  if (job.early_roots.empty())
    job.early_check.after(timeouts::early_interval, [this, id] { tend_early_copies(id, ""); });
  job.early_roots.insert(caller->brought.early_root);
  caller->patience.emplace(loop_).every(timeouts::early_yield, [this, id, each = caller.get()] {
    if (knows(id) && !jobs_.at(id).is_still && jobs_.at(id).early_host.is_moving())
      each->stream->cancel();
  });
  inbox_.receive_early(early_place_of(id, caller->brought.early_root), caller->stream,
                       [weak = std::weak_ptr(caller)](const Result<Summary>& summary) {
                         if (const CallerPointer sender = weak.lock())
                           sender->line->send(answer_of(summary));
                       });
}

// One root after another, with pauses that keep this to a small part of the time.
void Service::tend_early_copies(JobId id, const std::string& last_root) {
  static constexpr int pause_per_check = 100;
  const KnownJob& job = jobs_.at(id);
  if (job.is_still) return;
  const auto next = job.early_roots.upper_bound(last_root);
  const std::string root = next != job.early_roots.end() ? *next : *job.early_roots.begin();
  inbox_.tend_early(early_place_of(id, root), [this, id, root, began = Clock::now()](
                                                  const Result<Summary>& summary) {
    if (!knows(id) || jobs_.at(id).is_still) return;
    KnownJob& known = jobs_.at(id);
    if (summary && !summary->paths.empty()) {
      std::vector<std::string> files;
      for (const std::string& path : summary->paths)
        files.push_back(image::local::joined(root, path) + " (ranks there need its room)");
      known.early_host.tell_of_outdated(known.nodes[known.self].name, files);
    }
    known.early_check.after(std::clamp((Clock::now() - began) * pause_per_check,
                                       timeouts::early_interval, timeouts::early_retry),
                            [this, id, root] { tend_early_copies(id, root); });
  });
}

// A launcher's first question may be followed by others, so its line must have closed.
void Service::answer_those_who_wait() {
  for (const CallerPointer& caller : callers_) {
    const JobId job = caller->authority.credentials.job;
    const bool is_awaited = knows(job) && !jobs_.at(job).was_asked &&
                            std::ranges::any_of(outbox_.outcomes(job), &Outcome::is_undelivered);
    if (!is_awaited && std::exchange(caller->awaits_return, false))
      caller->line->send(Gathered{outbox_.outcomes(job)});
  }
}

// As during the job, a command that hangs has failed, and one that cannot be run has not.
void Service::check_health(Caller& caller) {
  caller.brought.receipts.is_at_risk = true;
  caller.patience.emplace(loop_).after(timeouts::health_command,
                                       [&caller] { give_ticket(caller); });
  const auto& [command, directory, job_name] = caller.brought.health_check;
  caller.health_check = run_on_node(
      loop_, health_command_line(command, directory, job_name, caller.self),
      [&caller](const Result<std::string>& output) {
        caller.brought.receipts.is_at_risk = !output && output.error().error_number == 0;
        give_ticket(caller);
      });
}

void Service::give_ticket(Caller& caller) {
  if (caller.ticket != 0) return;
  caller.ticket = random_number();
  caller.line->send(Ticket{caller.ticket});
}

// After a failure the stream stays open until the line closes, so that the sender hears the reason
// first.
void Service::offer_stream(std::uint64_t ticket, std::unique_ptr<Stream>& stream) {
  const auto found = std::ranges::find(callers_, ticket, &Caller::ticket);
  if (ticket == 0 || found == callers_.end() || (*found)->stream) return;
  Caller& caller = **found;
  caller.stream = std::move(stream);
  const JobId job = caller.brought.job;
  if (!caller.brought.early_root.empty()) return receive_early(*found);
  Inbox::Address address{job, caller.self, tenure_of(job),
                         history_prefix(caller.brought, caller.self)};
  if (!caller.brought.gone_node.empty())
    address = {job, caller.brought.gone_node, {Site::foreign}, address.history_prefix};
  if (address.tenure.work_directories.empty())
    address.tenure.work_directories = caller.brought.directories;
  address.tenure.is_heir = caller.brought.is_for_heir;
  address.tenure.allocation_began = caller.brought.allocation_began;
  if (knows(job)) caller.brought.receipts.is_at_risk = jobs_.at(job).is_at_risk;
  inbox_.receive(caller.self, address, caller.brought.receipts, caller.stream, answer_to(*found));
}

Inbox::OnDone Service::answer_to(const CallerPointer& caller) {
  return [this, job = caller->brought.job, ranks = caller->brought.ranks,
          weak = std::weak_ptr(caller)](Result<Summary> summary) {
    if (summary && knows(job)) summary->is_at_risk |= jobs_.at(job).is_at_risk;
    if (summary && knows(job) &&
        (*jobs_.at(job).has_own_records || jobs_.at(job).log->has_restored_launch_note()))
      note_receipt(*jobs_.at(job).log, ranks, *summary);
    if (const CallerPointer sender = weak.lock()) sender->line->send(answer_of(summary));
    on_change_();
  };
}

void Service::gather(const CallerPointer& caller, const Gather& question) {
  const auto job_here = jobs_.find(caller->authority.credentials.job);
  const bool has_handed_in =
      job_here != jobs_.end() && (job_here->second.is_brought_back ||
                                  (question.precedes_launcher && job_here->second.is_still));
  if (job_here != jobs_.end() && !job_here->second.has_ended && !has_handed_in)
    return caller->line->send(Refused{"its agent has not finished the job"});
  // An earlier agent of this node may have left the store of ranks that had exited.
  const bool searches = !(has_handed_in && job_here->second.from_launch);
  caller->question = question;
  outbox_.run({caller->authority, caller->self, question, true, searches,
               [this, weak = std::weak_ptr(caller), job = question.job](const Result<>& searched) {
                 if (const CallerPointer asker = weak.lock()) {
                   asker->line->send(
                       searched ? Message(Gathered{outbox_.outcomes(job), outbox_.entries(job),
                                                   outbox_.machines(), outbox_.old_files()})
                                : Refused{searched.error().message});
                 }
                 on_change_();
               },
               [weak = std::weak_ptr(caller)] { return weak.expired(); }});
}

void Service::drop(const CallerPointer& caller) {
  if (caller->stream) caller->stream->cancel();
  if (const auto& question = caller->question; question && !question->precedes_launcher) {
    outbox_.forget_done(question->job);
    if (question->job && knows(*question->job)) jobs_.at(*question->job).was_asked = true;
  }
  if (const JobId job = caller->authority.credentials.job; !caller->is_holder && knows(job))
    jobs_.at(job).awaits_command = false;
  callers_.remove(caller);
  answer_those_who_wait();
  on_change_();
}

}  // namespace ferry::agent::home
