// What the actions of a Destination do.
#include "base/overloaded.h"
#include "base/timeouts/file_systems.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::perform(Incoming& move, const Destination::Action& action) {
  std::visit(Overloaded{
                 [&](const move::Send& message) { send(message); },
                 [&](Destination::Book) { book(move); },
                 [&](Destination::GetReady) {
                   if (stage_.now() < hung_until_) return give_up_work(move.machine.plan().id);
                   work(move, [this](Incoming& it) { it.machine.on_prepared(stage_.now()); });
                 },
                 [&](Destination::Receive) { move.receiving = true; },
                 [&](Destination::Publish) {
                   work(move,
                        [this](Incoming& it) { it.machine.on_published(stage_.dice.percent(20)); });
                 },
                 [&](Destination::Run) {
                   agent_.later(work_time(), [this, id = move.machine.plan().id] {
                     if (incoming_.contains(id)) release(incoming_.at(id));
                   });
                 },
                 [&](Destination::Discard) { discard(move); },
                 [&](const Destination::StopJob& stop) { agent_.stop_job(stop.reason); },
             },
             action);
}

void Moves::work(Incoming& move, std::function<void(Incoming&)> finish) {
  agent_.later(work_time(), [this, id = move.machine.plan().id, finish = std::move(finish)] {
    const auto found = incoming_.find(id);
    if (found == incoming_.end()) return;
    if (!fails()) return finish(found->second);
    if (hangs()) return agent_.later(timeouts::file_system_hang, [this, id] { give_up_work(id); });
    found->second.machine.abort_move({"a step failed"}, stage_.now());
  });
}

void Moves::receive(NodeId from, const MoveHeartbeat& heartbeat) {
  const auto found = incoming_.find(heartbeat.move);
  if (found == incoming_.end() || found->second.machine.plan().voter_id != heartbeat.destination)
    return;
  Incoming& move = found->second;
  move.machine.on_heartbeat(stage_.now());
  if (heartbeat.streams_open) move.machine.on_streams_open(stage_.now());
  if (heartbeat.image && move.receiving && !move.agent_state.image) {
    move.agent_state = heartbeat;
    work(move, [this](Incoming& it) { it.machine.on_received(stage_.now()); });
  }
  cluster_.post(agent_, from, Echo{heartbeat.move, heartbeat.streams_open});
}

void Moves::book(Incoming& move) {
  const Rank rank = move.request.rank;
  const bool taken = std::ranges::any_of(incoming_, [rank](const auto& entry) {
    return entry.second.booked && entry.second.request.rank == rank;
  });
  using enum move::RetryPolicy;
  if (cordon_ != Cordon::open) return move.machine.abort_move({"closed", undrain}, stage_.now());
  if (taken || agent_.residents.contains(rank))
    return move.machine.abort_move({"busy", try_later}, stage_.now());
  if (count_free_slots() == 0 && !move.request.oversubscribes) {
    ++stage_.tally["slots refused"];
    return move.machine.abort_move({"no room", free_slot}, stage_.now());
  }
  move.booked = true;
  agent_.link_broker.router.hold(rank, stage_.now());
  move.machine.on_booked(stage_.now());
}

// The new process is killed only while the move has not said that it has committed.
void Moves::release(Incoming& move) {
  if (move.machine.phase() == MovePhase::resume || !fails()) return run(move);
  ++stage_.tally["commits conceded"];
  move.machine.on_release_failed("the new process was killed", false, stage_.now());
}

void Moves::run(Incoming& move) {
  const Rank rank = move.request.rank;
  const Epoch epoch = move.request.epoch;
  stage_.trace("rank {} runs on node {} in epoch {}", rank, agent_.self, epoch);
  ++stage_.tally["moves committed"];
  cluster_.process(rank).thaw(*move.agent_state.image, agent_.host_resources_for(rank));
  cluster_.process(rank).set_moving(false);
  cluster_.close_move(move.machine.plan().id, true);
  move.booked = false;
  move.adopted = true;
  agent_.residents[rank].report = {rank, epoch, 0, RankStage::initialized};
  agent_.on_rank_change(rank);
  agent_.resume(rank);
  agent_.link_broker.router.arrived(rank, epoch, move.agent_state.peers, stage_.now());
  move.machine.on_released(stage_.now());
  move.machine.on_running(0, stage_.now());
}

void Moves::discard(Incoming& move) {
  if (std::exchange(move.booked, false)) agent_.link_broker.router.release(move.request.rank);
}

}  // namespace ferry::simulator
