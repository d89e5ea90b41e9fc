#include "agent/moves/source/local_files_cargo.h"

#include "agent/home/store_log.h"
#include "image/parts/raw_ids.h"
#include "image/parts/raw_listings.h"

namespace ferry::agent {
namespace {

std::shared_ptr<image::LocalFiles> local_files_for(const TransferContext& transfer,
                                                   const StorePtr& store, Rank rank) {
  if (auto files = transfer.node.partings.files_of(rank)) return files;
  const image::local::Scope scope = transfer.node.local_scope(rank, transfer.accepted);
  auto copy = transfer.node.partings.copy_of(rank);
  return copy ? std::make_shared<image::LocalFiles>(scope, store, std::move(*copy))
              : std::make_shared<image::LocalFiles>(scope, store);
}

}  // namespace

LocalFilesCargo::LocalFilesCargo(const TransferContext& transfer, StorePtr store,
                                 std::vector<Rank> ranks)
    : transfer_(transfer),
      store_(std::move(store)),
      ranks_(std::move(ranks)),
      files_(local_files_for(transfer, store_, ranks_.front())) {}

// A destination that sees the same disks needs no copy.
std::vector<Rank> LocalFilesCargo::owners() const {
  std::vector<Rank> ranks = ranks_;
  std::erase_if(ranks, [&machine = transfer_.machine](Rank rank) {
    return !machine.goes(rank) || !machine.finding(rank).needs_local_files;
  });
  return ranks;
}

GroupCargo::Pass LocalFilesCargo::pass(Moment moment) {
  if (files_->is_parted()) return pass_of_parted_group(moment);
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

// Only the first wave takes along what exited ranks have left. The files have gone ahead already.
GroupCargo::Pass LocalFilesCargo::pass_of_parted_group(Moment moment) {
  if (moment != Moment::frozen) return {};
  if (!files_->is_returning() && !files_->left_view())
    exited_ = transfer_.node.stores.exited_with(store_);
  return [files = files_, ranks = owners()](image::Streams streams) {
    return files->capture_parted(*streams.front(), ranks);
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
  if (has_copy && !files_->is_returning()) note_copy(home::StoreStage::live);
  if (has_copy && !files_->is_parted() && !std::exchange(has_synced_, true))
    files_->sync_originals();
  return stores.on_departed(rank, has_copy ? exited_ : stores.exited_with(store_));
}

void LocalFilesCargo::on_resumed(Rank rank) {
  resumed_.insert(rank);
  if (noted_ && !files_->is_parted() && resumed_.size() == ranks_.size())
    note_copy(home::StoreStage::obsolete);
}

home::StoreEntry LocalFilesCargo::describe_copy(home::StoreStage stage) const {
  const home::StoreLog& log = *transfer_.node.context.store_log;
  return {.job = log.job(),
          .holder = transfer_.node.name_of(transfer_.destination()),
          .copy = files_->id(),
          .first_node = store_ ? store_->roots().front().record.home_node : log.writer(),
          .stage = stage,
          .was_used = true};
}

// The destination may die before anybody else has heard of its copy.
void LocalFilesCargo::note_copy(home::StoreStage stage) {
  if (std::exchange(noted_, stage) == stage) return;
  home::StoreEntry copy = describe_copy(stage);
  if (stage == home::StoreStage::live) {
    for (const Rank rank : owners())
      copy.ranks.push_back({rank, transfer_.machine.roster().member(rank).epoch + 1});
    std::ranges::sort(copy.ranks);
  }
  transfer_.node.context.store_log->note({copy});
}

}  // namespace ferry::agent
