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
  replays ? source_->replay(now()) : source_->proceed(now());
}

void TransferTrial::perform(const Source::Action& action) {
  const auto later = [this](Task task) { at_source(work(), std::move(task)); };
  const auto perform_one = Overloaded{
      [&](const transfer::Send& message) { send(source_node, message); },
      [&](const move::Send& message) { send(source_node, message); },
      [&](Source::Survey) { later([this] { source_->on_surveyed({}, {}, now()); }); },
      [&](Source::Poll) { later([this] { ++polls_answered_, source_->on_polled(now()); }); },
      [&](move::Source::OpenHeartbeat) { beat(); },
      [&](move::Source::OpenStreams) {
        later([this] {
          at_destination(0s, [this] { destination_->on_streams_open(now()); });
          source_->on_streams_open(now());
        });
      },
      [&](move::Source::Precopy) { later([this] { source_->on_precopied(now()); }); },
      [&](move::Source::Replay) {
        std::set<Rank> with_twins;
        for (Rank rank = 0; rank < ranks_.size(); ++rank) {
          if ((ranks_[rank].has_twin = stage_.dice.percent(50))) with_twins.insert(rank);
        }
        later([=, this] { source_->on_replayed(with_twins, now()); });
      },
      [&](Source::Flush flush) {
        if (fails()) return;
        later([=, this] {
          ranks_[flush.rank].flushed = true;
          source_->on_flushed(flush.rank, 1, 2, now());
        });
      },
      [&](Source::Stop stop) { stop_rank(stop.rank); },
      [&](Source::Capture) {
        require(all_that_go([](const Seen& rank) { return rank.at_source == Copy::stopped; }),
                "a rank is read while it or its neighbour runs");
        later([this] { source_->on_captured(now()); });
      },
      [&](Source::Copy) { copy(); },
      [&](Source::Seal) {
        require(polls_answered_ == 2, "the stream is sealed before the locks are fenced");
        require(all_that_go([](const Seen& rank) { return rank.sent; }), "a seal comes too early");
        at_destination(work(), [this] { destination_->on_sealed("", now()); });
        later([this] { source_->on_sealed(now()); });
      },
      [&](Source::Resume resume) {
        for (const Rank rank : source_->roster().ranks_of(resume.group)) {
          require(!std::exchange(ranks_[rank].stays, true), "a rank is resumed twice");
          ranks_[rank].at_source = Copy::runs;
        }
        later([=, this] { source_->on_resumed(resume.group, now()); });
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

void TransferTrial::stop_rank(Rank rank) {
  require(ranks_[rank].flushed, "a rank is stopped with its links open");
  const auto no_twin_runs = [](const Seen& other) {
    return !other.has_twin || other.at_source == Copy::stopped;
  };
  require(ranks_[rank].has_twin || all_that_go(no_twin_runs), "a rank stops before a twin's does");
  at_source(work(), [this, rank] {
    if (ranks_[rank].stays) return;
    if (fails()) return source_->drop(rank, "it cannot be stopped", wait, now());
    ranks_[rank].at_source = Copy::stopped;
    source_->on_stopped(rank, now());
  });
}

void TransferTrial::copy() {
  Duration longest{};
  for (const GroupIndex group : source_->roster().going()) {
    const Duration time = work();
    longest = std::max(longest, time);
    at_source(time, [this, group] {
      const std::vector<Rank> ranks = source_->roster().ranks_of(group);
      if (ranks_[ranks[0]].stays) return;
      if (fails()) return source_->drop(ranks.back(), "it cannot be read", wait, now());
      for (const Rank rank : ranks) ranks_[rank].sent = true;
      at_destination(work(), [=, this] {
        if (discarded_.contains(group) || destination_->move().has_failed()) return;
        if (fails()) return destination_->drop({group, "it cannot be rebuilt", wait}, now());
        for (const Rank rank : ranks) ranks_[rank].at_destination = Copy::stopped;
        destination_->on_rebuilt(group, now());
      });
    });
  }
  at_source(longest, [this] { source_->on_sent(now()); });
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
  const auto later = [this](Task task) { at_destination(work(), std::move(task)); };
  const auto perform_one = Overloaded{
      [&](const transfer::Send& message) { send(destination_node, message); },
      [&](const move::Send& message) { send(destination_node, message); },
      [&](move::Destination::Book) {
        at_destination(0s, [this] { destination_->on_booked(now()); });
      },
      [&](move::Destination::GetReady) { later([this] { destination_->on_prepared({}, now()); }); },
      [](move::Destination::Receive) {},
      [&](move::Destination::Publish) {
        later([this] { destination_->on_published(stage_.dice.percent(20), now()); });
      },
      [&](const Destination::Run& run) { later([=, this] { run_ranks(run.ranks); }); },
      [&](Destination::Discard discard) {
        require(discarded_.insert(discard.group).second, "a group is discarded twice");
        for (const Rank rank : destination_->roster().ranks_of(discard.group))
          ranks_[rank].at_destination = Copy::none;
      },
      [&](const move::Destination::StopJob&) { job_stopped_ = true; },
  };
  std::visit(perform_one, action);
}

void TransferTrial::run_ranks(const std::vector<Rank>& ranks) {
  if (fails()) return destination_->on_release_failed("a new process has died", false, now());
  for (const Rank rank : ranks) {
    require(ranks_[rank].at_destination == Copy::stopped, "a rank is run that was never rebuilt");
    ranks_[rank].at_destination = Copy::runs;
  }
  destination_->on_released(now());
  at_destination(work(), [this] { destination_->on_running(0, "", now()); });
}

}  // namespace ferry::simulator
