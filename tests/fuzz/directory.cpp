// One agent's exchange, which gets any call, refusal and directory message, and any dial.
#include "fuzz/input.h"
#include "protocol/directory/exchange.h"

void ferry::fuzz::run(Input& input) {
  using namespace protocol::directory;
  const protocol::JobSpec spec = small_job();
  Instant now;
  Exchange exchange(spec, 0);
  exchange.on_rank_change(0, protocol::RankReport{.stage = protocol::RankStage::initialized}, now);
  Ticket tickets = 0;
  while (!input.empty()) {
    const auto attempt = input.draw<Attempt>();
    input.choose(
        [&] { exchange.on_message(input.below(5), input.draw<Message>(), now); },
        [&] { exchange.on_call(++tickets, input.draw<Call>(), now); },
        [&] { exchange.on_refusal(attempt, input.draw<Refusal>(), now); },
        [&] { exchange.on_welcome(attempt, input.draw<std::uint64_t>(), now); },
        [&] { exchange.on_closed(attempt, now); }, [&] { exchange.on_miss(attempt, now); },
        [&] { exchange.dial(input.below(2), input.draw<protocol::Dial>(), now); },
        [&] {
          exchange.on_root_answer(input.below(2), input.draw<protocol::tree::RankView>(), now);
        },
        [&] { exchange.arrived(1, input.draw<Epoch>(), input.draw<std::vector<Sighting>>(), now); },
        [&] { exchange.hold(input.below(2), now); }, [&] { exchange.release(input.below(2)); },
        [&] { exchange.tick(now += input.pause()); });
    // The switchboard takes these numbers as indices.
    for (const Action& action : exchange.take_actions()) {
      const auto* place = std::get_if<Place>(&action);
      FERRY_CHECK(!place || place->call.callee.location.node < spec.node_count());
      const auto* admit = std::get_if<Admit>(&action);
      FERRY_CHECK(!admit || admit->call.caller.rank < spec.rank_count());
    }
  }
}
