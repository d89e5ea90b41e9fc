// The three parties of one move, joined by a network that the test rules by hand.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "base/overloaded.h"
#include "protocol/move/destination.h"
#include "protocol/move/source.h"
#include "protocol/move/witness.h"

namespace ferry::protocol::move {

constexpr NodeId source_node = 0;
constexpr NodeId destination_node = 1;
constexpr NodeId witness_node = 2;
constexpr Epoch epoch_at_source = 3;
constexpr MoveId move_id{10, 1};

struct Packet {
  NodeId from = 0;
  Send send;

  template <class Kind>
  bool is() const {
    const auto matches =
        Overloaded{[](const FromDestination& message) {
                     return std::visit([]<class T>(const T&) { return std::is_same_v<T, Kind>; },
                                       message.news);
                   },
                   []<class T>(const T&) { return std::is_same_v<T, Kind>; }};
    return std::visit([&](const auto& body) { return std::visit(matches, body); },
                      send.message.body);
  }
  bool touches(NodeId node) const { return from == node || send.to == node; }
};

// Every action succeeds at once, unless the test says otherwise.
class Parties : public testing::Test {
 protected:
  void start(std::vector<NodeId> witnesses = {witness_node}, bool dry_run = false) {
    source.emplace(Source::Plan{move_id, source_node, destination_node, witnesses, dry_run,
                                probe_cooldown_until},
                   timing, now);
    settle();
  }

  void pass(Duration time) {
    for (const Instant end = now + time; now < end; settle()) {
      now += 50ms;
      if (heartbeat) source->on_heartbeat(now);
      if (heartbeat && destination) destination->on_heartbeat(now);
      if (now == probe_ends) source->on_probed(is_cut_off, now);
      if (now >= source->deadline()) source->tick(now);
      if (destination && now >= destination->deadline()) destination->tick(now);
      if (now >= witness.deadline()) witness.tick(now);
    }
  }

  void settle() {
    while (act() || !in_flight.empty()) {
      if (in_flight.empty()) continue;
      const Packet packet = in_flight.front();
      in_flight.pop_front();
      lose(packet) ? lost.push_back(packet) : deliver(packet);
    }
    ASSERT_FALSE(resumed_at_source && ran) << "two incarnations";
  }

  void deliver(const Packet& packet) {
    const Message& message = packet.send.message;
    if (const auto* body = std::get_if<ToSource>(&message.body)) {
      source->receive(packet.from, *body, now);
    } else if (const auto* order = std::get_if<ToDestination>(&message.body)) {
      if (destination) return destination->receive(packet.from, *order, now);
      if (!packet.is<Prepare>()) return;
      destination.emplace(Destination::Plan{move_id, source_node, {20, ++voter_ids}}, timing, now);
    } else {
      witness.receive(packet.from, message.move, std::get<ToWitness>(message.body));
    }
  }

  // Loses everything between the two ends from the first packet of that kind on.
  template <class Kind>
  void cut_from(NodeId one, NodeId other) {
    lose = [=, cut = false](const Packet& packet) mutable {
      cut |= packet.is<Kind>();
      return cut && packet.touches(one) && packet.touches(other);
    };
  }
  void heal() {
    lose = [](const Packet&) { return false; };
  }

  Instant now;
  Instant probe_cooldown_until;
  Timing timing;
  std::optional<Source> source;
  std::optional<Destination> destination;
  Witness witness{30, timing};
  std::function<bool(const Packet&)> lose = [](const Packet&) { return false; };
  std::deque<Packet> in_flight;
  std::vector<Packet> sent;
  std::vector<Packet> lost;
  std::optional<Epoch> epoch_at_root;  // none: the root is out of reach
  std::optional<DestinationAborted> refusal;
  std::uint64_t voter_ids = 0;
  bool heartbeat = false;
  bool kernel_answers = false;
  bool is_cut_off = false;  // the source, as its probes find
  Instant probe_ends = never;
  bool proceeds = true;
  bool flushes = true;
  bool copies = true;
  bool releases = true;
  bool needs_source_locks = true;
  bool is_killed = false;  // the new process, after the grant
  bool resumed_at_source = false;
  bool source_copy_killed = false;
  bool ran = false;
  bool discarded = false;
  bool stopped = false;

 private:
  bool act() {
    if (proceeds) source->proceed(now);
    bool acted = false;
    const auto run = [&](auto actions, auto perform) {
      acted |= !actions.empty();
      for (const auto& action : actions) perform(action);
    };
    run(source->take_actions(), [&](const auto& action) { act_at_source(action); });
    if (destination) {
      run(destination->take_actions(), [&](const auto& action) { act_at_destination(action); });
      if (destination->done()) destination.reset();
    }
    run(witness.take_actions(), [&](const Send& send) { post(witness_node, send); });
    return acted;
  }

  void post(NodeId from, const Send& send) {
    in_flight.push_back({from, send});
    sent.push_back({from, send});
  }

  void act_at_source(const Source::Action& action) {
    std::visit(Overloaded{
                   [&](const Send& send) { post(source_node, send); },
                   [&](Source::Inspect) { source->on_inspected(now); },
                   [&](Source::OpenHeartbeat) {},
                   [&](Source::ConnectProbe) {
                     if (kernel_answers) source->on_connect_probe_answered();
                     probe_ends = now + timing.connect_probe;
                   },
                   [&](Source::ProbeCooldown probe_cooldown) {
                     probe_cooldown_until = probe_cooldown.until;
                   },
                   [&](Source::OpenStreams) {
                     source->on_streams_open(now);
                     destination->on_streams_open(now);
                   },
                   [&](Source::Precopy) { source->on_precopied(now); },
                   [&](Source::Replay) {},
                   [&](Source::Flush) {
                     if (flushes) source->on_flushed(now);
                   },
                   [&](Source::Freeze) { source->on_frozen(now); },
                   [&](Source::Copy) {
                     if (!copies) return;
                     source->on_copied(now);
                     destination->on_received(now);
                   },
                   [&](Source::ResumeAtSource) {
                     resumed_at_source = true;
                     source->on_resumed_at_source(now);
                   },
                   [&](Source::KillSourceCopy) { source_copy_killed = true; },
                   [&](Source::Locate) {
                     if (epoch_at_root > epoch_at_source) source->on_located(true, now);
                   },
               },
               action);
  }

  void act_at_destination(const Destination::Action& action) {
    std::visit(Overloaded{
                   [&](const Send& send) { post(destination_node, send); },
                   [&](Destination::Book) {
                     refusal ? destination->abort_move(*refusal, now) : destination->on_booked(now);
                   },
                   [&](Destination::GetReady) { destination->on_prepared(now); },
                   [&](Destination::Receive) {},
                   [&](Destination::Publish) {
                     destination->on_published(needs_source_locks);
                     if (destination->can_commit()) destination->commit(now);
                   },
                   [&](Destination::Run) {
                     if (is_killed) return destination->on_release_failed("killed", false, now);
                     ran = true;
                     if (!releases) return;
                     destination->on_released(now);
                     destination->on_running(4, now);
                   },
                   [&](Destination::Discard) { discarded = true; },
                   [&](const Destination::StopJob&) { stopped = true; },
               },
               action);
  }
};

}  // namespace ferry::protocol::move
