// Where the ranks of this node have their local files: at the real paths, or in a store. A store
// stays until a later copy has all that its ranks have done, or until the job's end takes it.
#pragma once

#include <map>
#include <set>

#include "agent/context.h"
#include "image/local/store.h"
#include "protocol/report.h"

namespace ferry::agent {

using StorePtr = std::shared_ptr<image::local::Store>;  // null stands for the real paths

class LocalStores {
 public:
  // False if the store was here already.
  bool on_arrived(Rank rank, const StorePtr& store);
  void on_exited(Rank rank);

  // Those that have exited here, and whose last changes have gone to no other node.
  std::set<Rank> exited_with(const StorePtr& store) const;
  // Each with one of those ranks, unless a rank that still runs will take it along.
  std::map<StorePtr, Rank> left_by_exited(const std::vector<protocol::RankReport>& ranks) const;

  // The rank runs elsewhere, with what those of `exited` have left. Returns its store if no rank
  // needs that any more, and forgets it.
  StorePtr on_departed(Rank rank, const std::set<Rank>& exited);
  void forget(const StorePtr& store);

  std::vector<StorePtr> stores() const;  // none is null
  std::vector<protocol::StoreReport> reports() const;
  const std::shared_ptr<image::local::Ledgers>& departures() const { return departures_; }

 private:
  StorePtr store_of(Rank rank) const;

  std::map<Rank, StorePtr> stores_;  // of the ranks that have one, until they depart
  std::set<Rank> exited_;
  std::set<Rank> ever_exited_;  // an exit is reported more than once
  std::shared_ptr<image::local::Ledgers> departures_ = std::make_shared<image::local::Ledgers>();
};

}  // namespace ferry::agent
