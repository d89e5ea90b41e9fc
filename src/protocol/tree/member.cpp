#include "protocol/tree/member.h"

#include "protocol/tree/vacancy.h"

namespace ferry::protocol::tree {

Member::Member(const JobSpec& spec, Identity self, Sampler sampler, Instant now)
    : state_{spec, self, std::move(sampler)},
      clock_(now),
      last_tick_(now - state_.timing.heartbeat),
      last_heartbeat_(state_.now - state_.timing.heartbeat) {
  state_.facts.node_timeout.length = spec.node_timeout;
  if (state_.is_launcher()) state_.facts.launcher = self.incarnation;
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    if (spec.nodes[node].generation() > 0)
      state_.merge(ledger::Replacement{node, spec.nodes[node]});
  }
  detach();
  if (self.node != 0 && !state_.is_launcher()) attach((self.node - 1) / fan_out);
}

std::vector<Action> Member::take_actions() {
  state_.check_invariants();
  children_.check_invariants();
  root_.check_invariants();
  FERRY_CHECK(!retiring_ || state_.retired);
  return std::exchange(state_.actions, {});
}

Instant Member::deadline() const {
  const bool is_orphan = !state_.parent && state_.now - search_.since() < state_.timing.silence;
  return last_tick_ +
         (root_.is_awaited() || is_orphan ? state_.timing.hurry : state_.timing.heartbeat);
}

void Member::tick(Instant now) {
  search_.on_tick(now - deadline() > 2 * state_.timing.hurry);
  last_tick_ = now;
  if (released_) return;
  advance(now);
  state_.patience.tick(state_.now);
  if (state_.parent &&
      state_.patience.runs_out(state_.parent->node, state_.parent->heard, state_.now))
    detach();
  children_.drop_silent();
  if (state_.now - last_heartbeat_ > state_.timing.heartbeat - state_.timing.hurry / 2) {
    last_heartbeat_ = state_.now;
    search_.on_heartbeat();
    state_.parent ? beat() : state_.sample();
    questions_.repeat(state_.patience.retry_interval());
    state_.table.prune(state_.now - state_.timing.brief_loss);
    if (state_.is_root()) root_.name_absentees();
  }
  search_.run_round();
  settle();
}

void Member::receive(NodeId from, const Message& message, Instant now) {
  if (released_ || from == state_.self.node) return;
  advance(now);
  state_.patience.on_message(from, state_.now);
  if (!state_.parent) root_.note_sign_of_life(from);
  std::visit([&](const auto& kind) { handle(from, kind); }, message);
  settle();
}

void Member::handle(NodeId from, const Heartbeat& heartbeat) {
  if (heartbeat.succeeds == state_.root()) succeed_root();
  if (!children_.accept(from, heartbeat)) return;
  if (!state_.parent) {
    root_.note_deaths(heartbeat.dead);
    root_.update(launcher_.dead());
  }
  children_.acknowledge(from);
}

void Member::handle(NodeId from, const Offer& offer) {
  if (search_.consider(from, offer)) attach(from);
}

void Member::handle(NodeId, const Replaced& replaced) {
  if (replaced.incarnation == state_.self.incarnation) step_down();
}

void Member::step_down() {
  if (!std::exchange(released_, true)) state_.actions.emplace_back(Superseded{});
}

void Member::note_replaced(const std::vector<Identity>& agents) {
  for (const Identity agent : agents) state_.table.note_replaced(agent, state_.now);
}

void Member::fence_replaced_agents() {
  for (const Identity agent : state_.table.take_newly_replaced()) {
    if (agent == state_.self) return step_down();
    state_.actions.emplace_back(Disconnect{agent});
  }
}

// One broken connection is retried. If the next attempt fails too, the node is probably gone.
void Member::trouble(NodeId node, Instant now) {
  if (released_) return;
  advance(now);
  if (state_.parent_node() == node) {
    std::exchange(state_.parent->troubled, true) ? detach() : beat();
    state_.rerouted = true;
  }
  children_.on_broken_connection(node);
  settle();
  if (!state_.parent && !released_) root_.inquire(node);
}

void Member::hear_of(NodeId node, Finding finding, const std::optional<Ending>& ending,
                     Instant now) {
  if (released_ || state_.parent || node >= state_.spec.node_count()) return;
  advance(now);
  root_.hear_of(node, finding, ending);
  settle();
}

void Member::set_node_timeout(const NodeTimeout& node_timeout, Instant now) {
  advance(now);
  state_.merge(node_timeout);
  settle();
}

void Member::write(const ledger::Entry& entry, Instant now) {
  advance(now);
  state_.merge(entry);
  settle();
}

// The root decides, because it also places ranks. So none is sent to the old machine afterwards.
std::optional<std::string> Member::replace(const ledger::Replacement& replacement, Instant now) {
  const auto& [node, machine] = replacement;
  if (!state_.is_root() || released_) return "the job's root is changing; repeat the command";
  if (node >= state_.spec.node_count() ||
      machine.former.size() != state_.spec.nodes[node].former.size() + 1)
    return "another machine has taken its place meanwhile";
  const Overview overview = state_.overview(root_.job_monitor().rank_table());
  if (auto objection = find_objection(node, machine.name, state_.spec.nodes, overview))
    return objection;
  write(replacement, now);
  if (!machine.is_vacant()) state_.actions.emplace_back(root_.describe_absence(node));
  return std::nullopt;
}

void Member::stop_job(const JobExit& job_exit, Instant now) {
  advance(now);
  state_.end({.job_exit = job_exit, .is_ordered = state_.is_launcher()});
  settle();
}

void Member::order_stop(const JobExit& job_exit, Instant now) {
  advance(now);
  state_.order_stop(job_exit);
  settle();
}

bool Member::may_have_missed_stop() const {
  const bool has_missed_ranks = state_.facts.ending && state_.facts.ending->has_missed_ranks;
  return (state_.is_stop_unconfirmed || has_missed_ranks) &&
         (state_.parent || !root_.job_monitor().rest_is_surely_gone());
}

void Member::report_now(Instant now) {
  advance(now);
  state_.sample();
  state_.news_for_parent = true;
  settle();
}

// The report gets a new version in any case. An earlier one may have gone with a plain heartbeat,
// and would then wait for a heartbeat at each relay.
std::uint64_t Member::report_and_confirm(Instant now) {
  advance(now);
  state_.sample();
  state_.enter_own_record();
  state_.news_for_parent = true;
  return ask(Confirm{state_.self, state_.own.version}, now);
}

void Member::send_waiting_report(Instant now) {
  advance(now);
  if (state_.parent && state_.news_for_parent) state_.parent->reply_due = false;
  settle();
}

void Member::handed_over(const Handover& handover, Instant now) {
  advance(now);
  state_.handovers[handover.rank] = {handover, state_.now};
}

void Member::record(Duration unix_time, history::Event::Content content) {
  state_.event_history.record(
      {state_.self.incarnation, 0, state_.self.node, unix_time, std::move(content)});
}

void Member::finish(Instant now) {
  state_.finished = true;
  report_now(now);
}

void Member::retire(Instant now) {
  advance(now);
  state_.retired = retiring_ = true;
  if (state_.parent) {
    children_.redirect_all();
  } else if (const Redirect order = children_.appoint_successor(); order.to) {
    attach(*order.to, order.to_next_root ? std::optional(state_.self.node) : std::nullopt);
  } else {
    detach();
  }
  state_.sample();
  questions_.withdraw_confirmation();
  state_.news_for_parent = true;
  questions_.ask_for_confirmation({state_.self, state_.own.version});
  settle();
}

void Member::excuse_silence(Instant now) {
  advance(now);
  state_.excused_at = state_.now;
}

void Member::rejoin(Instant now) {
  advance(now);
  state_.retired = retiring_ = false;
  questions_.withdraw_confirmation();
  if (!state_.parent || !state_.accepts_path({state_.root_broadcast.path.begin(),
                                              state_.root_broadcast.path.end() - 1}))
    detach();
  report_now(now);
}

std::uint64_t Member::ask(const Question::Subject& subject, Instant now) {
  advance(now);
  const std::uint64_t id = questions_.ask(subject);
  settle();
  return id;
}

void Member::learn_signals(const SignalLog& log, Instant now) {
  advance(now);
  state_.merge(log);
  settle();
}

Overview Member::guess_overview() const {
  RankTable rank_table(state_.spec, state_.now, true);
  rank_table.update(state_.table, state_.now);
  return state_.overview(rank_table);
}

void Member::signal(int number, Instant now) {
  advance(now);
  launcher_.queue_signal(number);
  settle();
}

void Member::agent_died(NodeId node, Instant now) {
  advance(now);
  launcher_.note_death(node);
  if (state_.parent_node() == node) detach();
  state_.news_for_parent = true;
  settle();
}

std::optional<NodeId> Member::toward_launcher() const {
  if (!state_.root_broadcast.attended) return std::nullopt;
  return state_.parent ? state_.parent->node : launcher_node;
}

// Advances the member's own time. A gap far longer than a tick means that this process did not run
// and could receive nothing, so the gap counts for no timeout.
void Member::advance(Instant now) {
  const Duration gap = now - std::exchange(clock_, now);
  state_.now += std::clamp<Duration>(gap, 0s, 2 * state_.timing.heartbeat);
  if (gap > timeouts::tree_silence_max) state_.woke_at = state_.now;
  // What it knew before the pause is out of date by then.
  const bool is_awake = state_.woke_at && state_.now - *state_.woke_at > 2 * state_.timing.silence;
  if (is_awake && state_.sees_every_rank()) state_.woke_at.reset();
}

// Runs after every event: updates the roles, and sends the messages that cannot wait for a
// heartbeat.
void Member::settle() {
  fence_replaced_agents();
  if (released_) return;
  has_been_in_tree_ |= children_.size() > 0 || (state_.parent && state_.parent->incarnation);
  launcher_.identify_dead();
  if (!state_.parent) root_.update(launcher_.dead());
  children_.broadcast();
  if (state_.parent) beat_if_needed();
  if (std::exchange(state_.rerouted, false)) {
    state_.actions.emplace_back(Rerouted{});
    questions_.repeat(0s);
  }
  questions_.pose_waiting();
  if (state_.is_root()) {
    for (const Answer& answer : root_.take_answers()) handle(state_.self.node, answer);
  }
  wait_notices_.update();
  confirm_retirement();
  release_if_done();
}

void Member::confirm_retirement() {
  if (!retiring_ || !questions_.is_confirmed() || children_.has_dependents() ||
      state_.owes_events())
    return;
  retiring_ = false;
  leave_former_parents();  // the node may lose power before its new parent has replied
  state_.actions.emplace_back(Retired{});
}

void Member::release_if_done() {
  if (!state_.dismissed_at || !(state_.finished || state_.is_launcher())) return;
  if (children_.size() > 0 && state_.now - *state_.dismissed_at < state_.timing.silence) return;
  if (state_.parent) state_.send(state_.parent->node, Goodbye{});
  released_ = true;
  state_.actions.emplace_back(Released{});
}

}  // namespace ferry::protocol::tree
