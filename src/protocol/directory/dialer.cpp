#include "protocol/directory/dialer.h"

#include <algorithm>
#include <utility>

#include "base/timeouts/network.h"

namespace ferry::protocol::directory {
namespace {

// Each active call beyond this number delays the lookups of all calls. The delay shrinks as calls
// are answered, so the calls that are really stuck get their lookups.
constexpr std::size_t few_calls = 8;

// A connect takes a few turns of the agent's loop. One that is always late must still look up.
constexpr std::uint32_t excuses_max = 3;

// These take 1.7 s. The first connect between two machines of a busy network may take nearly that.
constexpr std::uint32_t lookups_for_a_slow_connect = 4;

Duration pause_after(std::uint32_t failures) {
  return std::min<Duration>(timeouts::redial_backoff_min * (1U << std::min(failures, 10U)),
                            timeouts::redial_backoff_max);
}

Duration interval_after(std::uint32_t lookups) {
  return std::min<Duration>(timeouts::lookup_interval_min * (1U << 2 * std::min(lookups, 5U)),
                            timeouts::lookup_interval_max);
}

std::pair<Rank, Rank> key_of(const Call& call) {
  return {call.callee.rank, call.caller.rank};
}

}  // namespace

void Dialer::dial(const RankLocation& caller, const Dial& dial, Instant now,
                  std::uint32_t program) {
  const Call call{.caller = caller,
                  .callee = {.rank = dial.peer},
                  .greeting = dial.greeting,
                  .program = program};
  if (const auto older = active_.find(key_of(call)); older != active_.end()) {
    hang_up(older->second);
    older->second.call = call;
    older->second.called_back = false;
    return place(older->second, now);
  }
  if (waiting_.insert_or_assign(key_of(call), PendingDial{call}).second)
    turns_.push_back(key_of(call));
  fill_slots(now);
}

void Dialer::drop_dials_of(Rank caller, Instant now) {
  for (auto& [key, pending_dial] : active_) {
    if (key.second == caller) hang_up(pending_dial);
  }
  const auto its = [caller](const auto& entry) { return entry.first.second == caller; };
  std::erase_if(active_, its);
  std::erase_if(waiting_, its);
  std::erase_if(closures_, its);
  std::erase_if(turns_, [caller](const Key& key) { return key.second == caller; });
  fill_slots(now);
}

void Dialer::fill_slots(Instant now) {
  for (; active_.size() < active_dials_max && !turns_.empty(); turns_.pop_front()) {
    start(active_.insert(waiting_.extract(turns_.front())).position->second, now);
  }
}

// A rank declines a call by closing the link. So does an unrelated process that has reused the
// port, but only that process does it to the same caller again and again. Repeated closures
// therefore cause a lookup.
void Dialer::start(PendingDial& pending_dial, Instant now) {
  const auto closures = closures_.find(key_of(pending_dial.call));
  const bool suspect = closures != closures_.end() && closures->second >= 2;
  if (!suspect || pending_dial.failures > 0) return place(pending_dial, now);
  pending_dial.failures = closures->second - 2;
  pending_dial.lookups = pending_dial.failures / 2;
  look_up(pending_dial, now);
  pause(pending_dial, now);
}

void Dialer::place(PendingDial& pending_dial, Instant now) {
  Call& call = pending_dial.call;
  call.callee.location = locations_.of(call.callee.rank);
  call.serial = ++last_attempt_;
  attempts_[call.serial] = key_of(call);
  pending_dial.next_attempt_at = now + timeouts::link_connect;
  if (pending_dial.lookups == 0)
    pending_dial.next_lookup_at = now + timeouts::lookup_if_unconnected;
  pending_dial.next_lookup_at =
      std::max(pending_dial.next_lookup_at, now);  // the dial may have waited in the queue
  actions_.emplace_back(Place{call});
}

void Dialer::hang_up(PendingDial& pending_dial) {
  pending_dial.connected = false;
  const Attempt attempt = std::exchange(pending_dial.call.serial, 0);
  if (attempts_.erase(attempt) != 0) actions_.emplace_back(HangUp{attempt});
}

void Dialer::pause(PendingDial& pending_dial, Instant now) {
  hang_up(pending_dial);
  pending_dial.next_attempt_at = now + pause_after(pending_dial.failures++);
}

// A node that has taken the connection names the rank's new place itself, unless it dies first. It
// is far more often busy, and three handshakes with holders would add to the load. The root is
// reached on the tree's connections. Before the job's first move, a slow connect is most likely
// just slow too.
void Dialer::look_up(PendingDial& pending_dial, Instant now) {
  const Rank peer = pending_dial.call.callee.rank;
  const Duration interval = interval_after(++pending_dial.lookups);
  const bool may_be_slow = job_is_unmoved_ && pending_dial.failures == 0 &&
                           pending_dial.lookups <= lookups_for_a_slow_connect;
  if (!pending_dial.connected && !may_be_slow) directory_.ask_holders(peer, interval / 2, now);
  if (pending_dial.lookups > 1) directory_.ask_root(peer, interval / 2, now);
  pending_dial.next_lookup_at = now + interval;
}

// An agent that runs late may not yet have seen that the connection is made.
void Dialer::look_up_if_due(PendingDial& pending_dial, Instant now) {
  const Instant due_at = lookup_due_at(pending_dial);
  if (now < due_at) return;
  const bool is_late = now - due_at > timeouts::lookup_if_unconnected;
  if (!is_late || pending_dial.lookups > 0 || pending_dial.excuses++ >= excuses_max)
    return look_up(pending_dial, now);
  pending_dial.next_lookup_at = now + timeouts::lookup_if_unconnected;
}

Instant Dialer::lookup_due_at(const PendingDial& pending_dial) const {
  if (pending_dial.next_lookup_at == never || active_.size() <= few_calls)
    return pending_dial.next_lookup_at;
  const Duration each = pending_dial.connected ? timeouts::lookup_delay_per_unanswered_call
                                               : timeouts::lookup_delay_per_connecting_call;
  return pending_dial.next_lookup_at + each * static_cast<int>(active_.size() - few_calls);
}

void Dialer::fail(const Call& call, bool peer_exited) {
  const DialFailed failure{call.callee.rank, call.greeting.generation, peer_exited};
  actions_.emplace_back(ReportFailure{call.caller.rank, failure});
}

void Dialer::finish(const Call& call, Instant now) {
  attempts_.erase(call.serial);
  active_.erase(key_of(call));
  fill_slots(now);
}

Dialer::PendingDial* Dialer::find(Attempt attempt) {
  const auto found = attempts_.find(attempt);
  return found == attempts_.end() ? nullptr : &active_.at(found->second);
}

std::optional<Call> Dialer::call_of(Attempt attempt) const {
  const auto found = attempts_.find(attempt);
  if (found == attempts_.end()) return std::nullopt;
  return active_.at(found->second).call;
}

void Dialer::on_connected(Attempt attempt, Instant now) {
  PendingDial* pending_dial = find(attempt);
  if (pending_dial == nullptr) return;
  pending_dial->connected = true;
  pending_dial->next_attempt_at = now + timeouts::link_answer;
  pending_dial->next_lookup_at = now + timeouts::lookup_if_unanswered;
  // A parked call can wait for seconds, and should not cost a quick series of lookups.
  pending_dial->lookups = std::max(pending_dial->lookups, 3U);
}

void Dialer::on_welcome(Attempt attempt, std::uint64_t received, Instant now) {
  const PendingDial* pending_dial = find(attempt);
  if (pending_dial == nullptr) return;
  const Call& call = pending_dial->call;
  const Connected connected{call.callee.rank, call.greeting.generation, received};
  actions_.emplace_back(HandOver{attempt, call.caller.rank, connected});
  on_heard_from(call.callee.rank);
  finish(call, now);
}

void Dialer::on_closed(Attempt attempt, Instant now) {
  PendingDial* pending_dial = find(attempt);
  if (pending_dial == nullptr) return;
  ++closures_[key_of(pending_dial->call)];
  hang_up(*pending_dial);
  fail(pending_dial->call, false);
  finish(pending_dial->call, now);
}

void Dialer::on_busy(Attempt attempt, Instant now) {
  if (PendingDial* pending_dial = find(attempt)) pause(*pending_dial, now);
}

void Dialer::on_miss(Attempt attempt, Instant now) {
  PendingDial* pending_dial = find(attempt);
  if (pending_dial == nullptr) return;
  // The pauses between misses grow, and the interval between lookups follows them.
  pending_dial->lookups = pending_dial->failures / 2;
  look_up(*pending_dial, now);
  pause(*pending_dial, now);
}

void Dialer::on_news(Rank peer, Instant now) {
  on_heard_from(peer);
  for (auto next = active_.lower_bound({peer, 0});
       next != active_.end() && next->first.first == peer; ++next) {
    PendingDial& pending_dial = next->second;
    hang_up(pending_dial);
    pending_dial = {.call = pending_dial.call, .called_back = pending_dial.called_back};
    place(pending_dial, now);
  }
}

void Dialer::on_heard_from(Rank peer) {
  closures_.erase(closures_.lower_bound({peer, 0}), closures_.lower_bound({peer + 1, 0}));
}

void Dialer::on_called_back(const Call& call) {
  on_heard_from(call.caller.rank);
  for (auto* pending_dials : {&active_, &waiting_}) {
    const auto found = pending_dials->find({call.caller.rank, call.callee.rank});
    if (found != pending_dials->end()) found->second.called_back = true;
  }
}

std::optional<Rank> Dialer::unconnected_caller_of(Rank peer) const {
  for (auto next = active_.lower_bound({peer, 0});
       next != active_.end() && next->first.first == peer; ++next) {
    if (!next->second.connected && !next->second.called_back) return next->first.second;
  }
  return std::nullopt;
}

std::optional<Rank> Dialer::waiting_caller_of(Rank peer) const {
  for (auto next = active_.lower_bound({peer, 0});
       next != active_.end() && next->first.first == peer; ++next) {
    if (!next->second.called_back) return next->first.second;
  }
  return std::nullopt;
}

void Dialer::on_exit(Rank peer, Instant now, std::uint32_t program) {
  auto next = active_.lower_bound({peer, 0});
  while (next != active_.end() && next->first.first == peer) {
    const auto dial = next++;
    if (dial->second.call.program > program) continue;
    hang_up(dial->second);
    fail(dial->second.call, true);
    active_.erase(dial);
  }
  fill_slots(now);
}

void Dialer::tick(Instant now) {
  for (auto next = active_.begin(); next != active_.end();) {
    auto& [key, pending_dial] = *next++;
    look_up_if_due(pending_dial, now);
    if (now < pending_dial.next_attempt_at) continue;
    hang_up(pending_dial);
    if (turns_.empty()) {
      place(pending_dial, now);
    } else {  // peers that cannot be reached must not keep all the slots
      waiting_[key] = pending_dial;
      turns_.push_back(key);
      active_.erase(turns_.back());
    }
  }
  fill_slots(now);
}

Instant Dialer::deadline() const {
  Instant soonest = never;
  for (const auto& [key, pending_dial] : active_) {
    soonest = std::min({soonest, pending_dial.next_attempt_at, lookup_due_at(pending_dial)});
  }
  return soonest;
}

}  // namespace ferry::protocol::directory
