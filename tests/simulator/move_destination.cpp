// What the actions of a Destination do.
#include "base/overloaded.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::perform(Incoming& move, const Destination::Action& action) {
  std::visit(Overloaded{
                 [&](const move::Send& message) { send(message); },
                 [&](Destination::Book) { book(move); },
                 [&](Destination::GetReady) {
                   work(move, [this](Incoming& it) { it.machine.on_prepared(stage_.now()); });
                 },
                 [&](Destination::Receive) { move.receiving = true; },
                 [&](Destination::Run) {
                   agent_.later(work_time(), [this, id = move.machine.plan().id] {
                     if (incoming_.contains(id)) run(incoming_.at(id));
                   });
                 },
                 [&](Destination::Discard) { discard(move); },
                 [&](Destination::StopJob) { agent_.stop_job("a rank could not be resumed"); },
             },
             action);
}

void Moves::work(Incoming& move, std::function<void(Incoming&)> finish) {
  agent_.later(work_time(), [this, id = move.machine.plan().id, finish = std::move(finish)] {
    const auto found = incoming_.find(id);
    if (found == incoming_.end()) return;
    fails() ? found->second.machine.concede({"a step failed"}, stage_.now())
            : finish(found->second);
  });
}

void Moves::receive(NodeId from, const Pulse& pulse) {
  const auto found = incoming_.find(pulse.move);
  if (found == incoming_.end() || found->second.machine.plan().seat != pulse.destination) return;
  Incoming& move = found->second;
  move.machine.on_pulse(stage_.now());
  if (pulse.streams_open) move.machine.on_streams_open(stage_.now());
  if (pulse.image && move.receiving && !move.luggage.image) {
    move.luggage = pulse;
    work(move, [this](Incoming& it) { it.machine.on_received(stage_.now()); });
  }
  cluster_.post(agent_.self, from, Echo{pulse.move, pulse.streams_open});
}

void Moves::book(Incoming& move) {
  const Rank rank = move.request.rank;
  const bool taken = std::ranges::any_of(incoming_, [rank](const auto& entry) {
    return entry.second.booked && entry.second.request.rank == rank;
  });
  if (taken || cordon_ != Cordon::open || agent_.residents.contains(rank)) {
    return move.machine.concede({"no room"}, stage_.now());
  }
  move.booked = true;
  agent_.switchboard.exchange.hold(rank, stage_.now());
  move.machine.on_booked(stage_.now());
}

void Moves::run(Incoming& move) {
  const Rank rank = move.request.rank;
  const Epoch epoch = move.request.epoch;
  stage_.trace("rank {} runs on node {} in epoch {}", rank, agent_.self, epoch);
  ++stage_.tally["moves committed"];
  cluster_.process(rank).thaw(*move.luggage.image, agent_.berth_for(rank));
  cluster_.process(rank).set_moving(false);
  cluster_.open_moves.erase(move.machine.plan().id);
  move.booked = false;
  move.adopted = true;
  agent_.residents[rank].report = {rank, epoch, 0, RankStage::initialized};
  agent_.on_rank_change(rank);
  agent_.resume(rank);
  agent_.switchboard.exchange.arrived(rank, epoch, move.luggage.peers, stage_.now());
  move.machine.on_running(0, stage_.now());
}

void Moves::discard(Incoming& move) {
  if (std::exchange(move.booked, false)) agent_.switchboard.exchange.release(move.request.rank);
}

}  // namespace ferry::simulator
