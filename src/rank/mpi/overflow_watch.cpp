#include "rank/mpi/overflow_watch.h"

#include <algorithm>

#include "base/timeouts/rank.h"

namespace ferry::rank::mpi {
namespace {

// On Lane::pmi, where the store's messages have the tag 0.
constexpr std::uint64_t question_tag = 3;
constexpr std::uint64_t answer_tag = 4;

// The last answer of a rank whose send has failed. It counts in each further round.
constexpr std::uint32_t given_up = UINT32_MAX;

// The further rounds follow the data, and so let a copy end that has met its receive.
std::uint32_t level_max() {
  return Endpoint::instance().size() + 16;
}

void take(const Label& label) {
  Endpoint& endpoint = Endpoint::instance();
  endpoint.receive(Lane::pmi, {label.peer, label.tag}, {}, nullptr);
  for (Completion completion; endpoint.poll(Lane::pmi, {&completion, 1}) == 0;) continue;
}

}  // namespace

void OverflowWatch::restart() {
  due_at_ = never;
  level_ = 0;
  answers_.clear();
  askers_.clear();
}

bool OverflowWatch::is_due(Instant now) {
  due_at_ = std::min(due_at_, now + timeouts::full_send_buffer);
  if (now < due_at_) return false;
  due_at_ = now + timeouts::full_send_buffer / level_max();
  return true;
}

void OverflowWatch::exchange_levels() {
  Endpoint& endpoint = Endpoint::instance();
  while (const auto question = endpoint.peek(Lane::pmi, {.tag = question_tag}, false)) {
    if (!endpoint.try_inject(Lane::pmi, {question->label.peer, answer_tag, level_}, {})) break;
    askers_.insert(question->label.peer);
    take(question->label);
  }
  while (const auto answer = endpoint.peek(Lane::pmi, {.tag = answer_tag}, false)) {
    const Label& label = answer->label;
    const bool is_of_earlier_wait = label.data == given_up && level_ == 0;
    if (!is_of_earlier_wait) answers_[label.peer] = label.data;
    asked_.erase(label.peer);
    take(label);
  }
}

void OverflowWatch::end_round(const std::set<Rank>& receivers) {
  for (const Rank rank : receivers) level_ = std::min(level_, answers_[rank]);
  ++level_;
  std::erase_if(answers_, [](const auto& answer) { return answer.second != given_up; });
}

bool OverflowWatch::waits_for_ever(const std::set<Rank>& receivers) {
  Endpoint& endpoint = Endpoint::instance();
  exchange_levels();
  if (std::ranges::all_of(receivers, [this](Rank rank) { return answers_.contains(rank); }))
    end_round(receivers);
  if (level_ > level_max()) {
    for (const Rank rank : askers_) endpoint.inject(Lane::pmi, {rank, answer_tag, given_up}, {});
    return true;
  }
  for (const Rank rank : receivers) {
    if (answers_.contains(rank) || asked_.contains(rank)) continue;
    if (endpoint.try_inject(Lane::pmi, {rank, question_tag}, {})) asked_.insert(rank);
  }
  return false;
}

}  // namespace ferry::rank::mpi
