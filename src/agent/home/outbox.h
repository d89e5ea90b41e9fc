// The stores on this node whose job has ended, and what has become of each.
//
// It sends one at a time. A first node takes one at a time too, and so never waits for a sender
// that waits for another node.
#pragma once

#include <list>

#include "agent/home/inbox.h"
#include "agent/home/shipment.h"
#include "agent/home/store_log.h"
#include "agent/home/store_search.h"
#include "image/local/store.h"

namespace ferry::agent::home {

class Outbox {
 public:
  using Stores = std::vector<std::shared_ptr<image::local::Store>>;

  // A try to bring some stores to their first nodes.
  struct Round {
    Authority authority;
    std::string self;  // this node's name
    Gather gather;
    bool looks_up = false;               // the stores that are on record
    bool searches = false;               // the disks, for others that no agent holds
    std::function<void(Result<>)> done;  // an error is the search's
    std::function<bool()> is_abandoned;  // by the command that has asked for it, if any
  };

  // `tenure_of` says what this node is to a job that it was a first node of.
  Outbox(net::Loop& loop, Inbox& inbox, std::function<image::home::Tenure(JobId)> tenure_of);

  // `self` is this node's name in that job.
  const std::shared_ptr<StoreLog>& log_of(JobId job, const std::string& self);

  // No rank of the store may be running. `is_only_copy` is as in Bring.
  void add(const std::shared_ptr<image::local::Store>& store, const std::string& self,
           bool is_only_copy, const std::set<std::string>& nodes_at_risk = {});
  void stop_watching(const Stores& stores, const net::Task& done);  // before any later round
  void run(Round round);

  // Of that job, or of all.
  std::vector<Outcome> outcomes(std::optional<JobId> job) const;
  StoreEntries entries(std::optional<JobId> job) const;
  const std::vector<protocol::NodeSpec>& machines() const { return machines_; }
  const std::vector<std::string>& old_files() const { return old_files_; }
  void forget_done(std::optional<JobId> job);

  bool is_busy() const { return !rounds_.empty(); }

 private:
  struct Item {
    Outcome outcome;
    std::vector<image::local::StoredRoot> roots;
    std::shared_ptr<image::local::Store> store;         // has the locks; null once it is removed
    std::shared_ptr<const image::home::Parcel> parcel;  // null until it has been surveyed
    bool was_left = false;                              // a search has found it
    bool is_only_copy = false;
    std::shared_ptr<StoreLog> log;  // null without a store
    bool is_at_risk = false;        // its first node, when the job ended
    bool awaits_seal =
        false;  // its first node is up with no agent, and the group has changed nothing
    bool was_awaited = true;  // its entry has kept later jobs off its first node

    StoreEntry entry() const;  // of its first root
  };

  net::FileWorker& worker();
  void begin_round();
  void reopen_kept_stores();
  void take_in(const SightedStore& sighted);
  void take_in(const std::vector<Outcome>& conflicts);
  std::set<JobId> jobs_with_conflicts() const;  // of those that the round covers
  Waivers waivers_for(const StoreEntry& entry) const;
  StoreStep step_for(const StoreEntry& entry, Sighting sighting) const;
  StoreStep step_for(const Item& item, Sighting sighting = Sighting::found) const;
  void queue_items();
  void take_next();
  void flush_logs();
  void end_round(Result<> outcome);
  FirstNode* first_node_of(const Item& item);
  void survey(Item& item);
  void split(Item& item);
  void verify(Item& item);
  void ask_first_node(Item& item, const Traces& traces);
  void deliver_if_needed(Item& item, const Result<Summary>& answer);
  void leave_kept(Item& item, const Summary& answer);
  void deliver(Item& item);
  void settle(Item& item, const std::string& first_node, Receipt receipt);
  void settle_too(Item& item, const std::string& first_node, const Result<Summary>& there);
  void take_here(Item& item, const std::string& first_node, Outcome::Kind kind, Receipt receipt);
  void ship(Item& item, const FirstNode& to, const std::string& gone_node = "");
  ReceiptOrder receipt_order(const Item& item) const;
  void await_command(Item& item, const std::string& reason);
  void conclude(Item& item, Outcome::Kind kind, Receipt receipt, const Result<Summary>& summary);
  void add_lost_files(const Item& item);
  void remove(Item& item);
  void drop(const Item& item);
  void keep(Item& item, Outcome::Kind kind, std::string reason);

  net::Loop& loop_;
  Inbox& inbox_;
  std::function<image::home::Tenure(JobId)> tenure_of_;
  std::map<JobId, std::shared_ptr<StoreLog>> logs_;
  std::vector<protocol::NodeSpec> machines_;  // as the last round has found them on record
  std::vector<std::string> old_files_;        // that the last round has sought and found
  std::list<Item> items_;
  std::deque<Round> rounds_;                      // the first is under way
  std::deque<Item*> queue_;                       // the rest of that round
  std::map<std::string, std::string> unreached_;  // in that round: the reason, by node
  std::optional<net::FileWorker> worker_;
  std::optional<Shipment> shipment_;
  net::Timer next_;
};

}  // namespace ferry::agent::home
