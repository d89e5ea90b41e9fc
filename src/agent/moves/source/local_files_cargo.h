// The local files of those ranks of a transfer that see the same ones. The waves of a parted group
// all use those of its first transfer.
#pragma once

#include "agent/moves/source/group_cargo.h"
#include "agent/moves/source/transfer_context.h"

namespace ferry::agent {

class LocalFilesCargo final : public GroupCargo {
 public:
  LocalFilesCargo(const TransferContext& transfer, StorePtr store, std::vector<Rank> ranks);

  std::string_view name() const override { return "the local files"; }
  std::vector<Rank> owners() const override;
  Pass pass(Moment moment) override;

  const std::shared_ptr<image::LocalFiles>& files() const { return files_; }
  protocol::home::StoreEntry describe_copy(protocol::home::StoreStage stage) const;
  StorePtr on_departed(Rank rank);  // as LocalStores::on_departed()
  void on_resumed(Rank rank);       // it stays here

 private:
  Pass pass_of_parted_group(Moment moment);
  std::vector<int> keepers() const;
  void note_copy(protocol::home::StoreStage stage);

  const TransferContext& transfer_;
  StorePtr store_;
  std::vector<Rank> ranks_;
  std::shared_ptr<image::LocalFiles> files_;
  std::set<Rank> exited_;  // before the latest pass began
  std::set<Rank> resumed_;
  std::optional<protocol::home::StoreStage> noted_;
  bool has_synced_ = false;
};

}  // namespace ferry::agent
