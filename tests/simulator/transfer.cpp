// The faults, the messages and the promises of a transfer. transfer_ends.cpp has the two agents.
#include "simulator/transfer.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "simulator/campaign.h"

namespace ferry::simulator {
namespace {

namespace move = protocol::move;
namespace transfer = protocol::transfer;

constexpr Duration stormy_time = 20s;
constexpr Duration whole_time = 10min;

Weather draw_transfer_weather(Dice& dice) {
  return {dice.one_of({0u, 5u, 30u}), dice.one_of({0u, 20u}), dice.one_of({0u, 2u, 20u})};
}

template <class Message>
Message over_the_wire(const Message& message) {
  return decode<Message>(encode(message)).value();
}

}  // namespace

TransferTrial::TransferTrial(Stage& stage, std::uint32_t rank_count, bool has_faults)
    : stage_(stage),
      has_faults_(has_faults),
      failure_percent_(stage.dice.one_of({0u, 2u, 10u})),
      network_(stage, node_count, has_faults ? draw_transfer_weather(stage.dice) : Weather()) {
  for (NodeId node = 0; node < node_count; ++node)
    agents_.push_back(std::make_shared<Actor>(stage.scheduler));
  std::vector<transfer::Members> groups;
  for (Rank rank = 0; rank < rank_count; ++rank) {
    if (groups.empty() || stage.dice.percent(50)) groups.emplace_back();
    ranks_.push_back({GroupIndex(groups.size() - 1), stage.dice.below(3)});
    groups.back().push_back({rank, ranks_.back().epoch});
  }
  move::Source::Plan plan{.id = {1, 1}, .destination = destination_node};
  if (!has_faults || stage.dice.percent(80)) plan.witnesses = {witness_node};
  source_.emplace(plan, groups, timing_, now());
  at_source(0s, [] {});
  if (has_faults) plan_faults();
}

void TransferTrial::plan_faults() {
  for (std::uint32_t count = stage_.dice.below(4); count > 0; --count)
    stage_.scheduler.after(stage_.dice.span(20ms, 4s), [this] { strike(); });
  stage_.scheduler.after(stormy_time, [this] { network_.heal(); });
}

void TransferTrial::strike() {
  Dice& dice = stage_.dice;
  const NodeId node = dice.below(node_count);
  const Rank rank = dice.below(ranks_.size());
  const auto policy = move::RetryPolicy::wait;
  switch (dice.below(7)) {
    case 0:
      return network_.cut(node, dice.below(node_count));
    case 1:
      agents_[node]->pause();
      return stage_.scheduler.after(dice.span(1ms, 8s), [this, node] { agents_[node]->wake(); });
    case 2:
      if (node == source_node) return;
      has_lost_node_ = true;
      network_.power[node] = Power::off;
      return agents_[node]->end();
    case 3:
      return at_source(0s, [=, this] { source_->abort({"cancelled", policy}, now()); });
    case 4:
      return at_source(0s, [=, this] { source_->drop(rank, {"it has exited", policy}, now()); });
    default:
      return at_destination(
          0s, [=, this] { destination_->drop(rank, {"its new process has died", policy}, now()); });
  }
}

void TransferTrial::post(NodeId from, NodeId to, Task arrive) {
  ++messages_;
  network_.send(from, to, [=, this] { agents_[to]->after(0s, arrive); }, [] {});
}

void TransferTrial::send(NodeId from, const transfer::Send& send) {
  post(from, send.to, [=, this, message = over_the_wire(send.message)] {
    if (send.to == source_node) {
      source_->receive(from, message, now());
      return drive_source();
    }
    if (destination_) {
      destination_->receive(from, message, now());
    } else if (!message.groups.empty()) {
      destination_.emplace(move::Destination::Plan{message.id, from, {2, ++voter_ids_}}, message,
                           timing_, now());
    }
    if (destination_) drive_destination();
  });
}

void TransferTrial::send(NodeId from, const move::Send& send) {
  post(from, send.to, [=, this] {
    std::visit(Overloaded{
                   [&](const move::ToWitness& request) {
                     witness_.receive(from, send.message.move, request);
                     drive_witness();
                   },
                   [&](const move::ToSource& news) {
                     source_->hear_witness(from, std::get<move::FromWitness>(news), now());
                     drive_source();
                   },
                   [&](const move::ToDestination& order) {
                     destination_->hear_witness(from, order, now());
                     drive_destination();
                   },
               },
               send.message.body);
  });
}

void TransferTrial::drive_witness() {
  for (const move::Send& answer : witness_.take_actions()) send(witness_node, answer);
}

void TransferTrial::beat() {
  if (source_->done()) return;
  if (network_.passes(source_node, destination_node)) {
    at_destination(0s, [this] {
      destination_->on_heartbeat(now());
      if (!destination_->done() && network_.passes(destination_node, source_node))
        at_source(0s, [this] { source_->on_heartbeat(now()); });
    });
  }
  at_source(timeouts::move_heartbeat_interval, [this] { beat(); });
}

bool TransferTrial::all_that_go(const std::function<bool(const Seen&)>& holds) const {
  return std::ranges::all_of(ranks_, [&](const Seen& rank) { return rank.stays || holds(rank); });
}

void TransferTrial::check_safety() const {
  std::map<GroupIndex, bool> has_arrived;
  for (const Seen& rank : ranks_) {
    const bool runs_there = rank.at_destination == Copy::runs;
    require(!runs_there || (!rank.stays && rank.at_source != Copy::runs), "a rank runs twice");
    require(rank.at_source != Copy::none || rank.at_destination != Copy::none, "a rank is lost");
    if (!runs_there && !rank.stays) continue;
    require(has_arrived.try_emplace(rank.group, runs_there).first->second == runs_there,
            "a group is parted");
  }
}

void TransferTrial::check_end() {
  if (job_stopped_ || (has_lost_node_ && source_->move().is_withdrawing())) {
    ++stage_.tally["transfers that stop the job"];
    return;
  }
  require(source_->done(), "the transfer never ends");
  std::uint32_t arrived = 0;
  for (Rank number = 0; number < ranks_.size(); ++number) {
    const move::Outcome outcome = source_->outcome(number);
    const Seen& rank = ranks_[number];
    const bool has_left = outcome.ending == move::Ending::committed;
    arrived += has_left ? 1 : 0;
    require(has_left || has_faults_, "a rank stays for no reason: {}", outcome.reason);
    require(has_left || !outcome.reason.empty(), "a rank stays, and nobody says why");
    require(outcome.epoch == rank.epoch + (has_left ? 1 : 0), "an outcome has the wrong epoch");
    require(rank.at_source == (has_left ? Copy::none : Copy::runs), "an outcome is untrue");
    require(has_lost_node_ || rank.at_destination == (has_left ? Copy::runs : Copy::none),
            "the destination has not done what the outcome says");
  }
  ++stage_.tally[arrived == 0               ? "transfers aborted"
                 : arrived == ranks_.size() ? "transfers committed whole"
                                            : "transfers committed in part"];
}

std::uint32_t TransferTrial::run_to_the_end() {
  const Instant end = now() + whole_time;
  while (stage_.scheduler.run_next(end)) check_safety();
  check_end();
  return messages_;
}

bool try_transfers(std::uint64_t first_seed, std::uint64_t count) {
  Tally total;
  for (std::uint64_t seed = first_seed; seed < first_seed + count; ++seed) try {
      Stage stage{Dice(seed), count == 1};
      TransferTrial(stage, stage.dice.between(1, 6), true).run_to_the_end();
      for (const auto& [what, times] : stage.tally) total[what] += times;
      if (seed % 100 != 0) continue;
      Stage one{Dice(seed)}, many{Dice(seed)};
      require(TransferTrial(many, 192, false).run_to_the_end() <=
                  TransferTrial(one, 1, false).run_to_the_end() + 4,
              "the messages of a transfer grow with its ranks");
    } catch (const Violation& violation) {
      fmt::print("violation in seed {}: {}\n", seed, violation.what());
      return false;
    }
  for (const auto& [what, times] : total) fmt::print("{:12} {}\n", times, what);
  const bool thorough = count < 1000 || total.size() == 4;
  fmt::print("{} transfers {}\n", count, thorough ? "kept every promise" : "left a case untried");
  return thorough;
}

}  // namespace ferry::simulator
