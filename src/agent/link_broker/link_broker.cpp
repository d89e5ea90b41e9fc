#include "agent/link_broker/link_broker.h"

#include "base/check.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "net/port_owner.h"

namespace ferry::agent {

using namespace protocol::directory;

// The limit on calls that wait for a slow rank. Each holds descriptors that the agent needs for
// other work.
constexpr std::size_t backlog_max = 16;

LinkBroker::LinkBroker(Context& context, Ranks& ranks, Tree& tree)
    : Driver(context.loop, context.spec, context.self),
      context_(context),
      ranks_(ranks),
      tree_(tree),
      paths_(context, [&tree](const protocol::history::Note& note) { tree.record(note); }) {
  context.mesh.subscribe<Message>(net::Topic::directory, [this](NodeId from, Message message) {
    router_.on_message(from, message, Clock::now());
    run();
  });
  context.mesh.on_trouble([this](NodeId node, const Error&) {
    router_.on_trouble(node, Clock::now());
    run();
  });
}

void LinkBroker::dial(Rank caller, const protocol::Dial& dial) {
  refresh(caller);
  router_.set_job_unmoved(tree_.event_history().events().empty());
  router_.dial(caller, dial, Clock::now());
  run();
}

void LinkBroker::answer(Fd socket, ByteView unchecked_hello) {
  const std::optional<Call> call = open_call(context_.credentials, unchecked_hello);
  if (!call) return log_debug("link broker: closed a call without this job's key");
  const Hello hello = *decode<Hello>(unchecked_hello);
  if (!hello_fits(context_.credentials.key, hello, net::ends_at_callee(socket.get())))
    return refuse_relayed(make_remote_line(std::move(socket)), hello, *call);
  if (RelayHost::is_for_trunk(*call))
    return relay_.answer(make_remote_line(std::move(socket)), hello, *call);
  // The port that was forwarded at the launch may have changed hands since.
  const std::string caller = net::remote_endpoint(socket.get());
  if (const auto user = is_tied(hello)
                            ? std::nullopt
                            : net::find_other_user_at(caller, net::local_endpoint(socket.get()))) {
    if (call->callee.location.node != context_.self) return;
    return tree_.stop_job(
        {protocol::exit_stopped_by_ferry,
         fmt::format(
             "messages for node {} come through a process of user {}, who could change them",
             context_.spec.nodes[context_.self].name, *user)});
  }
  // A true caller waits for its answer. A relay could close to hide its owner from the check above.
  if (!is_tied(hello) && net::has_hung_up(socket.get()))
    return log_warning("link broker: dropped a relayed call whose caller has hung up");
  take_call(make_remote_line(std::move(socket)), hello, *call);
  run();
}

// The call is not used up, since this may be a copy that has overtaken it. Only a caller that reads
// the refusal on its own connection learns something from it.
void LinkBroker::refuse_relayed(const Line& line, const Hello& hello, const Call& call) const {
  const bool is_for_here = call.callee.location.node == context_.self;
  const Refusal refusal{is_for_here ? Refusal::Reason::relayed : Refusal::Reason::not_here,
                        call.callee.location};
  write_at_once(line, seal_refusal(context_.credentials.key, hello, refusal));
}

void LinkBroker::take_call(Line line, const Hello& hello, const Call& call) {
  refresh(call.callee.rank);
  relay_.learn(call.caller);
  incoming_.emplace(++last_ticket_, IncomingCall{std::move(line), hello});
  router_.on_call(last_ticket_, call, Clock::now());
}

void LinkBroker::on_rank_change(Rank rank) {
  relay_.on_rank_change(rank);
  refresh(rank);
  run();
}

void LinkBroker::refresh(Rank rank) {
  const std::optional<protocol::RankReport> report = ranks_.find(rank);
  inboxes_.on_rank_change(rank, report);
  router_.on_rank_change(rank, report, Clock::now());
}

void LinkBroker::hold(Rank rank) {
  relay_.set_held(rank, true);
  router_.hold(rank, Clock::now());
  run();
}

void LinkBroker::release(Rank rank) {
  refresh(rank);
  relay_.set_held(rank, false);
  router_.release(rank);
  run();
}

void LinkBroker::departed(Rank rank, Location now) {
  inboxes_.on_rank_change(rank, std::nullopt);
  relay_.departed(rank, now);
  router_.departed({rank, now}, Clock::now());
  run();
}

std::uint32_t LinkBroker::arrived(Rank rank, std::span<const RankLocation> peers) {
  const std::optional<protocol::RankReport> report = ranks_.find(rank);
  FERRY_CHECK(report.has_value());
  inboxes_.on_rank_change(rank, report);
  for (const RankLocation& peer : peers) relay_.learn(peer);
  relay_.learn({rank, {context_.self, report->epoch}});
  relay_.set_held(rank, false);
  const std::uint32_t messages = router_.arrived(rank, report->epoch, peers, Clock::now(),
                                                 report->stage, report->program.number);
  run();
  return messages;
}

void LinkBroker::end_greetings(Rank rank) {
  router_.end_greetings(rank, Clock::now());
  run();
}

bool LinkBroker::on_copy_sample(MtuDetector::Copy& copy, MtuDetector::CopySample sample) {
  const bool is_blackhole = router_.mtu_detector().on_copy_sample(copy, sample);
  if (is_blackhole) run();
  return is_blackhole;
}

void LinkBroker::retire() {
  relay_.retire();
  router_.retire();
  run();
}

void LinkBroker::on_progress(Attempt attempt, const OutgoingCall::Progress& progress) {
  const Instant now = Clock::now();
  const LinkPath path = outgoing_.at(attempt).path();
  std::visit(Overloaded{
                 [&](OutgoingCall::HelloSent) { router_.on_connected(attempt, now); },
                 [&](OutgoingCall::Closed) { router_.on_closed(attempt, now); },
                 [&](OutgoingCall::Missed) { router_.on_miss(attempt, now); },
                 [&](const Refusal& refusal) {
                   if (refusal.reason == Refusal::Reason::relayed)
                     paths_.on_relayed(refusal.location.node, path);
                   router_.on_refusal(attempt, refusal, now);
                 },
                 [&](const protocol::Welcome& welcome) {
                   router_.on_welcome(attempt, welcome.received, now, path.has_fallback);
                 },
             },
             progress);
  run();
}

void LinkBroker::perform(Action& action) {
  std::visit([this](const auto& kind) { perform(kind); }, action);
}

Result<std::pair<Line, Line>> LinkBroker::make_line_for(const Call& call) {
  const InboxMemory callers = FERRY_TRY(inboxes_.of(call.caller.rank, call.program));
  const InboxMemory callees = FERRY_TRY(inboxes_.of(call.callee.rank, call.program));
  return make_local_line(callers, callees);
}

void LinkBroker::perform(const Place& place) {
  const Call& call = place.call;
  const NodeId node = call.callee.location.node;
  log_debug("link broker: rank {} calls rank {} on node {}", call.caller.rank, call.callee.rank,
            node);
  relay_.learn(call.callee);
  const Hello hello = seal_call(context_.credentials, call);
  const auto report = [this, attempt = call.serial](const OutgoingCall::Progress& progress) {
    on_progress(attempt, progress);
  };
  OutgoingCall& outgoing =
      outgoing_.try_emplace(call.serial, context_.loop, context_.credentials.key, hello, report)
          .first->second;
  if (node != context_.self) return outgoing.dial(paths_, node, context_.spec.nodes[node].address);

  auto ends = make_line_for(call);
  if (!ends) return router_.on_miss(call.serial, Clock::now());
  outgoing.await_answer(std::move(ends->first));
  router_.on_connected(call.serial, Clock::now());
  take_call(std::move(ends->second), hello, call);
}

void LinkBroker::perform(const HangUp& hang_up) {
  outgoing_.erase(hang_up.attempt);
}

void LinkBroker::perform(const HandOver& hand_over) {
  const auto call = outgoing_.extract(hand_over.attempt);
  protocol::Connected connected = hand_over.connected;
  connected.is_translated = call.mapped().path().is_translated;
  connected.node = router_.location_of(connected.peer).node;
  ranks_.tell(hand_over.caller, connected, descriptors_for_rank(call.mapped().take_line()));
}

void LinkBroker::perform(const ReportFailure& report) {
  ranks_.tell(report.caller, report.failure);
}

void LinkBroker::perform(const Admit& admit) {
  const RankLocation& callee = admit.call.callee;
  if (ranks_.backlog(callee.rank) >= backlog_max) {
    return perform(Refuse{admit.ticket, {Refusal::Reason::try_again, callee.location}});
  }
  auto [line, hello] = std::move(incoming_.extract(admit.ticket).mapped());
  const bool is_translated = admit.call.caller.location.node != context_.self && !is_tied(hello);
  const protocol::Incoming incoming{admit.call.caller.rank, admit.call.greeting,
                                    welcome_proof(context_.credentials.key, hello), is_translated,
                                    admit.call.caller.location.node};
  ranks_.tell(admit.call.callee.rank, incoming, descriptors_for_rank(std::move(line)));
}

// Joins take no turns as calls do, so their descriptors must not wait in this process.
void LinkBroker::perform(const Join& join) {
  const Rank caller = join.call.caller.rank;
  const Rank callee = join.call.callee.rank;
  auto ends = make_line_for(join.call);
  if (!ends || ranks_.backlog(caller) > 0 || ranks_.backlog(callee) > 0)
    return router_.on_join_failed(join, Clock::now());
  ranks_.tell(callee, join.incoming(), descriptors_for_rank(std::move(ends->second)));
  ranks_.tell(caller, join.connected(), descriptors_for_rank(std::move(ends->first)));
}

void LinkBroker::perform(const Refuse& refuse) {
  const auto [line, hello] = std::move(incoming_.extract(refuse.ticket).mapped());
  write_at_once(line, seal_refusal(context_.credentials.key, hello, refuse.refusal));
}

void LinkBroker::perform(const Send& send) {
  if (const auto* lookup = std::get_if<Lookup>(&send.message)) {
    log_debug("link broker: asking holder {} for rank {}", send.to, lookup->rank);
  }
  context_.mesh.send(send.to, net::Topic::directory, send.message);
}

void LinkBroker::perform(const UseSmallPackets& use) {
  mss_clamped_paths_.push_back(
      net::use_small_packets(context_.loop, context_.spec.nodes[use.node].address));
}

void LinkBroker::perform(const TryPath& trial) {
  paths_.try_link_path(trial.node, [this, node = trial.node](bool is_reached) {
    router_.on_path_tried(node, is_reached, Clock::now());
    run();
  });
}

void LinkBroker::perform(const AskRoot& ask) {
  log_debug("link broker: asking the root for rank {}", ask.rank);
  tree_.locate(ask.rank, [this, rank = ask.rank](Tree::RankPosition found) {
    router_.on_root_answer(rank, found, Clock::now());
    run();
  });
}

}  // namespace ferry::agent
