// What the two agents of a transfer do for each action, and what must hold when they are asked to.
#include "base/overloaded.h"
#include "simulator/transfer.h"

namespace ferry::simulator {

namespace move = protocol::move;
namespace transfer = protocol::transfer;
using enum move::RetryPolicy;

void TransferTrial::at_source(Duration delay, Task task) {
  agents_[source_node]->after(delay, [this, task = std::move(task)] {
    task();
    drive_source();
  });
}

void TransferTrial::drive_source() {
  if (source_->move().prepared()) gather();
  for (const Source::Action& action : source_->take_actions()) {
    stage_.trace("source: action {}", action.index());
    perform(action);
  }
  agents_[source_node]->ring_by(source_->deadline(), [this] {
    source_->tick(now());
    drive_source();
  });
}

// What the drain decides for a prepared transfer.
void TransferTrial::gather() {
  const bool replays = !std::exchange(gathered_, true) && stage_.dice.percent(50);
  for (Rank rank = 0; replays && rank < ranks_.size(); ++rank) source_->replay(rank, now());
  source_->proceed(now());
}

// Sometimes two groups turn out to need the same copy of their files.
void TransferTrial::share_cargo() {
  const Rank one = stage_.dice.below(ranks_.size());
  const Rank other = stage_.dice.below(ranks_.size());
  if (!source_->goes(one) || !source_->goes(other)) return;
  source_->tie({one, other});
  const GroupIndex absorbed = ranks_[other].group;
  for (Seen& rank : ranks_) {
    if (rank.group == absorbed) rank.group = ranks_[one].group;
  }
}

void TransferTrial::perform(const Source::Action& action) {
  const auto later = [this](Task task) { at_source(work(), std::move(task)); };
  const auto perform_one = Overloaded{
      [&](const transfer::Send& message) { send(source_node, message); },
      [&](const move::Send& message) { send(source_node, message); },
      [&](Source::Work step) { perform(step); },
      [&](Source::Poll) { later([this] { ++polls_answered_, source_->on_polled(now()); }); },
      [&](move::Source::OpenHeartbeat) { beat(); },
      [&](move::Source::OpenStreams) {
        later([this] {
          at_destination(0s, [this] { destination_->on_streams_open(now()); });
          source_->on_streams_open(now());
        });
      },
      [&](Source::SendCargo cargo) {
        if (!cargo.is_frozen) share_cargo();
        later([this] { ++cargo_sent_, source_->on_cargo_sent(now()); });
      },
      [&](Source::Replay replay) {
        const bool has_twin = ranks_[replay.rank].has_twin = stage_.dice.percent(50);
        later([=, this] { source_->on_replayed(replay.rank, has_twin, now()); });
      },
      [&](const Source::Retire& retire) {
        for (const Rank rank : retire.ranks) ranks_[rank].at_source = Copy::none;
      },
      [&](Source::Locate locate) {
        const Seen& rank = ranks_[locate.rank];
        const Epoch epoch = rank.epoch + (rank.at_destination == Copy::runs ? 1 : 0);
        later([=, this] { source_->on_located(locate.rank, epoch, now()); });
      },
      [](move::Source::ConnectProbe) {},
      [](move::Source::ProbeCooldown) {},
  };
  std::visit(perform_one, action);
}

void TransferTrial::perform(Source::Work step) {
  const Rank rank = step.rank;
  switch (step.step) {
    case Source::Step::inspect:
      return at_source(work(), [=, this] { source_->on_inspected({rank}, now()); });
    case Source::Step::flush:
      if (fails()) return;
      return at_source(work(), [=, this] {
        ranks_[rank].flushed = true;
        source_->on_flushed(rank, 1, 2, now());
      });
    case Source::Step::stop_twins:
    case Source::Step::stop_others:
      return stop_rank(step);
    case Source::Step::capture:
      require(all_that_go([](const Seen& each) { return each.at_source == Copy::stopped; }),
              "a rank is read while it or its neighbour runs");
      break;
    case Source::Step::send:
      require(cargo_sent_ == 2, "a rank is sent before the files that it shares");
      return send_rank(rank);
    case Source::Step::seal:
      require(polls_answered_ == 2, "the stream is sealed before the locks are fenced");
      require(all_that_go([](const Seen& each) { return each.sent; }), "a seal comes too early");
      at_destination(work(), [=, this] { rebuild_rank(rank); });
      break;
    case Source::Step::resume:
      require(!std::exchange(ranks_[rank].stays, true), "a rank is resumed twice");
      ranks_[rank].at_source = Copy::runs;
      break;
    default:
      break;
  }
  at_source(work(), [=, this] { source_->on_done(step, now()); });
}

void TransferTrial::stop_rank(Source::Work step) {
  const Rank rank = step.rank;
  require(ranks_[rank].flushed, "a rank is stopped with its links open");
  const auto no_twin_runs = [](const Seen& other) {
    return !other.has_twin || other.at_source == Copy::stopped;
  };
  require(ranks_[rank].has_twin || all_that_go(no_twin_runs), "a rank stops before a twin's does");
  at_source(work(), [=, this] {
    if (ranks_[rank].stays) return;
    if (fails()) return source_->drop(rank, {"it cannot be stopped", wait}, now());
    ranks_[rank].at_source = Copy::stopped;
    source_->on_done(step, now());
  });
}

void TransferTrial::send_rank(Rank rank) {
  at_source(work(), [this, rank] {
    if (ranks_[rank].stays) return;
    if (fails()) return source_->drop(rank, {"it cannot be read", wait}, now());
    ranks_[rank].sent = true;
    source_->on_done({Source::Step::send, rank}, now());
  });
}

void TransferTrial::rebuild_rank(Rank rank) {
  if (ranks_[rank].discarded) return;
  if (fails()) return destination_->drop(rank, {"it cannot be rebuilt", wait}, now());
  ranks_[rank].at_destination = Copy::stopped;
  destination_->on_done({Destination::Step::receive, rank}, now());
}

void TransferTrial::at_destination(Duration delay, Task task) {
  agents_[destination_node]->after(delay, [this, task = std::move(task)] {
    if (!destination_) return;
    task();
    drive_destination();
  });
}

void TransferTrial::drive_destination() {
  for (const Destination::Action& action : destination_->take_actions()) {
    stage_.trace("destination: action {}", action.index());
    perform(action);
  }
  agents_[destination_node]->ring_by(destination_->deadline(), [this] {
    destination_->tick(now());
    drive_destination();
  });
}

void TransferTrial::perform(const Destination::Action& action) {
  const auto perform_one = Overloaded{
      [&](const transfer::Send& message) { send(destination_node, message); },
      [&](const move::Send& message) { send(destination_node, message); },
      [&](const Destination::Book&) {
        at_destination(0s, [this] { destination_->on_booked(now()); });
      },
      [&](const Destination::BookExtras&) {
        at_destination(0s, [this] { destination_->on_prepared({}, now()); });
      },
      [&](Destination::Work step) { perform(step); },
      [&](const Destination::Discard& discard) {
        require(!std::exchange(ranks_[discard.rank].discarded, true), "a rank is discarded twice");
        require(ranks_[discard.rank].at_destination != Copy::runs,
                "a rank is discarded that has run");
        ranks_[discard.rank].at_destination = Copy::none;
      },
      [&](const Destination::StopJob&) { job_stopped_ = true; },
  };
  std::visit(perform_one, action);
}

void TransferTrial::perform(Destination::Work step) {
  using enum Destination::Step;
  if (step.step == receive) return;
  at_destination(work(), [=, this] {
    if (ranks_[step.rank].discarded) return;
    if (step.step == publish)
      return destination_->on_published(step.rank, stage_.dice.percent(20), now());
    if (step.step == check && fails())
      return destination_->drop(step.rank, {"its new process has died", wait}, now());
    if (step.step == run && fails())
      return destination_->on_release_failed(step.rank, "a new process has died", false, now());
    step.step == run ? run_rank(step.rank) : destination_->on_done(step, now());
  });
}

void TransferTrial::run_rank(Rank rank) {
  require(ranks_[rank].at_destination == Copy::stopped, "a rank is run that was never rebuilt");
  ranks_[rank].at_destination = Copy::runs;
  at_destination(work(), [=, this] {
    destination_->on_released(now());
    at_destination(work(), [=, this] { destination_->on_running(rank, 0, now()); });
  });
}

}  // namespace ferry::simulator
