#include "protocol/directory/link_router.h"

#include "base/overloaded.h"
#include "base/timeouts/network.h"

namespace ferry::protocol::directory {
namespace {

Presence presence_in(RankStage stage) {
  if (stage == RankStage::mpi_ended) return Presence::program_ended;
  return stage == RankStage::started ? Presence::starting : Presence::listening;
}

Presence presence_of(const std::optional<RankReport>& report) {
  if (!report) return Presence::absent;
  return report->exited ? Presence::exited : presence_in(report->stage);
}

}  // namespace

void LinkRouter::learn(const RankLocation& rank_location, Instant now) {
  if (!locations_.learn(rank_location)) return;
  directory_.on_news(rank_location.rank, now);
  dialer_.on_news(rank_location.rank, now);
  acceptor_.reconsider(rank_location.rank);
}

void LinkRouter::tick(Instant now) {
  if (deadline() < now - timeouts::router_lateness_max) partition_detector_.reset_times();
  dialer_.tick(now);
}

void LinkRouter::on_rank_change(Rank rank, const std::optional<RankReport>& report, Instant now) {
  const Presence presence = presence_of(report);
  acceptor_.set_presence(rank, presence, report ? report->epoch : 0,
                         report ? report->program.number : 0);
  if (presence < Presence::program_ended) return;
  greetings_.drop_those_of(rank);
  dialer_.drop_dials_of(rank, now);
}

// A Dial that the rank sent before it read Flush is dropped, as hold() dropped the earlier dials.
void LinkRouter::dial(Rank caller, const Dial& dial, Instant now) {
  if (!acceptor_.running_epoch(caller) || dial.peer >= spec_.rank_count()) return;
  peers_[caller].insert(dial.peer);
  greetings_.take(caller, dial.peer);  // this dial replaces it
  if (const auto crossing = greetings_.take(dial.peer, caller)) {
    if (join(caller, dial, *crossing)) return;
    place(dial.peer, {caller, *crossing}, now);
  } else if (greetings_.keep(caller, dial)) {
    return;
  }
  place(caller, dial, now);
}

void LinkRouter::place(Rank caller, const Dial& dial, Instant now) {
  if (const std::optional<Epoch> epoch = acceptor_.running_epoch(caller))
    dialer_.dial({caller, {self_, *epoch}}, dial, now, acceptor_.program_of(caller));
}

// As when two calls cross, that with the higher generation wins.
bool LinkRouter::join(Rank caller, const Dial& dial, const Greeting& crossing) {
  if (dial.greeting.generation < crossing.generation)
    return join(dial.peer, {caller, crossing}, dial.greeting);
  const std::optional<Epoch> callers = acceptor_.running_epoch(caller);
  const std::optional<Epoch> callees = acceptor_.running_epoch(dial.peer);
  const std::uint32_t program = acceptor_.program_of(caller);
  if (!callers || !callees || program != acceptor_.program_of(dial.peer)) return false;
  const Call call{.caller = {caller, {self_, *callers}},
                  .callee = {dial.peer, {self_, *callees}},
                  .greeting = dial.greeting,
                  .program = program};
  actions_.emplace_back(Join{call, crossing});
  return true;
}

void LinkRouter::on_join_failed(const Join& join, Instant now) {
  const Call& call = join.call;
  place(call.caller.rank, {call.callee.rank, call.greeting}, now);
  place(call.callee.rank, {call.caller.rank, join.crossing}, now);
}

void LinkRouter::end_greetings(Rank rank, Instant now) {
  for (const auto& [caller, greeting] : greetings_.end(rank)) place(caller, {rank, greeting}, now);
}

void LinkRouter::hold(Rank rank, Instant now) {
  acceptor_.set_held(rank, true);
  mtu_detector_.forget(rank);
  greetings_.drop_those_of(rank);
  end_greetings(rank, now);
  dialer_.drop_dials_of(rank, now);
}

void LinkRouter::departed(const RankLocation& rank_location, Instant now) {
  learn(rank_location, now);
  acceptor_.set_presence(rank_location.rank, Presence::absent, 0);
  release(rank_location.rank);
  directory_.withdraw(rank_location.rank);
  peers_.erase(rank_location.rank);
}

std::uint32_t LinkRouter::arrived(Rank rank, Epoch epoch, std::span<const RankLocation> peers,
                                  Instant now, RankStage stage, std::uint32_t program) {
  for (const RankLocation& peer : peers) learn(peer, now);
  learn({rank, {self_, epoch}}, now);
  acceptor_.set_presence(rank, presence_in(stage), epoch, program);
  release(rank);
  directory_.withdraw(rank);
  return directory_.publish(rank, now);
}

std::vector<RankLocation> LinkRouter::known_peers(Rank rank) const {
  std::vector<RankLocation> rank_locations;
  const auto found = peers_.find(rank);
  if (found == peers_.end()) return rank_locations;
  for (const Rank peer : found->second) {
    const Location location = locations_.of(peer);
    // The job's spec has the locations of ranks that never moved.
    if (location.epoch > 0) rank_locations.push_back({peer, location});
  }
  return rank_locations;
}

void LinkRouter::on_connected(Attempt attempt, Instant now) {
  if (const auto call = dialer_.call_of(attempt)) {
    partition_detector_.on_contact(locations_.of(call->callee.rank).node);
  }
  dialer_.on_connected(attempt, now);
}

void LinkRouter::on_welcome(Attempt attempt, std::uint64_t received, Instant now,
                            bool path_has_fallback) {
  const std::optional<Call> call = dialer_.call_of(attempt);
  if (!call) return;
  dead_path_detector_.on_welcome(call->callee.location.node);
  if (mtu_detector_.on_welcome(*call, received, now, path_has_fallback)) doubt_path(*call, now);
  dialer_.on_welcome(attempt, received, now);
}

void LinkRouter::on_closed(Attempt attempt, Instant now) {
  const std::optional<Call> call = dialer_.call_of(attempt);
  if (call && dead_path_detector_.on_call_closed(call->callee.location.node, now))
    doubt_path(*call, now);
  dialer_.on_closed(attempt, now);
}

// The dial has ended, so it will not ask the root itself.
void LinkRouter::doubt_path(const Call& call, Instant now) {
  silent_links_[call.callee.rank] = call.caller.rank;
  directory_.ask_root(call.callee.rank, timeouts::lookup_interval_max, now);
}

void LinkRouter::on_refusal(Attempt attempt, const Refusal& refusal, Instant now) {
  const std::optional<Call> call = dialer_.call_of(attempt);
  if (!call) return;
  if (refusal.reason == Refusal::Reason::exited)
    return dialer_.on_exit(call->callee.rank, now, call->program);
  // If the location is newer, learn() starts a new attempt, and the calls below are ignored.
  learn({call->callee.rank, refusal.location}, now);
  if (refusal.reason >= Refusal::Reason::try_again) return dialer_.on_busy(attempt, now);
  dialer_.on_miss(attempt, now);
}

void LinkRouter::on_call(Ticket ticket, const Call& call, Instant now) {
  if (!locations_.in_job(call.caller) || !locations_.in_job(call.callee)) {
    actions_.emplace_back(Refuse{ticket, {}});
    return;
  }
  learn(call.caller, now);
  dialer_.on_called_back(call);
  partition_detector_.on_contact(call.caller.location.node);
  if (acceptor_.running_epoch(call.callee.rank)) peers_[call.callee.rank].insert(call.caller.rank);
  acceptor_.on_call(ticket, call);
}

void LinkRouter::on_message(NodeId from, const Message& message, Instant now) {
  std::visit(Overloaded{
                 [&](const Publish& publish) {
                   learn(publish.rank_location, now);
                   directory_.on_publish(from);
                 },
                 [&](const Lookup& lookup) {
                   if (lookup.rank < spec_.rank_count()) directory_.on_lookup(from, lookup, now);
                 },
                 [&](const Found& found) { learn(found.rank_location, now); },
                 [&](const Retired&) { directory_.on_retired(from, now); },
             },
             message);
}

// A rank counts as cut off only if the root is in touch with its node and no move is under way. The
// root itself deals with nodes that are out of touch. A move may be the cure for a partition, and
// its copy may be what blocks the network.
void LinkRouter::on_root_answer(Rank rank, const tree::RankView& view, Instant now) {
  const auto silent_link = silent_links_.extract(rank);
  if (view.exited) return dialer_.on_exit(rank, now);
  const RankLocation rank_location{rank, view.location};
  const bool is_known = locations_.of(rank) == view.location;
  learn(rank_location, now);
  if (!is_known || !view.accounted || view.amid_moves) return;
  if (const auto caller = dialer_.unconnected_caller_of(rank)) {
    partition_detector_.on_unreached(*caller, rank_location, now);
  }
  const auto caller = silent_link ? silent_link.mapped() : dialer_.waiting_caller_of(rank);
  if (caller && !partition_detector_.is_cut(view.location.node))
    dead_path_detector_.on_waiting(*caller, rank_location, now);
}

}  // namespace ferry::protocol::directory
