#include "agent/moves/source/local_files_cargo.h"

#include "image/parts/raw_listings.h"

namespace ferry::agent {

LocalFilesCargo::LocalFilesCargo(const TransferContext& transfer, StorePtr store,
                                 std::vector<Rank> ranks)
    : transfer_(transfer),
      store_(std::move(store)),
      ranks_(std::move(ranks)),
      files_(std::make_shared<image::LocalFiles>(
          transfer.node.local_scope(ranks_.front(), transfer.accepted), store_)) {}

// A destination that sees the same disks needs no copy.
std::vector<Rank> LocalFilesCargo::owners() const {
  std::vector<Rank> ranks = ranks_;
  std::erase_if(ranks, [&machine = transfer_.machine](Rank rank) {
    return !machine.goes(rank) || !machine.finding(rank).needs_local_files;
  });
  return ranks;
}

GroupCargo::Pass LocalFilesCargo::pass(Moment moment) {
  exited_ = transfer_.node.stores.exited_with(store_);
  std::vector<int> moving;
  for (const Rank rank : owners()) {
    if (const auto process = transfer_.node.ranks.process(rank))
      moving.push_back(process->keeper_pid());
  }
  return
      [moment, files = files_, pids = keepers(), moving, accepted = transfer_.accepted,
       disks = transfer_.machine.move().destination_disks()](image::Streams streams) -> Result<> {
        Stream& stream = *streams.front();
        if (moment == Moment::frozen) return files->capture(stream, pids);
        if (const auto program = image::find_raw_lister(moving, accepted))
          FERRY_TRY(files->try_listings(stream, disks, *program));
        return moment == Moment::trial ? files->try_out(stream, disks)
                                       : files->send_ahead(stream, pids);
      };
}

// The ranks that stay may write through a mapping too.
std::vector<int> LocalFilesCargo::keepers() const {
  std::vector<int> pids;
  for (const protocol::RankReport& report : transfer_.node.ranks.reports()) {
    const auto process = transfer_.node.ranks.process(report.rank);
    if (process && process->store() == store_) pids.push_back(process->keeper_pid());
  }
  return pids;
}

StorePtr LocalFilesCargo::on_departed(Rank rank) {
  LocalStores& stores = transfer_.node.stores;
  const bool has_copy = transfer_.machine.finding(rank).needs_local_files;
  return stores.on_departed(rank, has_copy ? exited_ : stores.exited_with(store_));
}

}  // namespace ferry::agent
