// What the root of a very large job pays. Only the root runs; its children's heartbeats are made
// up. Its times include decoding and encoding, but neither TLS nor the kernel.
#include <ctime>

#include "base/codec.h"
#include "protocol/tree/member.h"
#include "simulator/campaign.h"
#include "simulator/stage.h"

namespace ferry::simulator {
namespace {

namespace tree = protocol::tree;

constexpr std::size_t view_bytes_per_node_max = 195;  // 200 KB for 1,024 nodes
constexpr NodeId child_count = tree::Member::fan_out;

double cpu_milliseconds() {
  return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

// The last node is a spare.
protocol::JobSpec make_spec(std::uint32_t rank_count, std::uint32_t host_count, bool is_cyclic) {
  protocol::JobSpec spec{.nodes = std::vector<protocol::NodeSpec>(host_count + 1)};
  for (std::uint64_t rank = 0; rank < rank_count; ++rank)
    spec.first_nodes.push_back(is_cyclic ? rank % host_count : rank * host_count / rank_count);
  return spec;
}

class Root {
 public:
  explicit Root(protocol::JobSpec spec)
      : spec_(std::move(spec)),
        records_(spec_.node_count()),
        member_(spec_, {0, 1}, [this] { return records_[0]; }, now_) {
    for (Rank rank = 0; rank < spec_.rank_count(); ++rank) {
      records_[spec_.first_nodes[rank]].report.ranks.push_back(
          {.rank = rank,
           .stage = protocol::RankStage::initialized,
           .obstacle = fmt::format("descriptor 7 is a socket that is connected to port {}", rank)});
    }
    records_.back().report.free_slots = records_[0].report.ranks.size();
    for (NodeId node = 1; node < spec_.node_count(); ++node) report(node, true);
  }

  void rest_for_a_second() {
    now_ += 1s;
    for (NodeId child = 1; child <= child_count; ++child) beat(child, {});
    member_.tick(now_);
    send();
  }

  void report(NodeId node, bool in_touch) {
    tree::Record& record = records_[node];
    record.report.node = node;
    record.report.incarnation = 1;
    record.in_touch = in_touch;
    ++record.version;
    beat(1 + (node - 1) % child_count, {record});
  }

  // Returns the bytes of the answer.
  std::size_t ask(const tree::Question::Subject& subject) {
    answer_bytes_ = 0;
    receive(1, tree::Question{.subject = subject});
    for (NodeId child = 1; child <= child_count && answer_bytes_ == 0; ++child) beat(child, {});
    require(answer_bytes_ > 0, "the root gave no answer");
    return answer_bytes_;
  }

  protocol::placement::Request drain_of(NodeId node) const {
    protocol::placement::Request request{.source = node, .groups = {{}}, .dry_run = true};
    for (const protocol::RankReport& each : records_[node].report.ranks)
      request.groups[0].ranks.push_back({each.rank});
    return request;
  }

  bool sees_every_rank() const { return member_.sees_every_rank(); }

 private:
  void beat(NodeId child, std::vector<tree::Record> records) {
    const std::uint64_t after = sequences_[child];
    sequences_[child] += records.size();
    receive(child, tree::Heartbeat{.incarnation = 1,
                                   .changes = {after, sequences_[child], std::move(records)},
                                   .history_received = UINT64_MAX,
                                   .roll_call = roll_call_});
  }

  void receive(NodeId from, const tree::Message& message) {
    member_.receive(from, *decode<tree::Message>(encode(message)), now_);
    send();
  }

  void send() {
    for (const tree::Action& action : member_.take_actions()) {
      const auto* sent = std::get_if<tree::Send>(&action);
      if (sent == nullptr) continue;
      const std::size_t bytes = encode(sent->message).size();
      if (std::holds_alternative<tree::Answer>(sent->message)) answer_bytes_ = bytes;
      if (const auto* reply = std::get_if<tree::Reply>(&sent->message))
        roll_call_ = reply->root_broadcast.roll_call;
    }
  }

  protocol::JobSpec spec_;
  std::vector<tree::Record> records_;
  Instant now_;
  tree::Member member_;
  std::map<NodeId, std::uint64_t> sequences_;
  std::uint64_t roll_call_ = 0;
  std::size_t answer_bytes_ = 0;
};

void print_time(std::string_view what, int count, const auto& work) {
  const double began = cpu_milliseconds();
  for (int turn = 0; turn < count; ++turn) work();
  fmt::print("{:12.3f} ms for {}\n", (cpu_milliseconds() - began) / count, what);
}

void measure(std::uint32_t rank_count, std::uint32_t host_count, bool is_cyclic) {
  fmt::print("the root of {} ranks, in {} on {} nodes, each rank with an obstacle:\n", rank_count,
             is_cyclic ? "cycles" : "blocks", host_count);
  Root root(make_spec(rank_count, host_count, is_cyclic));
  root.rest_for_a_second();
  require(root.sees_every_rank(), "the root misses ranks");
  const NodeId node = host_count / 2;
  const std::size_t view_bytes = root.ask(tree::ClusterViewQuery{});
  fmt::print("{:12} bytes in a view\n", view_bytes);
  fmt::print("{:12} bytes in a status\n", root.ask(tree::StatusQuery{}));
  require(view_bytes <= view_bytes_per_node_max * host_count, "a view has {} bytes", view_bytes);
  print_time("a second at rest", 100, [&] { root.rest_for_a_second(); });
  print_time("a node's changed report", 100, [&] { root.report(node, true); });
  print_time("a view", 20, [&] { root.ask(tree::ClusterViewQuery{}); });
  print_time("placing a node's ranks", 20, [&] { root.ask(root.drain_of(node)); });
  print_time("a status", 2, [&] { root.ask(tree::StatusQuery{}); });
  root.report(node, false);
  require(!root.sees_every_rank(), "the root does not miss the ranks of a silent node");
  print_time("a second with a node out of touch", 100, [&] { root.rest_for_a_second(); });
}

}  // namespace

bool measure_root(std::uint32_t rank_count, std::uint32_t node_count) {
  try {
    require(node_count > child_count && rank_count >= node_count, "the job is too small");
    for (const bool is_cyclic : {false, true}) measure(rank_count, node_count, is_cyclic);
    return true;
  } catch (const Violation& violation) {
    fmt::print("violation: {}\n", violation.what());
    return false;
  }
}

}  // namespace ferry::simulator
