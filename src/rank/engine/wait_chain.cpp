#include "rank/engine/wait_chain.h"

#include <algorithm>

#include "base/timeouts/rank.h"

namespace ferry::rank {

// A stamp may change at first, while that rank ends the call that it was in.
void WaitChain::take(const Label& label, Instant now) {
  if (label.tag == question_tag) return (void)askers_.insert(label.peer);
  const auto found = asked_.find(label.peer);
  if (found == asked_.end()) return;
  Asked& asked = found->second;
  asked.owes_answer = false;
  asked.believed_until = label.data != 0 ? now + timeouts::wait_chain_answer : now;
  if (label.data == 0) return;
  asked.has_called_mpi |= asked.stamp != 0 && asked.stamp != label.data &&
                          now > asked.first_at + timeouts::wait_chain_answer;
  asked.stamp = label.data;
}

std::vector<Label> WaitChain::look(Instant now, const Program& program) {
  if (std::exchange(wait_, program.wait) != wait_) asked_.clear();
  std::erase_if(asked_, [&](const auto& each) { return !program.awaited.contains(each.first); });
  const bool asks = now >= next_questions_at_;
  if (asks) next_questions_at_ = now + timeouts::relief_interval;
  std::vector<Label> labels;
  for (const Rank rank : program.awaited) {
    Asked& asked = asked_.try_emplace(rank, now, now + timeouts::wait_chain_answer).first->second;
    if (asks && !std::exchange(asked.owes_answer, true)) labels.push_back({rank, question_tag});
  }
  std::uint32_t stamp = program.absence != 0 ? 2 * program.absence + 1 : 0;
  if (awaits_slow_ranks(now, wait_)) stamp = 2 * wait_;
  for (const Rank asker : askers_) labels.push_back({asker, answer_tag, stamp});
  askers_.clear();
  return labels;
}

bool WaitChain::awaits_slow_ranks(Instant now, std::uint32_t wait) const {
  return wait == wait_ && !asked_.empty() && std::ranges::all_of(asked_, [&](const auto& each) {
           return now < each.second.believed_until && !each.second.has_called_mpi;
         });
}

}  // namespace ferry::rank
