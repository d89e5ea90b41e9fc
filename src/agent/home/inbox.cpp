#include "agent/home/inbox.h"

#include "agent/contact.h"
#include "agent/hold_point.h"
#include "agent/home/delivery_turn.h"
#include "agent/home/real_path_users.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_log.h"
#include "agent/home/traces.h"
#include "base/timeouts/home.h"
#include "image/local/in_time.h"
#include "image/local/paths.h"

namespace ferry::agent::home {
namespace {

using namespace protocol::home;
using image::home::Clash;
using image::home::Plan;
using StepKind = image::home::Step::Kind;

void add_steps(const std::string& root, const Plan& plan, Summary& summary) {
  std::set<std::string> made;
  for (const image::home::Step& step : plan.steps) {
    summary.removed += step.kind == StepKind::remove ? 1 : 0;
    summary.written += step.kind == StepKind::put || step.kind == StepKind::rewrite ? 1 : 0;
    if (step.kind == StepKind::make_directory) made.insert(step.path);
    const bool is_new = step.kind == StepKind::put || step.kind == StepKind::make_directory;
    if (!is_new || made.contains(image::local::directory_of(step.path))) continue;
    if (++summary.path_count <= named_files_max) summary.paths.push_back(root + "/" + step.path);
  }
}

void add_clash(const std::string& root, const Clash& clash, Summary& summary) {
  summary.has_other_in_place |=
      !clash.other_path.empty() && !clash.job_has_name && !clash.is_duplicate && !clash.is_input;
  summary.has_other_in_place |= clash.is_tie;
  if (++summary.conflict_count > named_files_max) return;
  using enum Conflict::Kind;
  Conflict::Kind kind = clash.job_has_name ? node_beside : job_beside;
  if (clash.is_renamed) kind = renamed;
  if (clash.is_old_link) kind = link_is_behind;
  if (clash.other_path.empty()) kind = not_removed;
  summary.conflicts.push_back({kind, root + "/" + clash.path, root + "/" + clash.other_path});
}

void add_notes(const std::string& root, const Plan& plan, Summary& summary) {
  const auto note = [&](Conflict::Kind kind, const std::string& path) {
    ++summary.conflict_count;
    summary.conflicts.push_back({kind, image::local::joined(root, path), ""});
  };
  if (!plan.saved_in.empty()) note(Conflict::Kind::saved, plan.saved_in);
  if (!plan.restored.empty()) note(Conflict::Kind::restored, plan.restored.front());
  if (!plan.unsaved.empty()) note(Conflict::Kind::left_in_store, plan.unsaved.front());
  summary.needs_store |= !plan.unsaved.empty();
  summary.has_other_in_place |= std::ranges::count(plan.unsaved, ".") > 0;  // see single_file.h
  if (plan.disk_failure.empty()) return;
  ++summary.conflict_count;
  summary.conflicts.push_back({Conflict::Kind::disk_fails, root, plan.disk_failure});
  summary.unproven_roots.push_back(root);
}

// Those that this node holds for other first nodes, by its own logs.
StoreEntries stores_for_others(std::optional<JobId> job, const std::string& self) {
  const auto logged = image::local::in_time([job, self]() -> Result<StoreEntries> {
    StoreTable table;
    for (const std::string& path : FERRY_TRY(list_files(job, '.' + self + store_log_extension)))
      table.merge(read_store_log(path).value_or(StoreEntries()));
    return table.open();
  });
  StoreEntries stores = logged.value_or(StoreEntries());
  std::erase_if(stores, [&](const StoreEntry& store) {
    return store.holder != self || store.first_node == self;
  });
  return stores;
}

Inbox::Address with_surroundings(Inbox::Address address, const std::string& self) {
  const std::string writer = address.tenure.serves_script ? borrowed_writer : address.first_node;
  address.news_prefix = record_path(address.job, writer, news_extension);
  address.find_others_news_prefixes = [own = address.job, writer,
                                       here = address.first_node](const std::string& node) {
    std::vector<std::string> prefixes;
    std::set<JobId> away = image::local::in_time([node] {
                             return find_jobs_away_from(node);
                           }).value_or(std::set<JobId>());
    for (const StoreEntry& store : stores_for_others({}, here)) {
      if (store.first_node == node) away.insert(store.job);
    }
    // A job whose store is on another node has no record on a successor.
    const auto contacts =
        image::local::in_time([] { return Result<std::vector<Contact>>(read_contacts()); });
    for (const Contact& contact : contacts.value_or(std::vector<Contact>())) {
      const auto place = protocol::find_node_or_successor(contact.nodes, node);
      if (node != here && place && contact.nodes[*place].name == here)
        away.insert(contact.credentials.job);
    }
    for (const JobId job : away) {
      if (job != own) prefixes.push_back(record_path(job, writer, news_extension));
    }
    return prefixes;
  };
  address.output_prefix = record_path(address.job, self, ".output");
  address.holds_others_files = [job = address.job, self] {
    return !stores_for_others(job, self).empty();
  };
  address.clashes_with_running_job = [job = address.job](const auto& root, const auto& files) {
    return clashes_with_running_job(root, files, job, EqualFile::is_no_clash);
  };
  address.take_turn = [self](const std::string& root) {
    return take_delivery_turn(self, root, timeouts::delivery_turn);
  };
  address.self = self;
  address.spent_prefix = spent_names_prefix(self);
  address.settled_prefix = record_path(address.job, self, ".settled");
  address.find_others_settled_prefixes = [own = address.job, self] {
    std::set<std::string> prefixes;
    for (const StoreEntry& store : stores_for_others({}, self)) {
      if (store.job != own) prefixes.insert(record_path(store.job, self, ".settled"));
    }
    return std::vector(prefixes.begin(), prefixes.end());
  };
  return address;
}

}  // namespace

Summary summarize(const image::home::Recipient::Plans& plans) {
  Summary summary;
  for (const auto& [root, plan] : plans) {
    add_steps(root, plan, summary);
    add_notes(root, plan, summary);
    for (const Clash& clash : plan.clashes) add_clash(root, clash, summary);
  }
  return summary;
}

std::string history_prefix(const Bring& bring, const std::string& self) {
  return bring.is_only_copy ? "" : record_path(bring.job, self, "");
}

Inbox::Inbox(net::Loop& loop)
    : loop_(loop), recipient_(std::make_shared<image::home::Recipient>([](std::string_view point) {
        HoldPoint::block(point);
      })) {}

template <class Work>
void Inbox::run(Work work, OnDone done) {
  if (!worker_) worker_.emplace(loop_);
  ++unfinished_;
  worker_->run([recipient = recipient_, work] { return work(*recipient); },
               [this, done = std::move(done)](Result<Summary> summary) {
                 --unfinished_;
                 done(std::move(summary));
               });
}

template <class Merge>
void Inbox::run_merge(Address address, ReceiptOrder order, Merge merge, OnDone done) {
  run(
      [proofs = proofs_, address = std::move(address), order = std::move(order),
       merge](auto& recipient) -> Result<Summary> {
        Address sealed = address;
        proofs->read(order, sealed);
        Summary summary = summarize(FERRY_TRY(merge(recipient, sealed)));
        proofs->write(order, sealed, summary);
        return summary;
      },
      std::move(done));
}

void Inbox::receive(const std::string& self, Address address, ReceiptOrder order,
                    std::shared_ptr<Stream> stream, OnDone done) {
  run_merge(
      with_surroundings(std::move(address), self), std::move(order),
      [stream = std::move(stream)](auto& recipient, const Address& to) {
        return recipient.receive(to, *stream);
      },
      std::move(done));
}

void Inbox::take(const std::string& self, Address address, ReceiptOrder order,
                 std::shared_ptr<const image::home::Parcel> parcel, OnDone done) {
  run_merge(
      with_surroundings(std::move(address), self), std::move(order),
      [parcel = std::move(parcel)](auto& recipient, const Address& to) {
        return recipient.take(to, *parcel);
      },
      std::move(done));
}

void Inbox::receive_early(EarlyPlace place, std::shared_ptr<Stream> stream, OnDone done) {
  if (!worker_) worker_.emplace(loop_, net::ThreadStart::with_first_work);
  worker_->run(
      [place = std::move(place), stream = std::move(stream)]() -> Result<Summary> {
        const auto at_point = [](std::string_view point) { HoldPoint::block(point); };
        FERRY_TRY(image::home::take_early_copies(place.root, place.id, place.neighbours, *stream,
                                                 at_point));
        return Summary();
      },
      std::move(done));
}

void Inbox::tend_early(EarlyPlace place, OnDone done) {
  if (!worker_) worker_.emplace(loop_, net::ThreadStart::with_first_work);
  worker_->run(
      [place = std::move(place)]() -> Result<Summary> {
        return Summary{.paths = FERRY_TRY(
                           image::home::tend_early_copies(place.root, place.id, place.neighbours))};
      },
      std::move(done));
}

void Inbox::look_for(Traces traces, OnDone done) {
  run([traces = std::move(traces)](auto&) { return Result<Summary>(home::look_for(traces)); },
      std::move(done));
}

void Inbox::forget(JobId job) {
  if (worker_)
    worker_->run([recipient = recipient_, proofs = proofs_, job] {
      recipient->forget(job);
      proofs->forget(job);
    });
}

}  // namespace ferry::agent::home
