#include "simulator/link_broker.h"

#include "base/overloaded.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;
using namespace protocol::directory;

LinkBroker::LinkBroker(Agent& agent)
    : router(agent.cluster.scenario.spec, agent.self), agent_(agent) {}

void LinkBroker::refresh(Rank rank) {
  const auto found = agent_.residents.find(rank);
  const bool here = found != agent_.residents.end();
  const auto report = here ? std::optional(found->second.report) : std::nullopt;
  router.on_rank_change(rank, report, agent_.stage.now());
}

bool LinkBroker::act() {
  const Actions actions = router.take_actions();
  for (const Action& action : actions) std::visit([this](auto& kind) { perform(kind); }, action);
  require(outgoing_.size() <= active_dials_max, "invariant 4: node {} has {} calls out",
          agent_.self, outgoing_.size());
  return !actions.empty();
}

void LinkBroker::perform(const Place& place) {
  const Call& call = place.call;
  agent_.stage.trace("rank {} calls rank {} on node {}, generation {}", call.caller.rank,
                     call.callee.rank, call.callee.location.node, call.greeting.generation);
  outgoing_[call.serial] = nullptr;
  agent_.later(agent_.cluster.network.latency(), [this, call] { connect(call); });
}

void LinkBroker::connect(const Call& call) {
  Network& network = agent_.cluster.network;
  const NodeId node = call.callee.location.node;
  const bool heard = network.passes(agent_.self, node) && network.passes(node, agent_.self);
  if (!heard || !outgoing_.contains(call.serial)) return;
  if (network.power[node] == Power::killed) return router.on_miss(call.serial, agent_.stage.now());

  const auto [near_end, far_end] = Socket::connect(network, agent_.self, node);
  outgoing_[call.serial] = near_end;
  near_end->write_opening(call);
  near_end->watch(agent_.actor, [this, attempt = call.serial] {
    read_answer(attempt);
    agent_.act();
  });
  router.on_connected(call.serial, agent_.stage.now());
  if (network.power[node] == Power::reused) return meet_stranger(far_end);
  agent_.cluster.agent(node)->link_broker.accept(far_end);
}

// It hangs up, soon or much later, with or without something to say.
void LinkBroker::meet_stranger(const SocketPointer& socket) {
  Stage& stage = agent_.stage;
  ++stage.tally["calls to strangers"];
  if (stage.dice.percent(30)) socket->write_opening(Socket::Gibberish{});
  stage.scheduler.after(stage.dice.one_of<Duration>({0s, 1h}), [socket] {});
}

void LinkBroker::read_answer(Attempt attempt) {
  Socket& socket = *outgoing_.at(attempt);
  const Instant now = agent_.stage.now();
  const std::optional<Socket::Opening> answer = socket.read_opening();
  if (!answer) return socket.at_end() ? router.on_closed(attempt, now) : void();
  std::visit(Overloaded{
                 [&](const Welcome& welcome) { router.on_welcome(attempt, welcome.received, now); },
                 [&](const Refusal& refusal) { router.on_refusal(attempt, refusal, now); },
                 [&](const auto&) { router.on_miss(attempt, now); },
             },
             *answer);
}

void LinkBroker::accept(const SocketPointer& socket) {
  incoming_[++last_ticket_] = socket;
  socket->watch(agent_.actor, [this, ticket = last_ticket_] {
    read_hello(ticket);
    agent_.act();
  });
}

void LinkBroker::read_hello(Ticket ticket) {
  Socket& socket = *incoming_.at(ticket);
  if (const std::optional<Socket::Opening> hello = socket.read_opening()) {
    socket.watch(nullptr, nullptr);
    router.on_call(ticket, std::get<Call>(*hello), agent_.stage.now());
  } else if (socket.at_end()) {
    incoming_.erase(ticket);
  }
}

void LinkBroker::perform(const HangUp& hang_up) {
  outgoing_.erase(hang_up.attempt);
}

void LinkBroker::perform(const HandOver& hand_over) {
  const SocketPointer socket = outgoing_.extract(hand_over.attempt).mapped();
  socket->watch(nullptr, nullptr);
  socket->stop_probing();
  agent_.cluster.process(hand_over.caller).tell(hand_over.connected, socket);
}

void LinkBroker::perform(const ReportFailure& report) {
  const Rank peer = report.failure.peer;
  require(!report.failure.peer_exited || agent_.cluster.process(peer).exited(),
          "rank {} is told that rank {} has exited, and it has not", report.caller, peer);
  agent_.cluster.process(report.caller).tell(report.failure);
}

void LinkBroker::perform(const Admit& admit) {
  const Rank rank = admit.call.callee.rank;
  require(agent_.residents.contains(rank) && !agent_.moves.has_frozen(rank),
          "node {} admits a call to rank {}, which does not run there", agent_.self, rank);
  agent_.cluster.process(rank).tell(Incoming{admit.call.caller.rank, admit.call.greeting},
                                    incoming_.extract(admit.ticket).mapped());
}

void LinkBroker::perform(const Join& join) {
  const Rank caller = join.call.caller.rank;
  const Rank callee = join.call.callee.rank;
  for (const Rank rank : {caller, callee}) {
    require(agent_.residents.contains(rank) && !agent_.moves.has_frozen(rank),
            "node {} joins rank {}, which does not run there", agent_.self, rank);
  }
  if (agent_.stage.dice.percent(10)) return router.on_join_failed(join, agent_.stage.now());
  ++agent_.stage.tally["greetings joined"];
  const auto [near_end, far_end] =
      Socket::connect(agent_.cluster.network, agent_.self, agent_.self);
  near_end->stop_probing();
  far_end->omit_opening();
  agent_.cluster.process(callee).tell(join.incoming(), far_end);
  agent_.cluster.process(caller).tell(join.connected(), near_end);
}

void LinkBroker::perform(const Refuse& refuse) {
  if (refuse.refusal.reason == Refusal::Reason::moved) ++agent_.stage.tally["calls redirected"];
  incoming_.extract(refuse.ticket).mapped()->write_opening(refuse.refusal);
}

void LinkBroker::perform(const Send& send) {
  agent_.cluster.post(agent_, send.to, send.message);
}

void LinkBroker::perform(const AskRoot& ask) {
  agent_.locate(ask.rank, [this, rank = ask.rank](const tree::RankView& view) {
    router.on_root_answer(rank, view, agent_.stage.now());
  });
}

void LinkBroker::perform(const UseSmallPackets&) {
  ++agent_.stage.tally["paths taken for narrow"];
}

void LinkBroker::perform(const history::Note& note) {
  if (note.kind == history::Note::Kind::cut) ++agent_.stage.tally["warnings of a cut"];
}

void LinkBroker::perform(const JobExit& job_exit) {
  agent_.stop_job(job_exit.reason);
}

}  // namespace ferry::simulator
