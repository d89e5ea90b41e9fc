#include "rank/engine/wait_chain.h"

#include <utility>

#include "base/timeouts/rank.h"

namespace ferry::rank {

void WaitChain::take(const Label& label) {
  if (label.tag == question_tag) {
    askers_.insert(label.peer);
    has_new_question_ = true;
  } else {
    asked_.erase(label.peer);
    has_new_answer_ = true;
  }
}

bool WaitChain::is_due(Instant now, bool withholds_credit) const {
  if (has_new_question_ || has_new_answer_) return now >= looked_at_ + timeouts::wait_chain_pause;
  return (withholds_credit || !askers_.empty()) && now >= looked_at_ + timeouts::relief_interval;
}

std::vector<Label> WaitChain::look(Instant now, bool withholds_credit,
                                   const std::set<Rank>& awaited) {
  looked_at_ = now;
  has_new_question_ = false;
  is_unexplained_ = awaited.empty() || awaited.contains(any_rank);
  if (has_new_answer_) answer_holds_until_ = now + timeouts::wait_chain_answer_holds;
  std::vector<Label> labels;
  if (std::exchange(has_new_answer_, false) || is_unexplained_) {
    for (const Rank asker : askers_) labels.push_back({asker, answer_tag});
    askers_.clear();
  }
  if (is_unexplained_ || (askers_.empty() && !withholds_credit)) return labels;
  for (const Rank rank : awaited) {
    if (asked_.insert(rank).second) labels.push_back({rank, question_tag});
  }
  return labels;
}

}  // namespace ferry::rank
