#include "agent/home/outbox.h"

#include <algorithm>
#include <ranges>

#include "agent/home/conflict_note.h"
#include "agent/home/real_path_users.h"
#include "agent/home/receipts.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_notes.h"
#include "agent/home/traces.h"
#include "base/log.h"
#include "image/files/sync.h"
#include "image/local/in_time.h"
#include "image/local/older_files.h"

namespace ferry::agent::home {
namespace {

namespace local = image::local;
using image::home::Parcel;
using image::home::Site;
using Kind = Outcome::Kind;

// A root whose disk at home has failed waits as for a silent node. It gets no mark, since its files
// have no names here.
void hold_back(const std::string& root, StoreLog& log, std::vector<local::StoredRoot>& roots,
               std::shared_ptr<const Parcel>& parcel) {
  const auto held =
      std::ranges::find_if(roots, [&](const auto& each) { return each.record.root == root; });
  if (held == roots.end()) return;
  StoreEntry entry = entry_of(*held, log.writer(), StoreStage::settled);
  entry.was_used = true;
  entry.outdates_nothing = std::ranges::none_of(*parcel, [&](const auto& each) {
    return each.stored.record.root == root && left_with_output(each);
  });
  log.note({entry});
  roots.erase(held);
  Parcel rest = *parcel;
  std::erase_if(rest, [&](const auto& each) { return each.stored.record.root == root; });
  parcel = std::make_shared<Parcel>(std::move(rest));
}

// The roots whose files may have a name on no node.
Parcel still_nameless(const Parcel& parcel, Receipt receipt, const Summary& summary) {
  Parcel nameless;
  std::ranges::copy_if(parcel, std::back_inserter(nameless), [&](const auto& root) {
    return receipt == Receipt::deferred ||
           std::ranges::count(summary.unproven_roots, root.stored.record.root) > 0;
  });
  return nameless;
}

Parcel after_receipt(Parcel parcel) {
  for (image::home::SurveyedRoot& root : parcel) root.versions.has_had_receipt = true;
  return parcel;
}

void note_only_versions(StoreLog& log, const Parcel& parcel) {
  for (const image::home::SurveyedRoot& root : parcel) {
    StoreEntry entry = entry_of(root.stored, log.writer(), StoreStage::live);
    entry.has_only_version = true;
    log.note({entry});
  }
}

// After a loss of power before the receipt, the store is delivered again, and must not be older
// than what the first node has by then. A disk that fails is one more reason to send the files.
void sync_changes(const Parcel& parcel) {
  std::set<std::string> trees;
  for (const image::home::SurveyedRoot& root : parcel) {
    if (root.has_changes) trees.insert(local::held_path(root.stored.tree()));
  }
  if (const auto synced = image::sync_mount_points(trees); !synced)
    log_warning("files: {}", synced.error().message);
}

bool awaits_store_of(JobId job, const Gather& gather) {
  return std::ranges::any_of(gather.stores, [job](const StoreEntry& entry) {
    return entry.job == job && entry.stage < StoreStage::given_up;
  });
}

}  // namespace

Outbox::Outbox(net::Loop& loop, Inbox& inbox, std::function<image::home::Tenure(JobId)> tenure_of)
    : loop_(loop), inbox_(inbox), tenure_of_(std::move(tenure_of)), next_(loop) {}

net::FileWorker& Outbox::worker() {
  return worker_ ? *worker_ : worker_.emplace(loop_);
}

const std::shared_ptr<StoreLog>& Outbox::log_of(JobId job, const std::string& self) {
  std::shared_ptr<StoreLog>& log = logs_[job];
  if (!log) log = std::make_shared<StoreLog>(job, self);
  return log;
}

// A root that the group first met on a later node has that node as its first.
void Outbox::add(const std::shared_ptr<local::Store>& store, const std::string& self,
                 bool is_only_copy, const std::set<std::string>& nodes_at_risk) {
  std::map<std::string, Item> by_first_node;
  for (const local::StoredRoot& root : store->roots()) {
    Item& item = by_first_node[root.record.home_node];
    item.outcome.job = root.record.job;
    item.outcome.first_node = root.record.home_node;
    item.outcome.left_home = root.record.left_home;
    item.outcome.reason = "its first node is not among those that were named";
    item.outcome.copies.push_back(root.tree());
    item.roots.push_back(root);
    item.store = store;
    item.is_only_copy = is_only_copy;
    item.is_at_risk =
        root.record.home_node != self && nodes_at_risk.contains(root.record.home_node);
    item.log = log_of(root.record.job, self);
  }
  for (auto& [node, item] : by_first_node) items_.push_back(std::move(item));
}

void Outbox::stop_watching(const Stores& stores, const net::Task& done) {
  worker().run(
      [stores]() -> Result<> {
        for (const auto& store : stores) store->stop_watching();
        return {};
      },
      [done](const Result<>&) { done(); });
}

std::vector<Outcome> Outbox::outcomes(std::optional<JobId> job) const {
  std::vector<Outcome> found;
  for (const Item& item : items_) {
    if (!job || item.outcome.job == job) found.push_back(item.outcome);
  }
  return found;
}

StoreEntries Outbox::entries(std::optional<JobId> job) const {
  StoreEntries found;
  for (const auto& [id, log] : logs_) {
    if (!job || id == job) std::ranges::move(log->ask(&StoreTable::all), std::back_inserter(found));
  }
  return found;
}

// A round that is under way may be another caller's, who has yet to hear of these.
void Outbox::forget_done(std::optional<JobId> job) {
  if (is_busy()) return;
  items_.remove_if([&](const Item& item) {
    return !item.store && (!job || item.outcome.job == job || item.outcome.job == 0);
  });
  std::erase_if(logs_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

void Outbox::run(Round round) {
  rounds_.push_back(std::move(round));
  if (rounds_.size() == 1) next_.after(0s, [this] { begin_round(); });
}

// What was busy, unreadable or missing in an earlier round is looked up again.
void Outbox::begin_round() {
  const Round& round = rounds_.front();
  if (!round.looks_up) return queue_items();
  items_.remove_if([](const Item& item) {
    return !item.store && !item.outcome.is_done() && item.outcome.kind != Kind::lost;
  });
  reopen_kept_stores();
  Search search{round.self, round.gather, {}, round.searches};
  std::ranges::move(entries(round.gather.job), std::back_inserter(search.gather.stores));
  for (Item& item : items_) {
    if (round.gather.covers(item.outcome.job))
      item.was_awaited &= awaits_store_of(item.outcome.job, round.gather);
    for (const local::StoredRoot& root : item.roots) search.taken.insert(root.directory);
  }
  worker().run([search] { return search_stores(search); },
               [this, &round](const Result<Findings>& findings) {
                 if (!findings) return end_round(tl::unexpected(findings.error()));
                 for (const auto& [job, known] : findings->on_record)
                   log_of(job, round.self)->learn(known);
                 for (const StoreEntry& store : findings->needless)
                   log_of(store.job, round.self)->note({store});
                 for (const SightedStore& sighted : findings->stores) take_in(sighted);
                 take_in(findings->conflicts);
                 machines_ = findings->machines;
                 old_files_ = findings->old_files;
                 queue_items();
               });
}

// A receipt says nothing of what has happened to the first node since. So a later command's first
// question looks for the stores that have stayed, as it would with a new agent.
void Outbox::reopen_kept_stores() {
  const Round& round = rounds_.front();
  const Gather& gather = round.gather;
  if (!gather.first_nodes.empty()) return;
  items_.remove_if([&](const Item& item) {  // the silent node may be back
    return item.outcome.keeps_store && gather.covers(item.outcome.job);
  });
  for (Item& item : items_) {
    const Outcome& outcome = item.outcome;
    if (item.store || !outcome.is_done() || !gather.covers(outcome.job)) continue;
    if (gather.is_gone(outcome.first_node) || round.authority.credentials.job != outcome.job)
      item.roots.clear();
  }
  items_.remove_if([&](const Item& item) {
    const Outcome& outcome = item.outcome;
    return item.roots.empty() && outcome.is_done() && gather.covers(outcome.job) &&
           gather.is_gone(outcome.first_node) && outcome.summary.conflict_count == 0;
  });
}

void Outbox::take_in(const SightedStore& sighted) {
  const auto& [entry, sighting, trouble, store] = sighted;
  const std::string& self = rounds_.front().self;
  const StoreStep step = step_for(entry, sighting);
  const bool is_lost = step == StoreStep::close_as_lost;
  // The agent that holds a store may be of a release that gives no receipt.
  if (entry.job != 0 && sighting != Sighting::busy) {
    log_of(entry.job, self)
        ->note({step == StoreStep::close || is_lost ? at_stage(entry, stage_when_lost(entry))
                                                    : entry});
  }
  if (step == StoreStep::deliver || step == StoreStep::verify || step == StoreStep::remove) {
    add(store, self, false);
    items_.back().was_left = true;
    items_.back().was_awaited = entry.copy != 0 && entry.stage < StoreStage::given_up;
    items_.back().outcome.is_needed_again =
        step == StoreStep::verify && is_needed_again(entry, false, waivers_for(entry));
  } else if (step == StoreStep::complain || is_lost) {
    const Kind kind = sighting >= Sighting::absent ? Kind::missing : Kind::failed;
    items_.push_back(
        {{is_lost ? Kind::lost : kind, entry.job, entry.first_node, trouble, {entry.tree()}}});
  }
}

// The agent that has noted them may be this one.
void Outbox::take_in(const std::vector<Outcome>& conflicts) {
  if (!jobs_with_conflicts().empty()) return;
  for (const Outcome& outcome : conflicts) items_.push_back({outcome});
}

std::set<JobId> Outbox::jobs_with_conflicts() const {
  std::set<JobId> jobs;
  for (const Outcome& outcome : outcomes(rounds_.front().gather.job)) {
    if (outcome.kind == Kind::returned && outcome.summary.has_other_in_place)
      jobs.insert(outcome.job);
  }
  return jobs;
}

Waivers Outbox::waivers_for(const StoreEntry& entry) const {
  const Gather& gather = rounds_.front().gather;
  return {gather.is_gone(entry.holder), gather.is_gone(entry.first_node), gather.drops_copies};
}

StoreStep Outbox::step_for(const StoreEntry& entry, Sighting sighting) const {
  return next_step(entry, sighting, waivers_for(entry));
}

StoreEntry Outbox::Item::entry() const {
  return log->latest(entry_of(roots.front(), log->writer(), StoreStage::live));
}

StoreStep Outbox::step_for(const Item& item, Sighting sighting) const {
  return step_for(item.entry(), sighting);
}

void Outbox::queue_items() {
  for (Item& item : items_) {
    if (!item.store || !rounds_.front().gather.covers(item.outcome.job)) continue;
    if (step_for(item) == StoreStep::remove || first_node_of(item)) queue_.push_back(&item);
  }
  // A kept copy only adds files, so the latest job's must come first.
  std::ranges::stable_sort(queue_, std::greater(), [](const Item* item) {
    return item->entry().stage == StoreStage::kept ? item->roots.front().record.started
                                                   : Duration::max();
  });
  unreached_.clear();
  take_next();
}

FirstNode* Outbox::first_node_of(const Item& item) {
  std::vector<FirstNode>& nodes = rounds_.front().gather.first_nodes;
  const auto node = find_home(nodes, item.outcome);
  return node ? &nodes[*node] : nullptr;
}

void Outbox::take_next() {
  next_.after(0s, [this] {
    shipment_.reset();
    if (queue_.empty()) return flush_logs();
    Item& item = *queue_.front();
    queue_.pop_front();
    if (step_for(item) == StoreStep::remove) return remove(item);
    item.parcel ? verify(item) : survey(item);
  });
}

// The command may remove the logs as soon as it has the answer.
void Outbox::flush_logs() {
  const Round& round = rounds_.front();
  if (round.is_abandoned && !round.is_abandoned() && !round.gather.precedes_launcher) {
    for (const JobId job : jobs_with_conflicts())
      worker().run([job, self = round.self] { remove_conflict_note(job, self); });
  }
  worker().run(
      [logs = logs_]() -> Result<> {
        for (const auto& [job, log] : logs) log->flush();
        return {};
      },
      [this](const Result<>&) { end_round({}); });
}

void Outbox::end_round(Result<> outcome) {
  const auto done = std::move(rounds_.front().done);
  rounds_.pop_front();
  if (!rounds_.empty()) next_.after(0s, [this] { begin_round(); });
  done(std::move(outcome));
}

// A cleaner may have taken more than a decoy, so only `ferry recover` touches the first node then.
void Outbox::survey(Item& item) {
  const Round& round = rounds_.front();
  const bool is_recovery =
      round.authority.credentials.job != item.outcome.job || round.gather.precedes_launcher;
  const auto decoys = is_recovery ? local::Decoys::are_ignored : local::Decoys::count;
  worker().run(
      [store = item.store, roots = item.roots, decoys,
       was_left = item.was_left]() -> Result<Parcel> {
        std::vector<local::StoredRoot> needed = roots;
        std::erase_if(needed, std::bind_front(&local::Store::can_do_without, store));
        for (const local::StoredRoot& root : needed) FERRY_TRY(set_superseded_files_aside(root));
        Result<Parcel> parcel = image::home::survey(needed, decoys);
        if (!parcel) return parcel;
        sync_changes(*parcel);
        for (image::home::SurveyedRoot& root : *parcel) root.versions.was_cut_off = was_left;
        return parcel;
      },
      [this, &item](Result<Parcel> parcel) {
        if (!parcel && item.roots.size() > 1) return split(item);
        if (!parcel && step_for(item, Sighting::unreadable) == StoreStep::close) {
          note_roots(*item.log, item.roots, StoreStage::given_up);
          return drop(item);
        }
        if (!parcel) return keep(item, Kind::failed, parcel.error().message);
        note_empty_roots(*item.log, item.roots, *parcel);
        item.parcel = std::make_shared<Parcel>(std::move(*parcel));
        verify(item);
      });
}

// One root's dead disk must not hold back the others, so each goes by itself.
void Outbox::split(Item& item) {
  const Item whole = item;
  for (const local::StoredRoot& root : whole.roots) {
    Item& part = &root == &whole.roots.front() ? item : items_.emplace_back(whole);
    part.roots = {root};
    part.outcome.copies = {root.tree()};
    queue_.push_back(&part);
  }
  take_next();
}

void Outbox::verify(Item& item) {
  if (item.was_awaited && step_for(item) != StoreStep::verify) return deliver(item);
  worker().run([parcel = item.parcel]() -> Result<Traces> { return traces_of(*parcel); },
               [this, &item](const Result<Traces>& traces) {
                 if (!traces) return keep(item, Kind::failed, traces.error().message);
                 ask_first_node(item, *traces);
               });
}

void Outbox::ask_first_node(Item& item, const Traces& traces) {
  const bool is_kept = step_for(item) == StoreStep::verify;
  const FirstNode& to = *first_node_of(item);
  const auto go_on = [this, &item](const Result<Summary>& answer) {
    next_.after(0s, [this, &item, answer] { deliver_if_needed(item, answer); });
  };
  if (to.name == rounds_.front().self) return inbox_.look_for(traces, go_on);
  if (to.state != FirstNode::State::serving) {
    if (!is_kept) return deliver(item);
    if (!rounds_.front().gather.drops_copies) return drop(item);
    return keep(item, Kind::waiting, "it cannot say whether it still has them: " + to.reason);
  }
  shipment_.emplace(loop_, worker(), rounds_.front().authority, to,
                    Bring{.job = item.outcome.job, .traces = traces}, Shipment::Send(),
                    net::Packets::usual, go_on);
}

void Outbox::deliver_if_needed(Item& item, const Result<Summary>& answer) {
  const StoreEntry entry = item.entry();
  const Waivers waivers = waivers_for(entry);
  if (step_for(item) == StoreStep::verify) {
    if (answer && !is_needed_again(entry, answer->has_lost_files, waivers))
      return leave_kept(item, *answer);
    item.outcome.is_needed_again = true;
  }
  if (!answer && !waivers.first_node_is_gone)
    return keep(item, Kind::failed, answer.error().message);
  if (answer) item.parcel = std::make_shared<Parcel>(sparing(*item.parcel, answer->written_again));
  deliver(item);
}

// A delivery might bring back a restart file that the user has removed, so a doubt is only told.
void Outbox::leave_kept(Item& item, const Summary& answer) {
  if (answer.emptied_root.empty()) {
    worker().run([parcel = item.parcel, answer] { save_whereabouts(*parcel, answer); });
  } else {
    Outcome& doubt = items_.emplace_back(Item{item.outcome}).outcome;
    doubt.kind = Kind::in_doubt;
    doubt.reason = answer.emptied_root;
    doubt.is_needed_again = true;
  }
  drop(item);
}

// A node that is up but cannot be reached has nothing outdated if the group has changed nothing,
// unless its disk has lost writes. So it counts as silent until its seal has been read.
void Outbox::deliver(Item& item) {
  if (item.parcel->empty()) return conclude(item, Kind::returned, Receipt::lasting, Summary{});
  if (item.entry().stage == StoreStage::kept)
    item.parcel = std::make_shared<Parcel>(after_receipt(*item.parcel));
  FirstNode& to = *first_node_of(item);
  if (to.name != item.outcome.first_node) item.outcome.successor = to.name;
  if (const auto& refuge = rounds_.front().gather.refuge;
      refuge && to.state == FirstNode::State::gone)
    return ship(item, *refuge, to.name);
  const bool is_here = to.name == rounds_.front().self;
  if (!is_here && to.state == FirstNode::State::serving) return ship(item, to);
  const bool has_changes =
      std::ranges::any_of(*item.parcel, &image::home::SurveyedRoot::has_changes);
  if (!is_here && to.state == FirstNode::State::no_agent && has_changes)
    return keep(item, Kind::waiting, "the node is up, but has no agent: " + to.reason);
  if (is_here) return take_here(item, to.name, Kind::returned, Receipt::lasting);
  item.awaits_seal = to.state == FirstNode::State::no_agent;
  const bool is_interim = (to.state == FirstNode::State::silent || item.awaits_seal) &&
                          (has_changes || std::ranges::any_of(*item.parcel, left_with_output));
  settle(item, to.name, is_interim ? Receipt::interim : Receipt::lasting);
}

// An equal file too shows that the other job may work in that directory.
void Outbox::settle(Item& item, const std::string& first_node, Receipt receipt) {
  const bool is_early = rounds_.front().gather.awaits_own_files;
  item.outcome.reason = is_early ? own_files_are_away : "";
  worker().run(
      [parcel = item.parcel, job = item.outcome.job, is_early]() -> Result<bool> {
        return !parcel->front().is_settled && std::ranges::any_of(*parcel, [&](const auto& root) {
          return is_early || clashes_with_running_job(root.stored.record.root, root.versions.after,
                                                      job, EqualFile::clashes);
        });
      },
      [this, &item, first_node, receipt](const Result<bool>& clashes) {
        if (!clashes) return keep(item, Kind::failed, clashes.error().message);
        item.outcome.is_deferred = *clashes;
        if (*clashes) return conclude(item, Kind::settled, Receipt::deferred, Summary{});
        take_here(item, first_node, Kind::settled, receipt);
      });
}

// The user has called that node gone, so its receipt does not count. But it has answered, and later
// jobs may run there.
void Outbox::settle_too(Item& item, const std::string& first_node, const Result<Summary>& there) {
  if (there && there->has_other_in_place) {
    Outcome& clash = items_.emplace_back(Item{item.outcome}).outcome;
    clash.kind = Kind::returned;
    clash.summary = *there;
  }
  settle(item, first_node, Receipt::lasting);
}

void Outbox::take_here(Item& item, const std::string& first_node, Kind kind, Receipt receipt) {
  const JobId job = item.outcome.job;
  const Round& round = rounds_.front();
  image::home::Tenure tenure = tenure_of_(job);
  if (kind != Kind::returned) {
    const bool is_heir = round.gather.is_heir(round.self);
    const bool has_own_place =
        tenure.has_own_place || std::ranges::count(round.gather.own_places, round.self) > 0;
    tenure = {
        .site = Site::foreign, .has_own_place = has_own_place && !is_heir, .is_heir = is_heir};
  }
  if (tenure.work_directories.empty()) tenure.work_directories = round.gather.directories;
  tenure.allocation_began = round.gather.allocation_began;
  Inbox::Address address{job, first_node, tenure,
                         history_prefix({job, item.is_only_copy}, round.self)};
  address.keeps_store = receipt == Receipt::interim;
  const auto on_taken = [this, &item, kind, receipt, first_node](const Result<Summary>& summary) {
    if (summary || receipt != Receipt::interim) return conclude(item, kind, receipt, summary);
    keep(item, Kind::failed,
         fmt::format("in case {0} is only cut off, its files need copies to get their names "
                     "elsewhere, unless `ferry recover` gets --gone {0}: {1}",
                     first_node, summary.error().message));
  };
  inbox_.take(round.self, std::move(address),
              kind == Kind::returned ? receipt_order(item) : ReceiptOrder(), item.parcel, on_taken);
}

ReceiptOrder Outbox::receipt_order(const Item& item) const {
  const StoreEntry entry = item.entry();
  const Waivers waivers = waivers_for(entry);
  return {receipts_of(*item.parcel),
          !waivers.first_node_is_gone && stays_as_second_copy(entry, item.is_at_risk, waivers),
          waivers.first_node_is_gone || waivers.drops_copies};
}

void Outbox::ship(Item& item, const FirstNode& to, const std::string& gone_node) {
  const Kind kind = gone_node.empty() ? Kind::returned : Kind::settled;
  item.outcome.refuge = gone_node.empty() ? "" : to.name;
  if (unreached_.contains(to.name)) return keep(item, Kind::waiting, unreached_[to.name]);
  log_info("files: bringing {} back to {}", item.roots.front().directory, to.name);
  // An earlier try, of this agent or of the one that has left the store, may have failed on a path
  // that drops large packets.
  const bool is_retry = item.outcome.kind == Kind::failed || item.was_left;
  Bring bring{item.outcome.job, item.is_only_copy, gone_node, {}, !rounds_.front().looks_up};
  bring.is_for_heir = !gone_node.empty() && rounds_.front().gather.is_heir(to.name);
  bring.directories = rounds_.front().gather.directories;
  bring.allocation_began = rounds_.front().gather.allocation_began;
  if (gone_node.empty()) bring.receipts = receipt_order(item);
  if (gone_node.empty()) bring.health_check = rounds_.front().gather.health_check;
  const bool is_whole =
      !item.was_left && item.roots.size() == item.store->roots().size() &&
      std::ranges::all_of(*item.parcel, [](const auto& root) { return root.lost_file.empty(); });
  if (is_whole && gone_node.empty() && !item.is_at_risk)
    bring.ranks = last_users_of(*item.log, *item.store);
  shipment_.emplace(
      loop_, worker(), rounds_.front().authority, to, bring,
      [parcel = item.parcel](Stream& stream) { return image::home::send(*parcel, stream); },
      is_retry ? net::Packets::small : net::Packets::usual,
      [this, &item, kind, name = to.name](const Result<Summary>& summary) {
        if (kind == Kind::returned && rounds_.front().gather.is_gone(name))
          return settle_too(item, name, summary);
        if (shipment_->needs_command()) return await_command(item, summary.error().message);
        if (summary || shipment_->has_reached_agent())
          return conclude(item, kind, Receipt::lasting, summary);
        unreached_[item.outcome.first_node] = summary.error().message;
        keep(item, Kind::waiting, summary.error().message);
      });
}

// The job may have ended without this node. If the other writers' logs are at hand, they may show
// that there is nothing to wait for.
void Outbox::await_command(Item& item, const std::string& reason) {
  log_info("files: those of {} wait for a command: {}", item.outcome.first_node, reason);
  item.outcome.reason = reason;
  worker().run(
      [job = item.outcome.job, parcel = item.parcel] {
        prepare_to_wait(*parcel, false);
        return local::in_time([job] { return read_stores(job); });
      },
      [this, &item](const Result<StoreTable>& on_record) {
        if (on_record) item.log->learn(on_record->all());
        step_for(item) == StoreStep::remove ? remove(item) : take_next();
      });
}

// The locks go in any case, so that a search finds a store that stays.
void Outbox::conclude(Item& item, Kind kind, Receipt receipt, const Result<Summary>& summary) {
  if (!summary) return keep(item, Kind::failed, summary.error().message);
  const Round& round = rounds_.front();
  if (!round.gather.record_trouble.empty())
    return keep(item, Kind::failed, round.gather.record_trouble);
  if (summary->has_other_in_place && round.is_abandoned && round.is_abandoned())
    return keep(item, Kind::failed, "no command has heard of a conflict");
  log_info("files: those of {} have their real names {}: {} written, {} removed, {} in conflict",
           item.outcome.first_node, kind == Kind::settled ? "here" : "there", summary->written,
           summary->removed, summary->conflict_count);
  if (summary->has_other_in_place && kind == Kind::returned && !round.looks_up) {
    Outcome unheard = item.outcome;
    unheard.kind = kind;
    unheard.summary = *summary;
    worker().run([self = round.self, unheard] { add_to_conflict_note(self, unheard); });
  }
  const StoreEntry entry = item.entry();
  const bool stays =
      summary->needs_store ||
      (kind == Kind::returned
           ? stays_as_second_copy(entry, summary->is_at_risk || item.is_at_risk, waivers_for(entry))
           : summary->is_at_risk);
  if (stays && receipt == Receipt::lasting) receipt = Receipt::at_risk;
  if (stays && kind == Kind::returned)
    worker().run([parcel = item.parcel, summary] { save_whereabouts(*parcel, *summary); });
  const auto told = std::make_shared<Summary>(*summary);
  if (kind == Kind::returned && !stays && !summary->has_other_in_place &&
      summary->unproven_roots.empty()) {
    worker().run([parcel = item.parcel, self = round.self, told] {
      for (const auto& root : *parcel) end_stand_in(root, self, *told);
    });
  }
  if (summary->needs_store) note_only_versions(*item.log, *item.parcel);
  worker().run([nameless = still_nameless(*item.parcel, receipt, *summary)] {
    prepare_to_wait(nameless, true);
  });
  if (kind == Kind::returned && !item.outcome.successor.empty()) {
    note_outdated_roots(*item.log, *item.parcel);
    note_left_files(*item.log, *item.parcel, item.outcome.successor);
  }
  if (kind == Kind::settled && stage_after(receipt) != StoreStage::settled) {
    const std::string& refuge = item.outcome.refuge;
    note_left_files(*item.log, *item.parcel, refuge.empty() ? round.self : refuge);
  }
  if (item.awaits_seal && receipt == Receipt::interim)
    note_unchanged_roots(*item.log, *item.parcel);
  std::vector<local::StoredRoot> roots = item.roots;
  for (const std::string& root : summary->unproven_roots)
    hold_back(root, *item.log, roots, item.parcel);
  worker().run([log = item.log, store = item.store, roots, parcel = item.parcel,
                receipt] { return act_on_receipt(*log, *store, roots, *parcel, receipt); },
               [this, &item, kind, receipt, told](const Result<>& done) {
                 if (!done) log_warning("files: a store is left: {}", done.error().message);
                 const bool stays_owed = stage_after(receipt) == StoreStage::settled;
                 item.outcome.kind = kind;
                 if (!stays_owed) add_lost_files(item);
                 item = {item.outcome, item.roots};
                 item.outcome.summary = *told;
                 item.outcome.keeps_store = stays_owed;
                 take_next();
               });
}

// If the files stay under their names here, the user may write them.
void Outbox::add_lost_files(const Item& item) {
  const auto add = [&](const std::string& file, const char* fate) {
    if (file.empty()) return;
    items_.push_back({{Kind::lost, item.outcome.job, item.outcome.first_node,
                       fmt::format("files such as {} have been {} since the job ended. The rest is "
                                   "back, and what the job has removed is kept under other names",
                                   file, fate)}});
  };
  for (const image::home::SurveyedRoot& root : *item.parcel) {
    add(root.lost_file, "removed");
    if (item.outcome.kind == Kind::returned || !item.outcome.refuge.empty())
      add(root.overwritten_file, "overwritten");
  }
}

void Outbox::remove(Item& item) {
  log_info("files: removing {}, whose files are elsewhere", item.roots.front().directory);
  worker().run([log = item.log, store = item.store,
                roots = item.roots] { return discard(*log, *store, roots); },
               [this, &item](const Result<>& removed) {
                 if (!removed) log_warning("files: a store is left: {}", removed.error().message);
                 drop(item);
               });
}

void Outbox::drop(const Item& item) {
  items_.remove_if([address = &item](const Item& each) { return &each == address; });
  take_next();
}

void Outbox::keep(Item& item, Kind kind, std::string reason) {
  log_warning("files: those of {} stay in their store: {}", item.outcome.first_node, reason);
  note_roots(*item.log, item.roots, StoreStage::stranded);
  // A command's round is the last before the agent, and so its lock, may go.
  const bool is_last_try = rounds_.front().looks_up;
  if (item.parcel)
    worker().run([parcel = item.parcel, is_last_try] { prepare_to_wait(*parcel, is_last_try); });
  if (is_last_try) item.parcel.reset();
  item.outcome.kind = kind;
  item.outcome.reason = std::move(reason);
  take_next();
}

}  // namespace ferry::agent::home
