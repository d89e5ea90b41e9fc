#include "simulator/roll_site.h"

#include "base/overloaded.h"

namespace ferry::simulator {

using namespace protocol;

namespace {

void end(const RollSite::AgentPointer& agent) {
  if (!agent) return;
  agent->tree.reset();
  agent->actor->end();
}

}  // namespace

RollSite::RollSite(Stage& stage, NodeId node_count, NodeId spares)
    : stage_(stage), machines_(node_count) {
  JobSpec spec;
  for (NodeId node = 0; node < node_count; ++node) {
    spec.nodes.push_back({.name = fmt::format("n{}", node)});
    if (node < node_count - spares) spec.first_nodes.push_back(node);
  }
  for (NodeId node = 0; node < node_count; ++node) start(node, spec, {});
  for (const Rank rank : spec.first_nodes)
    agent(rank)->report.ranks.push_back({.rank = rank, .stage = RankStage::initialized});
}

RollSite::~RollSite() {
  stage_.scheduler.stop();
}

RollSite::Agent* RollSite::agent(NodeId node) {
  const AgentPointer& known = machines_[node].agent;
  return known && known->tree ? known.get() : nullptr;
}

bool RollSite::is_open(NodeId node) {
  return agent(node) != nullptr && agent(node)->report.cordon == Cordon::open;
}

std::vector<NodeId> RollSite::nodes_that(const std::function<bool(NodeId)>& qualify) const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < node_count(); ++node) {
    if (qualify(node)) nodes.push_back(node);
  }
  return nodes;
}

void RollSite::start(NodeId node, const JobSpec& spec, const tree::Absent& absent) {
  Machine& host = machines_[node];
  const AgentPointer started = host.agent = std::make_shared<Agent>();
  started->spec = spec;
  started->actor = std::make_shared<Actor>(stage_.scheduler);
  const std::uint64_t random = std::uint64_t{1 + stage_.dice.below(UINT32_MAX)} << 32;
  started->report = {
      .node = node, .incarnation = make_incarnation(host.generation, random), .boot = host.boot};
  started->holds = ledger::Holds({node, started->report.incarnation, host.boot});
  const auto sample = [&report = started->report, absent] {
    return tree::Record{.report = report, .predecessors = absent.predecessors};
  };
  started->tree.emplace(started->spec, tree::Identity{node, started->report.incarnation}, sample,
                        stage_.now());
  started->tree->note_replaced(absent.replaced);
  started->actor->after(1ms, [this, started] { apply(started, [](tree::Member&) {}); });
}

void RollSite::apply(const AgentPointer& agent, const std::function<void(tree::Member&)>& event) {
  if (!agent || !agent->tree) return;
  event(*agent->tree);
  agent->actor->ring_by(agent->tree->deadline(), [this, agent] {
    apply(agent, [this](tree::Member& member) {
      if (member.deadline() <= stage_.now()) member.tick(stage_.now());
    });
  });
  for (const tree::Action& action : agent->tree->take_actions()) perform(agent, action);
}

void RollSite::perform(const AgentPointer& agent, const tree::Action& action) {
  const NodeId self = agent->report.node;
  std::visit(
      Overloaded{
          [&](const tree::Send& send) { transmit(agent, send); },
          [&](const tree::Absent& absent) {
            agent->actor->after(1ms, [=, this] { offer(*agent, absent); });
          },
          [&](const tree::MachineReplaced& news) {
            ledger::apply(news.replacement, agent->spec.nodes);
          },
          [&](const tree::Answered& answer) {
            agent->questions.extract(answer.id).mapped()(std::get<Overview>(*answer.content));
          },
          [&](const tree::HoldNews& news) {
            if (protocol::ledger::node_of(news.entry) != self) return;
            agent->actor->after(0s, [=, this] {
              agent->holds.hear({news.entry});
              if (agent == machines_[self].agent) follow_holds(self);
            });
          },
          [&](const tree::Retired&) {
            for (const Task& task : std::exchange(agent->on_retired, {})) task();
          },
          [&](const tree::Superseded&) {
            require(agent != machines_[self].agent,
                    "the agent of node {} takes itself for replaced", self);
            ++stage_.tally["agents of replaced machines that left"];
            end(agent);
          },
          [&](const tree::Ended& ended) {
            require(!agent->tree->facts().ending->binding, "the job ends: {}",
                    ended.job_exit.reason);
            end(agent);
          },
          [](const auto&) {},
      },
      action);
}

// A node that has not heard of a replacement calls the old machine.
void RollSite::transmit(const AgentPointer& from, const tree::Send& send) {
  const Machine& place = machines_[send.to];
  const bool knows = from->spec.nodes[send.to].generation() == place.generation;
  const AgentPointer to = knows ? place.agent : place.agent_of_predecessor;
  if (!to || is_cut_off(*from) || is_cut_off(*to) || stage_.dice.percent(loss_percent)) return;
  to->actor->after(stage_.dice.span(50us, 20ms), [=, this] {
    const tree::Identity caller{from->report.node, from->report.incarnation};
    const bool is_refused = to->tree->is_replaced(caller);
    require(
        is_refused || to->spec.nodes[caller.node].generation() <= generation_of(caller.incarnation),
        "node {} listens to the replaced machine of node {}", send.to, caller.node);
    apply(is_refused ? from : to, [&](tree::Member& member) {
      is_refused ? member.receive(send.to, tree::Replaced{caller.incarnation}, stage_.now())
                 : member.receive(caller.node, send.message, stage_.now());
    });
  });
}

void RollSite::offer(const Agent& root, const tree::Absent& absent) {
  const NodeId node = absent.node;
  Machine& host = machines_[node];
  if (is_cut_off(root) || root.spec.nodes[node].generation() != host.generation) return;
  if (!std::exchange(host.awaits_offer, false) || !host.is_on || agent(node) != nullptr) return;
  stage_.trace("node {} has a new agent", node);
  start(node, root.spec, absent);
  host.agent->holds.hear(absent.holds);
  follow_holds(node);
}

void RollSite::ask_for_overview(std::function<void(const Overview&)> done) {
  const AgentPointer& asked = machines_[stage_.dice.below(node_count())].agent;
  apply(asked, [&](tree::Member& member) {
    asked->questions[member.ask(tree::StatusQuery{.awaits_everyone = true}, stage_.now())] = done;
  });
}

void RollSite::write(const ledger::Entry& entry) {
  apply(machines_[stage_.dice.below(node_count())].agent,
        [&](tree::Member& member) { member.write(entry, stage_.now()); });
}

void RollSite::move_ranks(NodeId from, NodeId to) {
  for (RankReport rank : std::exchange(agent(from)->report.ranks, {})) {
    stage_.trace("rank {} moves from node {} to node {}", rank.rank, from, to);
    agent(from)->tree->handed_over({rank.rank, {to, ++rank.epoch}, agent(to)->report.incarnation},
                                   stage_.now());
    agent(to)->report.ranks.push_back(rank);
  }
  for (const NodeId node : {to, from})
    apply(machines_[node].agent, [this](tree::Member& member) { member.report_now(stage_.now()); });
}

void RollSite::spread_ranks() {
  const auto open =
      nodes_that([this](NodeId node) { return is_open(node) && !is_cut_off(*agent(node)); });
  if (open.empty()) return;
  const NodeId from = stage_.dice.one_of(open);
  const NodeId to = stage_.dice.one_of(open);
  if (from != to && agent(to)->tree->sees_every_rank()) move_ranks(from, to);
}

void RollSite::drain(NodeId node, ledger::Party party, Task done) {
  if (agent(node) == nullptr) return;
  agent(node)->holds.set(party);
  write_holds(node);
  if (agent(node) != nullptr && agent(node)->holds.has(party.holder)) empty(node, std::move(done));
}

void RollSite::release(NodeId node, ledger::Party party) {
  if (agent(node) == nullptr) return;
  agent(node)->holds.lift(party);
  follow_holds(node);
}

// As agent::Moves.
void RollSite::follow_holds(NodeId node) {
  write_holds(node);
  if (agent(node) != nullptr && agent(node)->holds.is_closed() == is_open(node))
    is_open(node) ? empty(node, [] {}) : open(node);
}

void RollSite::write_holds(NodeId node) {
  const AgentPointer own = machines_[node].agent;
  for (const ledger::Entry& entry : own->holds.take_writes())
    apply(own, [&](tree::Member& member) { member.write(entry, stage_.now()); });
}

void RollSite::empty(NodeId node, Task done) {
  const auto others = nodes_that([&](NodeId other) { return other != node && is_open(other); });
  if (!agent(node)->report.ranks.empty()) {
    if (others.empty()) return;
    move_ranks(node, stage_.dice.one_of(others));
  }
  agent(node)->report.cordon = Cordon::drained;
  agent(node)->on_retired.push_back(std::move(done));
  apply(machines_[node].agent, [this](tree::Member& member) { member.retire(stage_.now()); });
}

void RollSite::open(NodeId node) {
  stage_.trace("node {} is opened", node);
  agent(node)->report.cordon = Cordon::open;
  agent(node)->on_retired.clear();
  apply(machines_[node].agent, [this](tree::Member& member) { member.rejoin(stage_.now()); });
}

bool RollSite::replace(NodeId node) {
  bool is_entered = false;
  const AgentPointer asked = machines_[stage_.dice.below(node_count())].agent;
  if (!asked || is_cut_off(*asked)) return false;
  Machine& place = machines_[node];
  NodeSpec machine = asked->spec.nodes[node];
  machine.former.push_back(
      {std::exchange(machine.name, machine.name + "+"), stage_.now().time_since_epoch()});
  apply(asked,
        [&](tree::Member& member) { is_entered = !member.replace({node, machine}, stage_.now()); });
  if (!is_entered) return false;
  stage_.trace("node {} is another machine now", node);
  require(agent(node) == nullptr || agent(node)->report.ranks.empty(),
          "node {} is replaced with ranks", node);
  if (place.generation < machine.generation())
    place = {.generation = machine.generation(),
             .awaits_offer = true,
             .agent_of_predecessor = place.agent};
  return true;
}

void RollSite::power_off(NodeId node) {
  stage_.trace("node {} loses power", node);
  if (const Agent* running = agent(node)) {
    require(running->report.ranks.empty(), "node {} loses power with ranks", node);
    if (running->tree->root() == node && is_open(node)) ++stage_.tally["faults: roots lost"];
  }
  end(machines_[node].agent);
  machines_[node].is_on = machines_[node].awaits_offer = false;
}

void RollSite::power_on(NodeId node) {
  machines_[node].boot += std::exchange(machines_[node].is_on, true) ? 0 : 1;
}

void RollSite::check_that_all_agree() {
  for (const NodeId node : nodes_that([this](NodeId each) { return agent(each) != nullptr; })) {
    for (NodeId other = 0; other < node_count(); ++other) {
      require(agent(node)->spec.nodes[other].generation() == machines_[other].generation,
              "node {} does not know the machine of node {}", node, other);
    }
    const AgentPointer& old = machines_[node].agent_of_predecessor;
    require(!old || !old->tree, "the replaced machine of node {} keeps its agent", node);
  }
}

}  // namespace ferry::simulator
