// A third of the nodes get a notice within two seconds, and lose power as soon as they are drained.
#include <atomic>
#include <thread>

#include "simulator/agent.h"
#include "simulator/campaign.h"

namespace ferry::simulator {
namespace {

using protocol::MovePhase;

constexpr std::uint32_t group_size = 2;
constexpr Duration storm_at = 3s;
constexpr Duration notices_within = 2s;
constexpr Duration notice = 30s;
constexpr Duration sample_interval = 100ms;
constexpr Duration straggler_delay = 16s;
constexpr std::uint32_t reclaims_in_a_row = 6;

// A question to the root takes one more hop in a job of this many times as many nodes.
constexpr std::uint32_t size_ratio = 8;
constexpr double growth_per_node_max = 1.5;

enum class Kind : std::uint8_t {
  enough_spares,
  one_spare,       // and slots for a second group on every node
  tight,           // no spare, and just as many free slots as are needed
  oversubscribed,  // one spare and no other free slot, but a deadline
  too_few_slots,   // and independent ranks, so that part of a node would fit
  rolling,         // one node's destination is reclaimed too, again and again
};
constexpr std::array kind_names = {"enough spares",  "one spare",     "tight",
                                   "oversubscribed", "too few slots", "rolling"};

class Storm {
 public:
  Storm(std::uint64_t seed, std::uint32_t node_count, bool tracing)
      : kind_(static_cast<Kind>(seed % kind_names.size())),
        stage_{Dice(seed), tracing},
        victim_count_(node_count / 3) {
    draw_nodes(node_count);
    draw_job();
  }

  struct Cost {
    double messages_per_node = 0;  // from the first notice until the last one ends
    Duration slowest_drain{};      // from its own notice
  };
  Cost run();
  // One command drains all, with no deadline, and two pre-copies take up to `delay` longer.
  void run_with_stragglers(Duration delay);

 private:
  std::uint32_t count_spares() const;
  void draw_nodes(std::uint32_t node_count);
  void draw_job();
  void give_notice(NodeId node);
  void sample();
  void reclaim_destination(const protocol::MoveReport& move);
  void check_outcome();

  const Kind kind_;
  Stage stage_;
  const std::uint32_t victim_count_;
  std::uint32_t host_count_ = 0;
  std::vector<NodeId> victims_;
  Scenario scenario_;
  std::optional<Cluster> cluster_;
  std::set<NodeId> reclaimed_;
  std::uint32_t failures_ = 0;
  Duration slowest_drain_{};
  bool are_notices_ = false;  // with a deadline; or else commands without one
  std::uint32_t stalls_ = 0;
  bool is_stalled_ = false;
};

std::uint32_t Storm::count_spares() const {
  if (kind_ == Kind::enough_spares) return victim_count_;
  if (kind_ == Kind::rolling) return victim_count_ + reclaims_in_a_row;
  if (kind_ == Kind::too_few_slots) return victim_count_ / 4 | 1;
  return kind_ == Kind::tight ? 0 : 1;
}

// In half of the storms the root and its successor are among the victims.
void Storm::draw_nodes(std::uint32_t node_count) {
  host_count_ = node_count - count_spares();
  std::vector<NodeId> hosts(host_count_);
  std::iota(hosts.begin(), hosts.end(), 0);
  for (std::uint32_t index = stage_.dice.percent(50) ? 2 : 0; index < host_count_; ++index)
    std::swap(hosts[index], hosts[stage_.dice.between(index, host_count_ - 1)]);
  victims_.assign(hosts.begin(), hosts.begin() + victim_count_);
  auto& nodes = scenario_.spec.nodes;
  nodes.resize(node_count, {.slots = kind_ == Kind::one_spare ? 8 * group_size : group_size});
  for (NodeId node = host_count_; node < node_count; ++node)
    nodes[node].slots += kind_ == Kind::too_few_slots ? 1 : kind_ == Kind::enough_spares ? 8 : 0;
  for (std::uint32_t index = 0; kind_ == Kind::tight && index < 2 * victim_count_; ++index)
    nodes[hosts[index]].slots += group_size;
}

// The copy takes longer than the notices are apart, as that of a real node does.
void Storm::draw_job() {
  scenario_.spec.independent_ranks = kind_ == Kind::too_few_slots;
  scenario_.jitter = stage_.dice.one_of<Duration>({100us, 5ms});
  scenario_.work_max = 20ms;
  scenario_.precopy_time = stage_.dice.one_of<Duration>({100ms, 1s, 2500ms});
  scenario_.copy_time = kind_ == Kind::rolling ? 1s : 4s;
  scenario_.slow_path_percent = scenario_.slow_node_percent = 0;
  scenario_.heal_at = storm_at + notices_within + notice;
  const Rank rank_count = host_count_ * group_size;
  for (Rank rank = 0; rank < rank_count; ++rank) {
    scenario_.spec.first_nodes.push_back(rank / group_size);
    const Rank peer = (rank + group_size) % rank_count;
    scenario_.messages.push_back(
        {{1s, peer, 8}, {storm_at + 3s, peer, 8}, {scenario_.heal_at, peer, 8}});
  }
}

void Storm::give_notice(NodeId node) {
  reclaimed_.insert(node);
  protocol::move::MoveOptions options{.method = protocol::move::Method::precopy};
  if (are_notices_) options.deadline = notice;
  Agent* agent = cluster_->agent(node);
  agent->moves.on_drain_failed = [this, node](const protocol::move::Completion& end) {
    ++failures_;
    require(kind_ == Kind::too_few_slots, "the drain of node {} fails while there is room: {}",
            node, end.failure);
    require(std::ranges::none_of(end.outcomes, &protocol::move::Outcome::arrived),
            "the drain of node {} fails after it has moved a rank", node);
  };
  const auto switch_off = [this, node, began = stage_.now()] {
    slowest_drain_ = std::max(slowest_drain_, stage_.now() - began);
    stage_.scheduler.after(0s, [this, node] { cluster_->switch_off_drained(node, Power::off); });
  };
  agent->later(0s, [=] { agent->moves.drain(options, switch_off); });
  stage_.scheduler.after(notice, [this, node] {
    const Agent* left = cluster_->agent(node);
    require(left == nullptr || (kind_ == Kind::too_few_slots && !left->moves.has_orders()),
            "node {} is not drained when its notice ends", node);
  });
}

void Storm::sample() {
  std::map<NodeId, NodeId> senders;
  bool is_stalled = false;
  for (const NodeId node : victims_) {
    protocol::NodeReport report;
    if (const Agent* agent = cluster_->agent(node)) agent->moves.describe(report);
    for (const protocol::MoveReport& move : report.moves) {
      if (move.source != node || move.phase < MovePhase::flush) continue;
      is_stalled = true;
      if (move.phase != MovePhase::copy) continue;
      reclaim_destination(move);
      const NodeId sender = senders.try_emplace(move.destination, node).first->second;
      require(sender == node || kind_ == Kind::too_few_slots,
              "nodes {} and {} copy to node {} while other links are idle", sender, node,
              move.destination);
    }
  }
  if (!std::exchange(is_stalled_, is_stalled) && is_stalled) ++stalls_;
}

void Storm::reclaim_destination(const protocol::MoveReport& move) {
  if (kind_ == Kind::rolling && move.source == victims_.back() &&
      reclaimed_.size() < victim_count_ + reclaims_in_a_row &&
      !reclaimed_.contains(move.destination))
    give_notice(move.destination);
}

void Storm::check_outcome() {
  std::size_t most = 0;
  std::size_t free_slots = 0;
  for (NodeId node = 0; node < scenario_.spec.node_count(); ++node) {
    const Agent* agent = cluster_->agent(node);
    if (agent == nullptr) continue;
    most = std::max(most, agent->residents.size());
    free_slots += agent->moves.count_free_slots();
  }
  const bool has_spares = kind_ == Kind::enough_spares || kind_ == Kind::rolling;
  require(most <= (has_spares ? 1 : 2) * group_size, "a node has {} ranks", most);
  require(failures_ == 0 || free_slots < group_size, "{} drains have failed beside {} free slots",
          failures_, free_slots);
  require(stalls_ == 1 || kind_ == Kind::rolling, "the job has seen {} stalls", stalls_);
}

Storm::Cost Storm::run() {
  cluster_.emplace(stage_, scenario_);
  cluster_->run_until(storm_at);
  stage_.tally.clear();
  const bool is_at_once = stage_.dice.percent(25) || !scenario_.precopy_delays.empty();
  are_notices_ = kind_ == Kind::oversubscribed || (kind_ != Kind::too_few_slots && !is_at_once);
  for (const NodeId node : victims_) {
    reclaimed_.insert(node);
    const Duration delay = is_at_once ? 0s : notices_within * stage_.dice.below(1000) / 1000;
    stage_.scheduler.after(delay, [this, node] { give_notice(node); });
  }
  for (Duration time = storm_at; time < scenario_.heal_at - 1s; time += sample_interval) {
    cluster_->run_until(time);
    sample();
  }
  check_outcome();
  std::uint64_t messages = 0;
  for (const auto& [what, count] : stage_.tally)
    messages += what.starts_with("control") ? count : 0;
  cluster_->run_to_the_end();
  return {static_cast<double>(messages) / scenario_.spec.node_count(), slowest_drain_};
}

void Storm::run_with_stragglers(Duration delay) {
  scenario_.precopy_delays = {{victims_.front(), delay / 2}, {victims_.back(), delay}};
  run();
}

bool survives(std::uint64_t seed, std::uint32_t node_count, bool tracing) {
  const char* kind = kind_names.at(seed % kind_names.size());
  std::uint32_t size = node_count / size_ratio;
  try {
    const Storm::Cost small = Storm(seed, size, tracing).run();
    const Storm::Cost large = Storm(seed, size = node_count, tracing).run();
    fmt::print(
        "storm {} ({}) on {} and {} nodes: {:.1f} and {:.1f} control messages a node; the "
        "slowest drain took {:.1f} and {:.1f} s\n",
        seed, kind, node_count / size_ratio, node_count, small.messages_per_node,
        large.messages_per_node, to_seconds(small.slowest_drain), to_seconds(large.slowest_drain));
    require(large.messages_per_node <= growth_per_node_max * small.messages_per_node,
            "the messages grow faster than the nodes");
    if (static_cast<Kind>(seed % kind_names.size()) == Kind::enough_spares)
      Storm(seed, size, tracing).run_with_stragglers(straggler_delay);
    return true;
  } catch (const Violation& violation) {
    fmt::print("violation in storm {} ({}) on {} nodes: {}\n", seed, kind, size, violation.what());
    return false;
  }
}

}  // namespace

bool run_storms(std::uint64_t first_seed, std::uint64_t count, std::uint32_t node_count) {
  std::atomic<std::uint64_t> taken = 0;
  std::atomic<std::uint64_t> failed = 0;
  {
    std::vector<std::jthread> workers(std::thread::hardware_concurrency());
    for (std::jthread& worker : workers) {
      worker = std::jthread([&] {
        for (std::uint64_t index = taken++; index < count; index = taken++)
          failed += survives(first_seed + index, node_count, false) ? 0 : 1;
      });
    }
  }
  fmt::print("{} of {} storms kept every promise\n", count - failed, count);
  return failed == 0;
}

bool replay_storm(std::uint64_t seed, std::uint32_t node_count) {
  return survives(seed, node_count, true);
}

}  // namespace ferry::simulator
