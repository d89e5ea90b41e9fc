// What the actions of a Destination do.
#include "base/overloaded.h"
#include "base/timeouts/file_systems.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::perform(Incoming& transfer, const Destination::Action& action) {
  std::visit(
      Overloaded{
          [&](const move::Send& message) { send(message); },
          [&](const transfer::Send& message) { send(message); },
          [&](const Destination::Book& wanted) {
            for (const Rank rank : wanted.ranks) book(transfer, rank);
            transfer.machine.on_booked(stage_.now());
          },
          [&](const Destination::BookExtras&) { transfer.machine.on_prepared({}, stage_.now()); },
          [&](Destination::Work step) { perform(transfer, step); },
          [&](const Destination::Discard& discard) {
            if (transfer.booked.erase(discard.rank) > 0)
              agent_.link_broker.router.release(discard.rank);
          },
          [&](const Destination::StopJob& stop) { agent_.stop_job(stop.reason); },
      },
      action);
}

void Moves::perform(Incoming& transfer, Destination::Work step) {
  const MoveId id = transfer.machine.plan().id;
  switch (step.step) {
    case Destination::Step::get_ready:
      if (stage_.now() < hung_until_) return give_up_work(id, step.rank);
      return work(transfer, step.rank,
                  [=, this](Incoming& it) { it.machine.on_done(step, stage_.now()); });
    case Destination::Step::receive:
      transfer.receiving.insert(step.rank);
      return;
    case Destination::Step::publish:
      return work(transfer, step.rank, [=, this](Incoming& it) {
        it.machine.on_published(step.rank, stage_.dice.percent(20), stage_.now());
      });
    case Destination::Step::check:
      return transfer.machine.on_done(step, stage_.now());
    default:
      agent_.link_broker.router.expect_greetings(step.rank);
      return agent_.later(work_time(), [=, this] {
        if (incoming_.contains(id)) release(incoming_.at(id), step.rank);
      });
  }
}

void Moves::work(const Incoming& transfer, Rank rank, std::function<void(Incoming&)> finish) {
  agent_.later(
      work_time(), [this, id = transfer.machine.plan().id, rank, finish = std::move(finish)] {
        const auto found = incoming_.find(id);
        if (found == incoming_.end() || !found->second.booked.contains(rank)) return;
        if (!fails()) return finish(found->second);
        if (hangs())
          return agent_.later(timeouts::file_system_hang, [=, this] { give_up_work(id, rank); });
        found->second.machine.drop(rank, {"a step failed"}, stage_.now());
      });
}

void Moves::receive(NodeId from, const MoveHeartbeat& heartbeat) {
  const auto found = incoming_.find(heartbeat.move);
  if (found == incoming_.end() || found->second.machine.plan().voter_id != heartbeat.destination)
    return;
  Incoming& transfer = found->second;
  transfer.machine.on_heartbeat(stage_.now());
  if (heartbeat.streams_open) transfer.machine.on_streams_open(stage_.now());
  for (const auto& sent : heartbeat.ranks) {
    if (!transfer.receiving.contains(sent.first) || !transfer.received.insert(sent).second)
      continue;
    work(transfer, sent.first, [this, rank = sent.first](Incoming& it) {
      it.machine.on_done({Destination::Step::receive, rank}, stage_.now());
    });
  }
  cluster_.post(agent_, from, Echo{heartbeat.move, heartbeat.streams_open});
}

void Moves::book(Incoming& transfer, Rank rank) {
  const bool taken = std::ranges::any_of(
      incoming_, [rank](const auto& entry) { return entry.second.booked.contains(rank); });
  const auto refuse = [&](const char* reason, move::RetryPolicy policy) {
    transfer.machine.drop(rank, {reason, policy}, stage_.now());
  };
  using enum move::RetryPolicy;
  if (cordon_ != Cordon::open && !awaits_return_of(rank)) return refuse("closed", undrain);
  const auto open = cluster_.open_moves.find({transfer.machine.plan().id, rank});
  if (open != cluster_.open_moves.end() && open->second.returns_to_group && !awaits_return_of(rank))
    return refuse("its group does not wait for it", try_elsewhere);
  if (taken || agent_.residents.contains(rank)) return refuse("busy", try_later);
  if (count_free_slots() == 0 && !transfer.machine.roster().member(rank).oversubscribes) {
    ++stage_.tally["slots refused"];
    return refuse("no room", free_slot);
  }
  transfer.booked.insert(rank);
  agent_.link_broker.router.hold(rank, stage_.now());
}

// A new process is killed only if its rank is alone, and the transfer has not said that it has
// committed.
void Moves::release(Incoming& transfer, Rank rank) {
  Destination& machine = transfer.machine;
  if (machine.listed_ranks().size() > 1 || machine.move().phase() == MovePhase::resume || !fails())
    return run(transfer, rank);
  ++stage_.tally["commits conceded"];
  agent_.link_broker.router.end_greetings(rank, stage_.now());
  machine.on_release_failed(rank, "the new process was killed", false, stage_.now());
}

void Moves::run(Incoming& transfer, Rank rank) {
  const Epoch epoch = transfer.machine.roster().member(rank).epoch + 1;
  const MoveHeartbeat::SentRank& sent = transfer.received.at(rank);
  stage_.trace("rank {} runs on node {} in epoch {}", rank, agent_.self, epoch);
  ++stage_.tally["moves committed"];
  cluster_.process(rank).thaw(sent.image, agent_.host_resources_for(rank));
  cluster_.process(rank).set_moving(false);
  cluster_.close_move(transfer.machine.plan().id, rank, true);
  transfer.booked.erase(rank);
  transfer.adopted.insert(rank);
  agent_.residents[rank].report = {rank, epoch, 0, RankStage::initialized};
  if (sent.gate) take_gated_rank(rank, transfer.machine.plan().source, sent.gate);
  agent_.on_rank_change(rank);
  agent_.resume(rank);
  agent_.link_broker.router.arrived(rank, epoch, sent.peers, stage_.now());
  transfer.machine.on_released(stage_.now());
  transfer.machine.on_running(rank, 0, stage_.now());
}

}  // namespace ferry::simulator
