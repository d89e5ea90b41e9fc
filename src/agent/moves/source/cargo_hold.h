// All the GroupCargo of a transfer. It sends one pass of each, side by side.
#pragma once

#include "agent/moves/source/leaving_rank.h"
#include "agent/moves/source/local_files_cargo.h"

namespace ferry::agent {

class CargoHold {
 public:
  CargoHold(const TransferContext& transfer, LeavingRanks& ranks);

  void send(GroupCargo::Moment moment);  // and then tells the machine
  void on_dropped(Rank rank);            // a pass on its streams is no longer awaited
  void cut_short();                      // the passes ahead of the freeze

  LocalFilesCargo& local_files_of(Rank rank) { return *local_files_.at(rank); }

 private:
  void send(GroupCargo& cargo, GroupCargo::Moment moment);
  void send_software(Rank rank);
  void report_if_sent();

  const TransferContext& transfer_;
  LeavingRanks& ranks_;
  std::vector<std::shared_ptr<GroupCargo>> cargo_;
  std::map<Rank, std::shared_ptr<LocalFilesCargo>> local_files_;
  std::multiset<Rank> carriers_;  // one for each pass under way
};

}  // namespace ferry::agent
