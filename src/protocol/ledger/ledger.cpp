#include "protocol/ledger/ledger.h"

namespace ferry::protocol::ledger {

Ledger::Subject Ledger::subject_of(const Entry& entry) {
  const auto* hold = std::get_if<Hold>(&entry);
  return {entry.index(), node_of(entry), hold != nullptr ? hold->party.holder : Holder()};
}

bool Ledger::is_held(NodeId node, Holder holder) const {
  const Hold found = hold(node, holder);
  return found.is_held && found.machine >= machine_of(node);
}

bool Ledger::has_rolled(NodeId node, RollId roll) const {
  const RollStep step = roll_step(node);
  return step.phase == RollStep::Phase::returned && step.roll == roll &&
         step.machine >= machine_of(node);
}

Entries Ledger::entries_about(NodeId node) const {
  Entries found{roll_step(node)};
  for (const Holder holder : all_holders) found.emplace_back(hold(node, holder));
  return found;
}

bool Ledger::merge(const Entry& entry) {
  const auto [place, is_first] = rows_.try_emplace(subject_of(entry));
  Row& row = place->second;
  const auto is_later = [&]<class Kind>(const Kind& heard) {
    return heard.supersedes(std::get<Kind>(row.entry));
  };
  if (!is_first && !std::visit(is_later, entry)) return false;
  row = {entry, ++position_.sequence};
  return true;
}

void Ledger::merge(const Entries& entries) {
  for (const Entry& entry : entries) merge(entry);
}

News Ledger::tell(const Neighbour& neighbour) const {
  return {position_, neighbour.received, entries(neighbour.acknowledged)};
}

// News that was meant for an earlier agent of this node lacks the entries which that agent had.
void Ledger::note_positions(const News& news, Neighbour& neighbour) const {
  const bool is_for_this = news.receiver.member == position_.member;
  const bool is_whole = is_for_this || news.receiver.member == 0;
  neighbour = {{news.sender.member, is_whole ? news.sender.sequence : 0},
               is_for_this ? std::min(news.receiver.sequence, position_.sequence) : 0};
}

Entries Ledger::entries(std::uint64_t after) const {
  Entries changed;
  if (after >= position_.sequence) return changed;
  for (const auto& [subject, row] : rows_) {
    if (row.stamp > after) changed.push_back(row.entry);
  }
  return changed;
}

}  // namespace ferry::protocol::ledger
