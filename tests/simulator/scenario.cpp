#include "simulator/scenario.h"

#include <algorithm>

namespace ferry::simulator {
namespace {

protocol::channel::Limits draw_limits(Dice& dice) {
  protocol::channel::Limits limits;
  limits.window_bytes = dice.one_of({300, 2000, 1'000'000});
  limits.channel_copies_bytes = dice.one_of({1, 1000, 1'000'000});
  limits.rank_copies_bytes = dice.one_of({1, 2000, 1'000'000});
  limits.eager_bytes = 200;
  limits.chunk_bytes = dice.one_of({100, 1000});
  limits.links = dice.one_of({2, 256, 256});
  limits.dials = dice.one_of({1, 64, 64});
  limits.close_idle_after = dice.one_of<Duration>({100ms, 10s});
  limits.first_sequence = dice.one_of<std::uint64_t>({0, 0xffff'fffd});
  return limits;
}

Weather draw_weather(Dice& dice) {
  return {.loss_percent = dice.one_of({0U, 0U, 5U, 30U}),
          .repeat_percent = dice.one_of({0U, 10U, 50U}),
          .delay_percent = dice.one_of({0U, 0U, 2U, 15U})};
}

// The last message keeps the rank from exiting before the last episode.
std::vector<PlannedMessage> draw_messages(Dice& dice, const Scenario& scenario, Rank sender) {
  const std::uint32_t size = scenario.spec.rank_count();
  const auto any_peer = [&] { return (sender + dice.between(1, size - 1)) % size; };
  std::vector<PlannedMessage> messages;
  for (const Duration episode : scenario.episodes) {
    for (int bursts = int(dice.below(4)); bursts > 0; --bursts) {
      const Duration offset = dice.span(100us, 1s);
      const Duration at = dice.percent(30) ? episode - offset : episode + offset;
      const Rank peer = dice.percent(60) ? (sender + 1) % size : any_peer();
      for (int count = dice.one_of({1, 2, 8}); count > 0; --count) {
        messages.push_back({at, peer, dice.below(dice.one_of({1, 200, 200, 600}))});
      }
    }
  }
  messages.push_back({scenario.episodes.back() + dice.span(100ms, 4s), any_peer(), 8});
  std::ranges::stable_sort(messages, {}, &PlannedMessage::at);
  return messages;
}

std::vector<Rank> torus_neighbours(Rank rank, std::uint32_t rank_count) {
  const std::uint32_t depth = 1U << (std::bit_width(rank_count) - 1) / 3;
  const std::uint32_t height = 1U << (std::bit_width(rank_count / depth) - 1) / 2;
  const std::uint32_t width = rank_count / depth / height;
  std::vector<Rank> neighbours;
  for (std::uint32_t step = 0; step < 27; ++step) {
    const std::uint32_t x = (rank % width + width + step % 3 - 1) % width;
    const std::uint32_t y = (rank / width % height + height + step / 3 % 3 - 1) % height;
    const std::uint32_t z = (rank / width / height + depth + step / 9 - 1) % depth;
    if (const Rank peer = x + width * (y + height * z); peer != rank) neighbours.push_back(peer);
  }
  return neighbours;
}

}  // namespace

Scenario draw_scenario(Dice& dice) {
  Scenario scenario;
  scenario.spec.nodes.resize(dice.between(2, 8));
  for (NodeId node = 0; node < scenario.spec.node_count(); ++node)
    scenario.spec.nodes[node].address.host = std::to_string(node);
  scenario.spec.first_nodes.resize(dice.between(2, 6));
  const std::uint32_t hosts = dice.between(1, std::min(4U, scenario.spec.node_count()));
  for (NodeId& node : scenario.spec.first_nodes) node = dice.below(hosts);
  scenario.spec.node_timeout = dice.percent(5) ? 4s : 60s;
  scenario.limits = draw_limits(dice);

  scenario.weather = draw_weather(dice);
  scenario.jitter = dice.one_of<Duration>({100us, 5ms});
  scenario.socket_buffer_bytes = dice.one_of({100, 1000, 100'000});
  scenario.work_max = dice.one_of<Duration>({1ms, 1ms, 500ms});
  scenario.whim_percent = dice.one_of({0, 5});

  Duration at = 1s;
  for (int count = int(dice.between(2, 6)); count > 0; --count) {
    scenario.episodes.push_back(at += dice.span(10ms, 4s));
  }
  scenario.fault_percent = dice.one_of({0, 10, 30, 60});
  scenario.hosts_may_die = dice.percent(10);
  scenario.heal_at = at + dice.span(500ms, 4s);
  for (Rank rank = 0; rank < scenario.spec.rank_count(); ++rank) {
    scenario.messages.push_back(draw_messages(dice, scenario, rank));
  }
  scenario.nodes_per_host = dice.one_of({1, 1, 2, 8, 8});
  scenario.spec.independent_ranks = dice.percent(20);
  if (dice.percent(25)) {
    for (protocol::NodeSpec& node : scenario.spec.nodes) node.slots = dice.between(1, 4);
  }
  return scenario;
}

Scenario draw_quiet_job(Dice& dice, std::vector<NodeId> first_nodes, Duration talk_at) {
  Scenario scenario{.jitter = dice.one_of<Duration>({0s, 100us}),
                    .heal_at = 6 * quiet_job_node_timeout};
  scenario.spec.nodes.resize(6);
  scenario.spec.first_nodes = std::move(first_nodes);
  scenario.spec.node_timeout = quiet_job_node_timeout;
  scenario.messages.resize(scenario.spec.rank_count());
  for (const Duration at : {Duration(1s), talk_at, scenario.heal_at}) {
    scenario.messages[0].push_back({at, 1, 8});
    scenario.messages[1].push_back({at, 0, 8});
  }
  return scenario;
}

Scenario halo_scenario(std::uint32_t rank_count, std::uint32_t node_count, NodeId drained) {
  Scenario scenario{.work_max = 300ms, .heal_at = late_pairs_at};
  scenario.spec.nodes.resize(node_count);
  scenario.messages.resize(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) {
    const NodeId share = std::uint64_t{rank} * (node_count - 2) / rank_count;
    scenario.spec.first_nodes.push_back(rank < 4 ? drained : share + (share >= drained));
    const std::vector<Rank> neighbours = torus_neighbours(rank, rank_count);
    for (const Duration at : {halo_drain_at - 300ms, halo_drain_at + 400ms}) {
      for (const Rank peer : neighbours) scenario.messages[rank].push_back({at, peer, 16});
    }
    const Rank opposite = rank - rank_count / 2;
    const Rank last_peer = opposite < 4 ? opposite : neighbours.front();
    scenario.messages[rank].push_back({late_pairs_at, last_peer, 16});
  }
  return scenario;
}

}  // namespace ferry::simulator
