#include "agent/moves/local_stores.h"

#include <algorithm>

namespace ferry::agent {

bool LocalStores::on_arrived(Rank rank, const StorePtr& store) {
  if (!store) return false;
  const bool is_new = std::ranges::count(stores(), store) == 0;
  stores_[rank] = store;
  return is_new;
}

void LocalStores::on_exited(Rank rank) {
  if (ever_exited_.insert(rank).second) exited_.insert(rank);
}

StorePtr LocalStores::store_of(Rank rank) const {
  const auto found = stores_.find(rank);
  return found != stores_.end() ? found->second : nullptr;
}

std::set<Rank> LocalStores::exited_with(const StorePtr& store) const {
  std::set<Rank> ranks = exited_;
  std::erase_if(ranks, [&](Rank rank) { return store_of(rank) != store; });
  return ranks;
}

std::map<StorePtr, Rank> LocalStores::left_by_exited(
    const std::vector<protocol::RankReport>& ranks) const {
  std::map<StorePtr, Rank> left;
  for (const Rank rank : exited_) left.emplace(store_of(rank), rank);
  for (const protocol::RankReport& report : ranks) {
    if (!report.exited) left.erase(store_of(report.rank));
  }
  return left;
}

StorePtr LocalStores::on_departed(Rank rank, const std::set<Rank>& exited) {
  const StorePtr store = store_of(rank);
  stores_.erase(rank);
  for (const Rank each : exited) {
    exited_.erase(each);
    stores_.erase(each);
  }
  return std::ranges::count(stores(), store) == 0 ? store : nullptr;
}

void LocalStores::forget(const StorePtr& store) {
  for (const Rank rank : exited_with(store)) exited_.erase(rank);
  std::erase_if(stores_, [&](const auto& entry) { return entry.second == store; });
}

std::vector<StorePtr> LocalStores::stores() const {
  std::set<StorePtr> distinct;
  for (const auto& [rank, store] : stores_) distinct.insert(store);
  return {distinct.begin(), distinct.end()};
}

std::vector<protocol::StoreReport> LocalStores::reports() const {
  std::map<StorePtr, std::size_t> places;
  std::vector<protocol::StoreReport> all;
  for (const auto& [rank, store] : stores_) {
    if (places.try_emplace(store, all.size()).second) {
      all.emplace_back();
      for (const image::local::StoredRoot& root : store->roots())
        all.back().copies.push_back({root.record.root, root.host_path(root.record.root)});
    }
    all[places.at(store)].ranks.push_back(rank);
  }
  return all;
}

}  // namespace ferry::agent
