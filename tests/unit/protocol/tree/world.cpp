#include "unit/protocol/tree/world.h"

#include "base/codec.h"
#include "base/log.h"
#include "base/overloaded.h"

namespace ferry::protocol::tree {

World::World(const Shape& shape) : timing(shape.node_timeout), random_(shape.seed) {
  spec.node_timeout = shape.node_timeout;
  for (NodeId node = 0; node < shape.nodes; ++node) {
    spec.nodes.push_back({.name = fmt::format("n{}", node)});
    if (!shape.hosts.empty() && std::ranges::count(shape.hosts, node) == 0) continue;
    spec.first_nodes.resize(spec.rank_count() + shape.ranks_per_host, node);
  }
  for (NodeId node = 0; node < shape.nodes; ++node) start(node);
  for (Rank rank = 0; rank < spec.rank_count(); ++rank) {
    participants_[spec.first_nodes[rank]].report.ranks.push_back(
        {.rank = rank, .pid = 100, .stage = RankStage::initialized});
  }
  start(launcher_node);
  run_for(4 * timing.heartbeat);
}

void World::start(NodeId node) {
  trace(node, "starts");
  Participant& self = participants_[node] = {};
  const Incarnation incarnation = node == launcher_node ? ++launchers_ : random_();
  self.report.incarnation = incarnation;
  const auto sample = [&self] {
    return Record{
        .report = self.report, .owes_output = self.owes_output, .step_signals = self.step_signals};
  };
  self.member = std::make_unique<Member>(spec, Identity{node, incarnation}, sample, now_);
  at(now_ + Duration(draw(timing.hurry.count())), [=, this] { apply(node, &Member::tick); });
}

void World::trace(NodeId node, std::string_view event) const {
  log_debug("at {:.3f} s, {} {}", to_seconds(now_.time_since_epoch()), node, event);
}

void World::at(Instant instant, std::function<void()> event) {
  events_.emplace(std::max(instant, now_), std::move(event));
}

void World::apply(NodeId node, const std::function<void(Member&, Instant)>& event) {
  Participant& self = participants_[node];
  if (!self.member) return;
  if (self.paused) return self.deferred.push_back([=, this] { apply(node, event); });
  event(*self.member, now_);
  const Instant due = self.member->deadline();
  for (const Action& action : self.member->take_actions()) carry_out(node, action);
  if (due >= self.tick_due) return;
  self.tick_due = due;
  at(due, [=, this, &self] {
    if (self.tick_due != due) return;
    self.tick_due = never;
    apply(node, &Member::tick);
  });
}

void World::carry_out(NodeId node, const Action& action) {
  Participant& self = participants_[node];
  std::visit(Overloaded{
                 [&](const Send& send) {
                   if (std::holds_alternative<Probe>(send.message) && node != launcher_node)
                     searchers.insert(node);
                   transmit(node, send);
                 },
                 [&](const Signalled& signal) { self.signals.push_back(signal.number); },
                 [&](const StepSignalled& news) { self.step_log = news.log; },
                 [&](const Absent& absent) { self.absentees.insert(absent.node); },
                 [&](const Answered& answered) {
                   self.answer = answered.content;
                   self.answers += answered.content ? 1 : 0;
                 },
                 [&](const Retired&) {
                   self.retired = true;
                   if (self.goes_off_when_retired) at(now_, [this, node] { power_off(node); });
                 },
                 [&](const Rerouted&) {
                   trace(node, fmt::format("hangs from {}", self.member->parent().value_or(node)));
                 },
                 [&](const Ended& ended) {
                   trace(node, "ends: " + ended.job_exit.reason);
                   self.job_exit = ended.job_exit;
                   if (!self.owes_output) end_ranks(node);
                 },
                 [&](const Dismissed&) { end_ranks(node); },
                 [&](const Superseded&) { self.superseded = true; },
                 [&](const Inquire& inquiry) { inquire(node, inquiry.node); },
                 [&](const Waiting& waiting) { self.waits.push_back(waiting.length); },
                 [&](const WaitOver&) { self.wait_is_over = true; },
                 [&](const AwaitingOutput& output) { self.awaited_output = output.ranks; },
                 [](const Retimed&) {},
                 [](const MachineReplaced&) {},
                 [](const HoldNews&) {},
                 [](const Learned&) {},
                 [](const Disconnect&) {},
                 [&](const Released&) {
                   self.detach_outcome = self.member->facts().ending;
                   kill(node);
                 },
             },
             action);
}

void World::inquire(NodeId asker, NodeId node) {
  const Participant& asked = participants_[node];
  const bool answers =
      asked.refuses_calls && !cuts_.contains({asker, node}) && !cuts_.contains({node, asker});
  const bool has_left = answers && agents_stand && asked.detach_outcome;
  const Finding finding = has_left ? Finding::left : answers ? Finding::refused : Finding::unknown;
  const auto ending =
      has_left && asked.detach_outcome->binding ? asked.detach_outcome : std::nullopt;
  at(now_ + 1ms, [=, this] {
    apply(asker, [=](Member& member, Instant now) { member.hear_of(node, finding, ending, now); });
  });
}

void World::end_ranks(NodeId node) {
  if (node != launcher_node) at(now_ + 1ms, [=, this] { apply(node, &Member::finish); });
}

// In order between any two, as on a connection.
void World::transmit(NodeId from, const Send& send) {
  participants_[from].addressees.insert(send.to);
  if (cuts_.contains({from, send.to}) || draw(100) < loss_percent) return;
  Instant& arrival = last_arrivals_[{from, send.to}];
  arrival = std::max(arrival, now_ + 50us + Duration(draw(latency_max.count())));
  at(arrival, [this, from, to = send.to, bytes = encode(send.message)] {
    Participant& receiver = participants_[to];
    if (receiver.refuses_calls && !cuts_.contains({to, from})) {
      apply(from, [to](Member& member, Instant now) { member.trouble(to, now); });
    }
    ++receiver.messages_received;
    receiver.bytes_received += bytes.size();
    apply(to, [from, message = *decode<Message>(bytes)](Member& member, Instant now) {
      member.receive(from, message, now);
    });
  });
}

void World::run_for(Duration duration) {
  const Instant end = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Instant end = now_ + limit;
  while (!condition() && now_ < end) run_for(std::min<Duration>(limit / 1000, 100ms));
  return condition();
}

void World::kill(NodeId node) {
  power_off(node);
  participants_[node].refuses_calls = true;
}

void World::power_off(NodeId node) {
  trace(node, "is gone");
  participants_[node].member.reset();
}

void World::resume(NodeId node) {
  participants_[node].paused = false;
  for (const auto& event : std::exchange(participants_[node].deferred, {})) event();
}

void World::separate(const std::set<NodeId>& side) {
  for (const auto& [other, participant] : participants_) {
    if (side.contains(other)) continue;
    for (const NodeId node : side) cuts_.insert({{node, other}, {other, node}});
  }
}

void World::exit_ranks(NodeId node) {
  for (RankReport& rank : participants_[node].report.ranks) {
    rank.stage = RankStage::finalized;
    rank.exited = true;
  }
  apply(node, &Member::report_now);
}

void World::exit_all_ranks() {
  for (NodeId node = 0; node < spec.node_count(); ++node) exit_ranks(node);
}

void World::move_ranks(NodeId source, NodeId destination) {
  trace(source, fmt::format("moves its ranks to {}", destination));
  for (RankReport rank : std::exchange(participants_[source].report.ranks, {})) {
    const Handover handover{
        rank.rank, {destination, ++rank.epoch}, participants_[destination].report.incarnation};
    apply(source, [=](Member& member, Instant now) { member.handed_over(handover, now); });
    participants_[destination].report.ranks.push_back(rank);
  }
}

void World::drain(NodeId node, NodeId destination) {
  move_ranks(node, destination);
  apply(destination, &Member::report_now);
  participants_[node].retired = false;
  apply(node, &Member::retire);
  ASSERT_TRUE(run_until([&] { return participants_[node].retired; }, timing.timeout));
}

Overview World::cluster_view(NodeId asker) {
  Participant& self = participants_[asker];
  self.answer.reset();
  apply(asker, [](Member& member, Instant now) { member.ask(StatusQuery{}, now); });
  EXPECT_TRUE(run_until([&] { return self.answer.has_value(); }, timing.timeout));
  return self.answer ? std::get<Overview>(*self.answer) : Overview{};
}

bool World::anyone_ended() {
  return std::ranges::any_of(participants_, [](auto& entry) { return !!entry.second.job_exit; });
}

bool World::all_gone() {
  return std::ranges::none_of(participants_, [](auto& entry) { return !!entry.second.member; });
}

JobExit World::outcome() {
  run_until([this] { return launcher().detach_outcome.has_value(); }, 2 * timing.rejoin_timeout);
  return launcher().detach_outcome ? launcher().detach_outcome->job_exit
                                   : JobExit{-1, "the launcher hangs"};
}

}  // namespace ferry::protocol::tree
