#include "agent/moves/source/local_files_cargo.h"

#include "agent/home/store_log.h"
#include "image/parts/raw_ids.h"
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
  if (moment != Moment::trial) note_copy(home::StoreStage::arriving);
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
        if (moment != Moment::trial) return files->send_ahead(stream, pids);
        if (const bool would_travel = FERRY_TRY(files->try_out(stream, disks)); !would_travel)
          return {};
        for (const int keeper : moving) FERRY_TRY(image::forecast_raw_ids(keeper, accepted));
        return {};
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
  if (has_copy) note_copy(home::StoreStage::live);
  return stores.on_departed(rank, has_copy ? exited_ : stores.exited_with(store_));
}

void LocalFilesCargo::on_resumed(Rank rank) {
  resumed_.insert(rank);
  if (noted_ && resumed_.size() == ranks_.size()) note_copy(home::StoreStage::obsolete);
}

// The destination may die before anybody else has heard of its copy.
void LocalFilesCargo::note_copy(home::StoreStage stage) {
  if (std::exchange(noted_, stage) == stage) return;
  home::StoreLog& log = *transfer_.node.context.store_log;
  home::StoreEntry copy{
      .job = log.job(),
      .holder = transfer_.node.name_of(transfer_.destination()),
      .copy = files_->id(),
      .first_node = store_ ? store_->roots().front().record.home_node : log.writer(),
      .stage = stage,
      .was_used = true};
  if (stage == home::StoreStage::live) {
    for (const Rank rank : owners())
      copy.ranks.push_back({rank, transfer_.machine.roster().member(rank).epoch + 1});
    std::ranges::sort(copy.ranks);
  }
  log.note({copy});
}

}  // namespace ferry::agent
