#include "protocol/tree/member.h"

#include <utility>

namespace ferry::protocol::tree {
namespace {

// Free memory never stands still. Passing on every flicker would load the root with every node.
bool differs_much(std::uint64_t bytes, std::uint64_t reported_bytes) {
  const auto [low, high] = std::minmax(bytes, reported_bytes);
  return high - low > high / 8;
}

}  // namespace

Member::Member(const JobSpec& spec, Identity self, Sampler sampler, Instant now)
    : spec_(spec),
      timing_(spec.node_timeout),
      self_(self),
      sampler_(std::move(sampler)),
      random_(self.incarnation ^ (self.node * 0x9e37'79b9'7f4a'7c15)),
      clock_(now),
      last_tick_(now - timing_.heartbeat),
      last_heartbeat_(now_ - timing_.heartbeat),
      last_question_(self.incarnation / 2) {
  if (is_launcher()) facts_.launcher = self.incarnation;
  detach();
  if (self.node != 0 && !is_launcher()) attach((self.node - 1) / fan_out);
}

Instant Member::next_tick() const {
  const bool is_awaited = !held_.empty() || death_suspected_at_;
  const bool is_orphan = !parent_ && now_ - search_.since < timing_.silence;
  return last_tick_ + (is_awaited || is_orphan ? timing_.hurry : timing_.heartbeat);
}

void Member::tick(Instant now) {
  is_behind_ = now - next_tick() > 2 * timing_.hurry;
  last_tick_ = now;
  if (released_) return;
  advance(now);
  if (parent_ && now_ - parent_->heard > timing_.silence) detach();
  drop_silent_children();
  if (now_ - last_heartbeat_ > timing_.heartbeat - timing_.hurry / 2) {
    last_heartbeat_ = now_;
    swept_.clear();
    parent_ ? beat() : sample();
    repeat_questions(timing_.heartbeat);
    table_.prune(now_ - timing_.loss);
    if (is_root()) name_absentees();
  }
  search();
  settle();
}

void Member::receive(NodeId from, const Message& message, Instant now) {
  if (released_ || from == self_.node) return;
  advance(now);
  std::visit([&](const auto& kind) { handle(from, kind); }, message);
  settle();
}

// One broken connection means little. If the next attempt fails too, the node is most likely gone.
void Member::trouble(NodeId node, Instant now) {
  if (released_) return;
  advance(now);
  if (parent() == node) {
    std::exchange(parent_->troubled, true) ? detach() : beat();
    rerouted_ = true;
  }
  if (const auto child = children_.find(node); child != children_.end()) {
    const bool gone = std::exchange(child->second.troubled, true) || node == launcher_node;
    gone ? drop_child(node) : reply(node, child->second);
  }
  settle();
}

void Member::stop_job(const Verdict& verdict, Instant now) {
  advance(now);
  end({.verdict = verdict});
  settle();
}

void Member::report_now(Instant now) {
  advance(now);
  sample();
  news_for_parent_ = true;
  settle();
}

void Member::handed_over(Rank rank, Location to, Instant now) {
  advance(now);
  handovers_[rank] = {to, now_};
}

void Member::record(Duration unix_time, history::Event::Content content) {
  annals_.record({self_.incarnation, 0, self_.node, unix_time, std::move(content)});
}

void Member::finish(Instant now) {
  finished_ = true;
  report_now(now);
}

void Member::retire(Instant now) {
  advance(now);
  retired_ = true;
  retirement_ = Retirement::unconfirmed;
  hand_over_children();
  sample();
  asked_.erase(confirmation_);
  news_for_parent_ = true;
  ask(Confirm{self_, own_.version}, now);
}

void Member::rejoin(Instant now) {
  advance(now);
  retired_ = false;
  retirement_ = Retirement::none;
  asked_.erase(confirmation_);
  if (!parent_ || !accepts_path({bulletin_.path.begin(), bulletin_.path.end() - 1})) detach();
  report_now(now);
}

void Member::learn_signals(const SignalLog& log, Instant now) {
  advance(now);
  merge(log);
  settle();
}

void Member::signal(int number, Instant now) {
  advance(now);
  if (unsent_signals_.size() < SignalLog::kept_max) unsent_signals_.push_back(number);
  settle();
}

void Member::agent_died(NodeId node, Instant now) {
  advance(now);
  if (std::ranges::count(dead_, node, &Identity::node) == 0) dead_.push_back({node, 0});
  if (parent() == node) detach();
  news_for_parent_ = true;
  settle();
}

std::optional<NodeId> Member::toward_launcher() const {
  if (!bulletin_.attended) return std::nullopt;
  return parent_ ? parent_->node : launcher_node;
}

std::optional<NodeId> Member::parent() const {
  return parent_ ? std::optional(parent_->node) : std::nullopt;
}

// A gap far longer than a tick means that this process did not run, and so could hear nobody.
void Member::advance(Instant now) {
  now_ += std::clamp<Duration>(now - std::exchange(clock_, now), 0s, 2 * timing_.heartbeat);
}

// Ends every event: draws the conclusions, and tells whoever must hear of them at once.
void Member::settle() {
  if (released_) return;
  for (auto& [node, incarnation] : dead_) {
    const Table::Row* row = incarnation == 0 ? table_.latest_life(node) : nullptr;
    if (row != nullptr) incarnation = row->record.report.incarnation;
  }
  if (!parent_) preside();
  tell_children();
  if (parent_) beat_if_needed();
  if (std::exchange(rerouted_, false)) {
    actions_.emplace_back(Rerouted{});
    repeat_questions(0s);
  }
  pose_waiting_questions();
  if (is_root()) answer_held_questions();
  confirm_retirement();
  release_if_done();
}

bool Member::is_sound(const Changes& changes) const {
  return std::ranges::all_of(changes.records, [this](const Record& record) {
    return record.report.node < spec_.node_count();
  });
}

void Member::sample() {
  if (is_launcher()) return;
  Record record = sampler_();
  record.report.node = self_.node;
  record.report.incarnation = self_.incarnation;
  if (retired_) record.report.cordon = Cordon::drained;
  std::erase_if(handovers_, [this](const auto& entry) {
    return now_ - entry.second.second > timing_.patience;
  });
  for (const auto& [rank, where_and_when] : handovers_) {
    record.handovers.push_back({rank, where_and_when.first});
  }
  record.finished = finished_;
  record.in_touch = true;
  record.version = own_.version;
  const auto free_bytes =
      std::exchange(record.report.free_memory_bytes, own_.report.free_memory_bytes);
  if (record == own_ && !differs_much(free_bytes, own_.report.free_memory_bytes)) return;

  record.report.free_memory_bytes = free_bytes;
  ++record.version;
  own_ = std::move(record);
  table_.take(self_.node, {.records = {own_}}, now_);
}

void Member::merge(const Facts& facts) {
  merge(facts.signals);
  facts_.launched |= facts.launched;
  if (facts.launcher > facts_.launcher) {
    facts_.launcher = facts.launcher;
    rerouted_ = news_for_children_ = true;
  }
  if (!facts.ending || !facts.ending->binding) return;
  end(*facts.ending);
  facts_.ending->told_launcher |= facts.ending->told_launcher;
}

void Member::merge(const SignalLog& log) {
  if (log.count <= facts_.signals.count) return;
  for (const int number : log.since(facts_.signals.count)) actions_.emplace_back(Signalled{number});
  facts_.signals = log;
  news_for_children_ = true;
}

void Member::merge(const history::Gossip& gossip, history::Acquaintance& neighbour) {
  for (history::Event& event : annals_.hear(gossip, neighbour)) {
    if (is_launcher()) actions_.emplace_back(Learned{std::move(event)});
  }
}

void Member::end(const Ending& ending) {
  if (facts_.ending) return;
  facts_.ending = ending;
  ended_at_ = now_;
  news_for_parent_ = news_for_children_ = true;
  actions_.emplace_back(Ended{ending.verdict});
}

void Member::adopt(Bulletin bulletin) {
  bulletin.dismissed |= bulletin_.dismissed;
  rerouted_ |= bulletin.path != bulletin_.path || bulletin.attended != bulletin_.attended;
  news_for_children_ |= bulletin.roll_call != bulletin_.roll_call;
  if (bulletin_.attended && !bulletin.attended) launcher_lost_at_ = now_;
  if (!bulletin_.attended && bulletin.attended) launcher_came_at_ = now_;
  if (bulletin.dismissed && !dismissed_at_) {
    dismissed_at_ = now_;
    news_for_children_ = true;
    actions_.emplace_back(Dismissed{});
  }
  bulletin_ = std::move(bulletin);
}

void Member::release_if_done() {
  if (!dismissed_at_ || !(finished_ || is_launcher())) return;
  if (!children_.empty() && now_ - *dismissed_at_ < timing_.silence) return;
  if (parent_) send(parent_->node, Goodbye{});
  released_ = true;
  actions_.emplace_back(Released{});
}

}  // namespace ferry::protocol::tree
