#include "agent/home/outbox.h"

#include <algorithm>
#include <ranges>

#include "agent/contact.h"
#include "agent/hold_point.h"
#include "base/log.h"

namespace ferry::agent::home {
namespace {

namespace local = image::local;
using image::home::Parcel;
using image::home::Site;
using Kind = Outcome::Kind;

}  // namespace

local::Scope scope_of_search(std::vector<std::string> directories) {
  return {.own_paths = {ferry_home()}, .declared = {.local = std::move(directories)}};
}

Outbox::Outbox(net::Loop& loop, Inbox& inbox, std::function<image::home::Tenure(JobId)> tenure_of)
    : loop_(loop), inbox_(inbox), tenure_of_(std::move(tenure_of)), next_(loop) {}

net::FileWorker& Outbox::worker() {
  return worker_ ? *worker_ : worker_.emplace(loop_);
}

// A root that the group first met on a later node has that node as its first.
void Outbox::add(const Stores& stores) {
  for (const auto& store : stores) {
    std::map<std::string, Item> by_first_node;
    for (const local::StoredRoot& root : store->roots()) {
      Item& item = by_first_node[root.record.home_node];
      item.outcome.job = root.record.job;
      item.outcome.first_node = root.record.home_node;
      item.outcome.reason = "its first node is not among those that were named";
      item.outcome.copies.push_back(root.tree());
      item.roots.push_back(root);
      item.store = store;
    }
    for (auto& [node, item] : by_first_node) items_.push_back(std::move(item));
  }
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

void Outbox::forget_done(std::optional<JobId> job) {
  items_.remove_if([&](const Item& item) {
    return !item.store && (!job || item.outcome.job == job || item.outcome.job == 0);
  });
}

void Outbox::run(Round round) {
  rounds_.push_back(std::move(round));
  if (rounds_.size() == 1) next_.after(0s, [this] { begin_round(); });
}

void Outbox::begin_round() {
  if (!rounds_.front().searches) return queue_items();
  worker().run(
      [gather = rounds_.front().gather] {
        return image::home::take_left_stores(scope_of_search(gather.directories), gather.job);
      },
      [this](const Result<image::home::LeftStores>& left) {
        if (!left) return end_round(tl::unexpected(left.error()));
        const std::size_t known = items_.size();
        add(left->stores);
        for (Item& item : items_ | std::views::drop(known)) item.was_left = true;
        for (const std::string& reason : left->unreadable)
          items_.push_back({{.kind = Kind::failed, .reason = reason}});
        queue_items();
      });
}

void Outbox::queue_items() {
  const std::optional<JobId> job = rounds_.front().gather.job;
  for (Item& item : items_) {
    if (!item.outcome.is_done() && (!job || item.outcome.job == job) && first_node_of(item))
      queue_.push_back(&item);
  }
  unreached_.clear();
  take_next();
}

FirstNode* Outbox::first_node_of(const Item& item) {
  std::vector<FirstNode>& nodes = rounds_.front().gather.first_nodes;
  const auto node = protocol::find_node_or_successor(nodes, item.outcome.first_node);
  return node ? &nodes[*node] : nullptr;
}

void Outbox::take_next() {
  next_.after(0s, [this] {
    shipment_.reset();
    if (queue_.empty()) return end_round({});
    Item& item = *queue_.front();
    queue_.pop_front();
    item.parcel ? deliver(item) : survey(item);
  });
}

void Outbox::end_round(Result<> outcome) {
  const auto done = std::move(rounds_.front().done);
  rounds_.pop_front();
  if (!rounds_.empty()) next_.after(0s, [this] { begin_round(); });
  done(std::move(outcome));
}

void Outbox::survey(Item& item) {
  worker().run(
      [store = item.store, roots = item.roots] {
        std::vector<local::StoredRoot> needed = roots;
        std::erase_if(needed, std::bind_front(&local::Store::can_do_without, store));
        return image::home::survey(needed);
      },
      [this, &item](Result<Parcel> parcel) {
        if (!parcel && item.roots.size() > 1) return split(item);
        if (!parcel) return keep(item, Kind::failed, parcel.error().message);
        item.parcel = std::make_shared<Parcel>(std::move(*parcel));
        deliver(item);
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

// A node that is up but cannot be reached has nothing outdated if the group has changed nothing. It
// may have lost its own copies, so the group's are kept as if it were gone.
void Outbox::deliver(Item& item) {
  if (item.parcel->empty()) return conclude(item, Kind::returned, Summary{});
  FirstNode& to = *first_node_of(item);
  if (to.name != item.outcome.first_node) item.outcome.successor = to.name;
  const bool is_here = to.name == rounds_.front().self;
  if (!is_here && to.state == FirstNode::State::serving) return ship(item, to);
  const bool has_changes =
      std::ranges::any_of(*item.parcel, &image::home::SurveyedRoot::has_changes);
  if (!is_here && to.state == FirstNode::State::no_agent && has_changes)
    return keep(item, Kind::waiting, "the node is up, but has no agent: " + to.reason);
  const JobId job = item.outcome.job;
  Inbox::OnDone done = std::bind_front(&Outbox::conclude, this, std::ref(item),
                                       is_here ? Kind::returned : Kind::settled);
  if (!is_here && to.state == FirstNode::State::silent && has_changes)
    done = std::bind_front(&Outbox::leave_for_later, this, std::ref(item));
  inbox_.take({job, to.name, is_here ? tenure_of_(job) : image::home::Tenure{Site::foreign}},
              item.parcel, std::move(done));
}

void Outbox::ship(Item& item, FirstNode& to) {
  if (unreached_.contains(to.name)) return keep(item, Kind::waiting, unreached_[to.name]);
  log_info("files: bringing {} back to {}", item.roots.front().directory, to.name);
  // An earlier try, of this agent or of the one that has left the store, may have failed on a path
  // that drops large packets.
  const bool is_retry = item.outcome.kind == Kind::failed || item.was_left;
  shipment_.emplace(loop_, worker(), rounds_.front().authority, to, item.outcome.job, item.parcel,
                    is_retry ? net::Packets::small : net::Packets::usual,
                    [this, &item](const Result<Summary>& summary) {
                      if (summary || shipment_->has_reached_agent())
                        return conclude(item, Kind::returned, summary);
                      unreached_[item.outcome.first_node] = summary.error().message;
                      keep(item, Kind::waiting, summary.error().message);
                    });
}

// A store that cannot be removed does no harm: its return would change nothing more.
void Outbox::conclude(Item& item, Kind kind, const Result<Summary>& summary) {
  if (!summary) return keep(item, Kind::failed, summary.error().message);
  log_info("files: those of {} have their real names {}: {} written, {} removed, {} in conflict",
           item.outcome.first_node, kind == Kind::settled ? "here" : "there", summary->written,
           summary->removed, summary->conflict_count);
  worker().run(
      [store = item.store, roots = item.roots]() -> Result<> {
        HoldPoint::block("home.durable");
        return store->remove_roots(roots);
      },
      [this, &item, kind, summary = *summary](const Result<>& removed) {
        if (!removed) log_warning("files: a store is left: {}", removed.error().message);
        item = {{kind,
                 item.outcome.job,
                 item.outcome.first_node,
                 "",
                 {},
                 summary,
                 false,
                 item.outcome.successor}};
        take_next();
      });
}

// The first node may come back with outdated files. The locks go, so that a search finds the store.
void Outbox::leave_for_later(Item& item, const Result<Summary>& summary) {
  if (!summary) return keep(item, Kind::failed, summary.error().message);
  log_info("files: those of {} have their real names here, and their store stays",
           item.outcome.first_node);
  worker().run([parcel = item.parcel] { return image::home::mark_settled(*parcel); },
               [this, &item, summary = *summary](const Result<>& marked) {
                 if (!marked) log_warning("files: {}", marked.error().message);
                 const Outcome& was = item.outcome;
                 const bool outdates =
                     std::ranges::any_of(*item.parcel, &image::home::SurveyedRoot::outdates_files);
                 item = {{Kind::settled, was.job, was.first_node, "", was.copies, summary, true,
                          was.successor, outdates}};
                 take_next();
               });
}

void Outbox::keep(Item& item, Kind kind, std::string reason) {
  log_warning("files: those of {} stay in their store: {}", item.outcome.first_node, reason);
  item.outcome.kind = kind;
  item.outcome.reason = std::move(reason);
  take_next();
}

}  // namespace ferry::agent::home
