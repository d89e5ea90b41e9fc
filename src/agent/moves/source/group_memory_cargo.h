// Keeps the ranks of one group that share memory together, also if they have got it during the
// move. The pages themselves travel with one of those ranks: see image/group_memory/departure.h.
#pragma once

#include "agent/moves/source/group_cargo.h"
#include "agent/moves/source/transfer_context.h"

namespace ferry::agent {

class GroupMemoryCargo final : public GroupCargo {
 public:
  GroupMemoryCargo(const TransferContext& transfer, std::vector<Rank> group)
      : transfer_(transfer), group_(std::move(group)) {}

  std::string_view name() const override { return "the holders of shared windows"; }
  std::vector<Rank> owners() const override;
  Pass pass(Moment moment) override;

 private:
  const TransferContext& transfer_;
  const std::vector<Rank> group_;
};

}  // namespace ferry::agent
