#include "simulator/agent.h"

#include "base/overloaded.h"

namespace ferry::simulator {

using namespace protocol;

Agent::Agent(Cluster& whole, NodeId node, std::vector<Incarnation> predecessors)
    : cluster(whole),
      stage(whole.stage),
      self(node),
      incarnation(1 + stage.dice.below(UINT32_MAX)),
      actor(std::make_shared<Actor>(stage.scheduler)),
      tree(
          whole.scenario.spec, {self, incarnation}, [this] { return sample(); }, stage.now()),
      predecessors_(std::move(predecessors)) {
  later(stage.dice.span(10us, 10ms), [] {});
}

void Agent::later(Duration delay, Task task) {
  actor->after(delay, [this, task = std::move(task)] {
    task();
    act();
  });
}

void Agent::act() {
  for (int rounds = 0; link_broker.act() || moves.act() || act_for_tree(); ++rounds) {
    require(rounds < 10'000, "node {} never comes to rest", self);
  }
  const Instant deadline =
      std::min({link_broker.router.deadline(), moves.deadline(), tree.deadline()});
  actor->ring_by(deadline, [this] { tick(); });
}

void Agent::tick() {
  const Instant now = stage.now();
  if (link_broker.router.deadline() <= now) link_broker.router.tick(now);
  if (tree.deadline() <= now) tree.tick(now);
  moves.tick();
  act();
}

void Agent::deliver(NodeId from, std::shared_ptr<const Packet> packet) {
  later(0s, [this, from, packet = std::move(packet)] { receive(from, *packet); });
}

void Agent::receive(NodeId from, const Packet& packet) {
  heard_at = stage.now();
  std::visit(Overloaded{
                 [&](const directory::Message& message) {
                   link_broker.router.on_message(from, message, stage.now());
                 },
                 [&](const tree::Message& message) { tree.receive(from, message, stage.now()); },
                 [&](const auto& message) { moves.receive(from, message); },
             },
             packet);
}

void Agent::on_trouble(NodeId node) {
  later(0s, [this, node] {
    link_broker.router.on_trouble(node, stage.now());
    tree.trouble(node, stage.now());
    if (cluster.network.power[node] == Power::killed) moves.on_streams_broken(node);
  });
}

void Agent::pause_for(Duration duration) {
  std::vector<std::shared_ptr<Actor>> sleepers{actor};
  for (const auto& [rank, resident] : residents) {
    if (!cluster.process(rank).frozen()) sleepers.push_back(cluster.process(rank).actor());
  }
  for (const auto& sleeper : sleepers) sleeper->pause();
  stage.scheduler.after(duration, [sleepers] {
    for (const auto& sleeper : sleepers) sleeper->wake();
  });
}

void Agent::start_rank(Rank rank) {
  residents[rank].report.rank = rank;
  link_broker.refresh(rank);
  cluster.process(rank).start(host_resources_for(rank));
}

Process::HostResources Agent::host_resources_for(Rank rank) {
  const auto on_message = [this, rank](const FromRank& message) {
    if (residents.contains(rank)) on_rank_message(rank, message);
    act();
  };
  const auto on_exit = [this, rank] {
    residents.at(rank).report.exited = true;
    moves.on_rank_exit(rank);
    on_rank_change(rank);
    act();
  };
  return {actor, on_message, on_exit};
}

void Agent::on_rank_message(Rank rank, const FromRank& message) {
  Resident& resident = residents.at(rank);
  if (const auto* dial = std::get_if<Dial>(&message)) {
    link_broker.router.dial(rank, *dial, stage.now());
  } else if (const auto* flushed = std::get_if<Flushed>(&message)) {
    if (resident.resumes_unanswered == 0) moves.on_flushed(rank, *flushed);
  } else if (std::holds_alternative<Resumed>(message)) {
    --resident.resumes_unanswered;
    link_broker.router.end_greetings(rank, stage.now());
  } else if (std::holds_alternative<Initialized>(message)) {
    resident.report.stage = RankStage::initialized;
    on_rank_change(rank);
  }
}

void Agent::on_rank_change(Rank rank) {
  link_broker.refresh(rank);
  tree.report_now(stage.now());
}

void Agent::resume(Rank rank) {
  ++residents.at(rank).resumes_unanswered;
  cluster.process(rank).tell(Resume{});
}

// A frozen copy may live on as an image, and a stale one has a successor that runs elsewhere.
void Agent::kill_ranks() {
  for (const auto& [rank, resident] : residents) {
    if (!moves.has_frozen(rank)) cluster.process(rank).kill();
  }
}

tree::Record Agent::sample() const {
  tree::Record record{.predecessors = predecessors_};
  for (const auto& [rank, resident] : residents) record.report.ranks.push_back(resident.report);
  moves.describe(record.report);
  return record;
}

void Agent::locate(Rank rank, std::function<void(const tree::RankView&)> done) {
  questions_[tree.ask(tree::Locate{rank}, stage.now())] = [done](const auto& content) {
    done(std::get<tree::RankView>(content));
  };
}

void Agent::request_cluster_view(std::function<void(const std::vector<NodeView>&)> done) {
  questions_[tree.ask(tree::ClusterViewQuery{}, stage.now())] = [done](const auto& content) {
    done(std::get<std::vector<NodeView>>(content));
  };
}

void Agent::request_placement(const placement::Request& request,
                              std::function<void(const placement::Placement&)> done) {
  questions_[tree.ask(request, stage.now())] = [done](const auto& content) {
    done(std::get<placement::Placement>(content));
  };
}

void Agent::ask_for_stall(std::uint32_t stall, std::function<void(StallReadiness)> done) {
  tree.report_now(stage.now());
  questions_[tree.ask(tree::StallQuery{self, stall}, stage.now())] = [done](const auto& content) {
    done(std::get<StallReadiness>(content));
  };
}

void Agent::stop_job(std::string reason) {
  tree.stop_job({exit_stopped_by_ferry, std::move(reason)}, stage.now());
}

bool Agent::act_for_tree() {
  std::vector<tree::Action> actions = tree.take_actions();
  for (tree::Action& action : actions) {
    std::visit(Overloaded{
                   [&](tree::Send& send) {
                     if (send.to != launcher_node)
                       cluster.post(*this, send.to, std::move(send.message));
                   },
                   [&](tree::Answered& answer) {
                     const auto question = questions_.extract(answer.id);
                     if (!question || !answer.content) return;
                     question.mapped()(*answer.content);
                   },
                   [&](tree::Ended& ended) { end(ended.job_exit); },
                   [&](tree::Retired&) { moves.on_tree_retired(); },
                   [&](tree::Absent& absent) { cluster.offer(absent); },
                   [&](tree::Disconnect& old) { cluster.disconnect(self, old.agent); },
                   [&](tree::Inquire& inquiry) { inquire(inquiry.node); },
                   [&](tree::Superseded&) { cluster.on_superseded(*this); },
                   [](auto&) {},
               },
               action);
  }
  return !actions.empty();
}

// As agent::Membership::inquire().
void Agent::inquire(NodeId node) {
  const Network& network = cluster.network;
  const bool refuses =
      network.power[node] != Power::on && network.passes(self, node) && network.passes(node, self);
  const auto finding = refuses ? tree::Finding::refused : tree::Finding::unknown;
  later(1ms, [=, this] { tree.hear_of(node, finding, {}, stage.now()); });
}

// Nodes that have given up on the rest speak for the job only if nothing else is left of it.
void Agent::end(const JobExit& job_exit) {
  const bool binding = tree.facts().ending->binding;
  const NodeReport report = sample().report;
  const auto exited_or_in_vote = [&](const RankReport& rank) {
    return rank.exited || std::ranges::any_of(report.moves, [&](const MoveReport& move) {
             return move.rank == rank.rank && move.phase == MovePhase::commit;
           });
  };
  require(binding || std::ranges::all_of(report.ranks, exited_or_in_vote),
          "node {} gives up on the job while it runs ranks", self);
  if (binding || !cluster.any_rank_runs()) cluster.on_job_exit(self, job_exit);
  moves.on_job_end();
  ended_ = true;
  kill_ranks();
}

}  // namespace ferry::simulator
