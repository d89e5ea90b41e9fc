#include "protocol/fence/polls.h"

#include "base/timeouts/moves.h"

namespace ferry::protocol::fence {

NodeList node_list_of(std::span<const NodeView> nodes) {
  NodeList node_list;
  std::set<NodeId> destinations;
  for (const auto& [report, in_touch] : nodes) {
    for (const RankReport& rank : report.ranks) {
      if (rank.exited) node_list.exited.push_back(rank.rank);
    }
    const bool has_ranks = std::ranges::count(report.ranks, false, &RankReport::exited) > 0;
    if (has_ranks) node_list.hosts.push_back(report.node);
    for (const MoveReport& move : report.moves) destinations.insert(move.destination);
  }
  node_list.destinations.assign(destinations.begin(), destinations.end());
  return node_list;
}

void Polls::Poll::account_for(Rank rank) {
  if (!is_missing(rank)) return;
  missing[rank] = false;
  --missing_count;
  in_lock_call.erase(rank);
}

void Polls::start(Question question, const NodeList& node_list, Instant now) {
  const PollId id = question.fence.id;
  Poll& poll = polls_[id] = {std::move(question), now, std::vector(rank_count_, true), rank_count_};
  for (const Rank rank : node_list.exited) poll.account_for(rank);
  const std::vector<Holder>& holders = poll.question.fence.holders;
  if (holders.size() == 1) poll.account_for(holders.front().rank);
  poll.destinations = {node_list.destinations.begin(), node_list.destinations.end()};
  poll.retry.start(now);
  complete_if_all_answered(poll);
  if (!poll.is_asking()) return;
  for (const NodeId node : node_list.hosts) ask(poll, node);
}

std::uint32_t Polls::end(PollId id) {
  auto ended = polls_.extract(id);
  if (!ended) return 0;
  Poll& poll = ended.mapped();
  const auto has_locks = [](const Holder& holder) { return !holder.inodes.empty(); };
  if (std::ranges::none_of(poll.question.fence.holders, has_locks)) return poll.messages;
  poll.keepers.merge(poll.unfinished);
  for (const NodeId node : poll.keepers) actions_.emplace_back(Send{node, Lift{id}});
  return poll.messages + poll.keepers.size();
}

void Polls::receive(NodeId from, const Answer& answer) {
  const auto found = polls_.find(answer.id);
  if (found == polls_.end()) return;
  Poll& poll = found->second;
  ++poll.messages;
  if (answer.in_lock_call.empty()) poll.unfinished.erase(from);
  if (!answer.fenced.empty()) poll.keepers.insert(from);
  if (!poll.is_asking()) return;
  for (const auto& [path, rank] : answer.written) poll.writers[path][rank] = from;
  for (const auto& [rank, holder] : answer.in_lock_call) {
    if (poll.is_missing(rank)) poll.in_lock_call[rank] = holder;
  }
  for (const Rank rank : answer.fenced) poll.account_for(rank);
  complete_if_all_answered(poll);
}

// A restarted agent does not know how the moves of its earlier incarnation ended, so it does not
// answer for their fences.
void Polls::receive(NodeId from, const IsLifted& query) {
  if (const auto found = polls_.find(query.id); found != polls_.end()) {
    ++found->second.messages;
    found->second.keepers.insert(from);  // a fenced rank may have moved there
  } else if (query.id.incarnation == self_) {
    actions_.emplace_back(Send{from, Lift{query.id}});
  }
}

void Polls::tick(Instant now) {
  for (auto& [id, poll] : polls_) {
    if (poll.retry.fires(now)) ask_again_or_fail(poll, now);
  }
}

Instant Polls::deadline() const {
  Instant first = never;
  for (const auto& [id, poll] : polls_) first = std::min(first, poll.retry.due());
  return first;
}

void Polls::ask(Poll& poll, NodeId node) {
  ++poll.messages;
  poll.unfinished.insert(node);
  actions_.emplace_back(Send{node, poll.question});
}

void Polls::ask_again_or_fail(Poll& poll, Instant now) {
  if (!poll.in_lock_call.empty() && now - poll.began >= timeouts::fence_lock_call)
    return fail(poll, poll.in_lock_call.begin()->first, poll.in_lock_call.begin()->second);
  if (now - poll.began >= timeouts::fence_silence)
    return fail(poll, std::ranges::find(poll.missing, true) - poll.missing.begin(), {});
  for (NodeId node = 0; node < node_count_; ++node) {
    const bool likely = poll.unfinished.contains(node) || poll.destinations.contains(node);
    if (likely || now - poll.began >= timeouts::fence_ask_all) ask(poll, node);
  }
}

void Polls::complete_if_all_answered(Poll& poll) {
  if (poll.missing_count > 0) return;
  poll.retry.stop();
  actions_.emplace_back(Complete{poll.question.fence.id, std::move(poll.writers)});
}

void Polls::fail(Poll& poll, Rank rank, std::optional<Rank> waits_for) {
  poll.retry.stop();
  actions_.emplace_back(Failed{poll.question.fence.id, rank, waits_for});
}

}  // namespace ferry::protocol::fence
