#include "agent/moves/source/cargo_hold.h"

#include "agent/moves/source/group_memory_cargo.h"
#include "protocol/group.h"

namespace ferry::agent {

CargoHold::CargoHold(const TransferContext& transfer, LeavingRanks& ranks)
    : transfer_(transfer), ranks_(ranks) {
  std::map<StorePtr, std::vector<Rank>> by_store;
  for (const Rank rank : transfer.machine.roster().going_ranks()) {
    const auto process = transfer.node.ranks.process(rank);
    by_store[process ? process->store() : nullptr].push_back(rank);
  }
  for (const auto& [store, users] : by_store) {
    const auto files = std::make_shared<LocalFilesCargo>(transfer, store, users);
    cargo_.push_back(files);
    for (const Rank rank : users) local_files_[rank] = files;
  }
  for (protocol::Group& group :
       groups_of(transfer.node.context.spec, transfer.machine.roster().going_ranks()))
    cargo_.push_back(std::make_shared<GroupMemoryCargo>(transfer, std::move(group.ranks)));
}

void CargoHold::send(GroupCargo::Moment moment) {
  for (const Rank rank : transfer_.machine.roster().going_ranks()) {
    if (moment == GroupCargo::Moment::ahead && transfer_.machine.finding(rank).lacks_software)
      send_software(rank);
  }
  for (const auto& cargo : cargo_) send(*cargo, moment);
  report_if_sent();
}

// Whatever is not the stream's fault is an obstacle.
void CargoHold::send(GroupCargo& cargo, GroupCargo::Moment moment) {
  const std::vector<Rank> owners = cargo.owners();
  if (owners.empty()) return;
  transfer_.feed([owners](Source& source, Instant) { source.tie(owners); });
  const GroupCargo::Pass pass = cargo.pass(moment);
  if (!pass) return;
  RankWork& carrier = ranks_.at(owners.front()).work();
  carriers_.insert(carrier.rank);
  carrier.look(
      [pass](RankWork::State& state) {
        return pass(state.streams).and_then([&] { return state.end_turn(); });
      },
      [this, &carrier, &cargo, moment] {
        log_info("{}: {} are sent{}", carrier.log.subject(), cargo.name(),
                 moment == GroupCargo::Moment::frozen ? "" : " ahead");
        carriers_.erase(carriers_.find(carrier.rank));
        report_if_sent();
      });
}

// Unlike other cargo it ties no ranks together. Each offers its own, and the destination asks for a
// file only once.
void CargoHold::send_software(Rank rank) {
  carriers_.insert(rank);
  ranks_.at(rank).work().send(
      [](RankWork::State& state) -> Result<> {
        FERRY_TRY(state.checkpointer->send_first(state.streams));
        return state.end_turn();
      },
      [this, rank] {
        carriers_.erase(carriers_.find(rank));
        report_if_sent();
      });
}

void CargoHold::cut_short() {
  for (const auto& [rank, cargo] : local_files_) cargo->files()->cut_short();
}

void CargoHold::on_dropped(Rank rank) {
  if (carriers_.erase(rank) > 0) report_if_sent();
}

void CargoHold::report_if_sent() {
  if (carriers_.empty())
    transfer_.feed([](Source& source, Instant now) { source.on_cargo_sent(now); });
}

}  // namespace ferry::agent
