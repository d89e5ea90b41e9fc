// Each party of a move, told anything by the others. Whatever it hears, it decides only once.
#include "base/overloaded.h"
#include "fuzz/input.h"
#include "protocol/move/destination.h"
#include "protocol/move/source.h"
#include "protocol/move/witness.h"

namespace ferry::fuzz {
namespace {

using namespace protocol::move;

struct ReplayingSource : Source {
  using Source::Source;
  Instant replay_ends = never;
};

// Returns how many times it has kept the rank or given it up.
int perform_actions(Source& source, Instant now) {
  int decisions = 0;
  for (const Source::Action& action : source.take_actions()) {
    std::visit(
        Overloaded{[&](Source::Inspect) { source.on_inspected(now); },
                   [&](Source::OpenStreams) { source.on_streams_open(now); },
                   [&](Source::Precopy) { source.on_precopied(now); },
                   [&](Source::Flush) { source.on_flushed(now); },
                   [&](Source::Freeze) { source.on_frozen(now); },
                   [&](Source::Copy) { source.on_copied(now); },
                   [&](Source::ResumeAtSource) { ++decisions, source.on_resumed_at_source(now); },
                   [&](Source::KillSourceCopy) { ++decisions; }, [](const auto&) {}},
        action);
  }
  return decisions;
}

int serve(Source& source, Instant now) {
  const int decisions = perform_actions(source, now);
  source.proceed(now);
  return decisions;
}

// Its replay lasts a second, so that messages arrive meanwhile.
int serve(ReplayingSource& source, Instant now) {
  const int decisions = perform_actions(source, now);
  source.replay(now);
  if (source.replaying()) source.replay_ends = std::min(source.replay_ends, now + 1s);
  if (now >= source.replay_ends) source.on_replayed(now);
  source.proceed(now);
  return decisions;
}

int serve(Destination& destination, Instant now) {
  int decisions = 0;
  for (const Destination::Action& action : destination.take_actions()) {
    std::visit(Overloaded{[&](Destination::Book) { destination.on_booked(now); },
                          [&](Destination::GetReady) {
                            destination.on_prepared(now);
                            destination.on_streams_open(now);
                          },
                          [&](Destination::Receive) { destination.on_received(now); },
                          [&](Destination::Publish) {
                            destination.on_published(true);
                            if (destination.can_commit()) destination.commit(now);
                          },
                          [&](Destination::Run) { ++decisions, destination.on_running(0, now); },
                          [&](Destination::Discard) { ++decisions; }, [](const auto&) {}},
               action);
  }
  return decisions;
}

template <class Message, class Party>
void pester(Party party, Input& input) {
  Instant now;
  for (int decisions = 0; !input.empty() && !party.done();) {
    for (int round = 0; round < 4; ++round) decisions += serve(party, now);
    FERRY_CHECK(decisions <= 1);
    input.choose([&] { party.receive(input.below(4), input.draw<Message>(), now); },
                 [&] { party.on_heartbeat(now); }, [&] { party.tick(now += input.pause()); });
  }
}

void pester_witness(Input& input) {
  Witness witness(1, {});
  for (Instant now; !input.empty(); witness.take_actions()) {
    input.choose(
        [&] { witness.receive(input.below(4), input.draw<MoveId>(), input.draw<ToWitness>()); },
        [&] { witness.retire(now); }, [&] { witness.rejoin(); },
        [&] { witness.tick(now += input.pause()); });
  }
}

}  // namespace

void run(Input& input) {
  input.choose(
      [&] { pester<ToSource>(Source({.destination = 1, .witnesses = {2, 3}}, {}, {}), input); },
      [&] {
        pester<ToSource>(ReplayingSource({.destination = 1, .witnesses = {2}}, {}, {}), input);
      },
      [&] { pester<ToDestination>(Destination({}, {}, {}), input); },
      [&] { pester_witness(input); });
}

}  // namespace ferry::fuzz
