#include "protocol/tree/questions.h"

namespace ferry::protocol::tree {
namespace {

// Questions share their connections with the heartbeats, and every stuck call asks for its rank.
// The limit protects the heartbeats.
constexpr std::size_t open_questions_max = 8;

}  // namespace

std::uint64_t Questions::ask(const Question::Subject& subject) {
  const std::uint64_t id = ++last_id_;
  Asked& asked = asked_[id] = {subject, state_.now};
  if (!std::holds_alternative<Locate>(subject)) pose(id, asked);
  return id;
}

void Questions::withdraw_confirmation() {
  if (const auto id = std::exchange(confirmation_, std::nullopt)) withdraw(*id);
}

void Questions::pose(std::uint64_t id, Asked& asked) {
  asked.last = state_.now;
  asked.posed = true;
  handle(state_.self.node, Question{.id = id, .subject = asked.subject});
}

// A question that has had no answer for a heartbeat may be lost, and does not count against the
// limit.
void Questions::pose_waiting() {
  std::size_t open = 0;
  for (auto& [id, asked] : asked_) {
    if (!asked.posed) pose(id, asked);
    if (state_.now - asked.last < state_.patience.retry_interval() && ++open == open_questions_max)
      return;
  }
}

void Questions::repeat(Duration older_than) {
  for (auto place = asked_.begin(); place != asked_.end();) {
    auto& [id, asked] = *place;
    const bool is_repeated = !std::holds_alternative<Locate>(asked.subject);
    if (is_repeated && state_.now - asked.last >= older_than) pose(id, asked);
    if (is_repeated || state_.now - asked.first < state_.patience.silence()) {
      ++place;
    } else {
      state_.actions.emplace_back(Answered{id, std::nullopt});
      place = asked_.erase(place);
    }
  }
}

void Questions::handle(NodeId from, const Question& question) {
  // A root that retires and its successor are each other's parent until the Redirect arrives.
  const bool goes_round = state_.parent && std::ranges::count(question.route, state_.self.node) > 0;
  if (goes_round || question.route.size() >= route_hops_max) return;
  Question relayed = question;
  if (from != state_.self.node) relayed.route.push_back(from);
  if (state_.parent) return state_.send(state_.parent->node, std::move(relayed));
  if (state_.is_root()) root_.hold(std::move(relayed));
}

void Questions::handle(NodeId, const Answer& answer) {
  if (!answer.route.empty()) {
    Answer relayed = answer;
    relayed.route.pop_back();
    return state_.send(answer.route.back(), std::move(relayed));
  }
  if (asked_.erase(answer.id) == 0 || answer.id == confirmation_) return;
  state_.actions.emplace_back(Answered{answer.id, answer.content});
}

}  // namespace ferry::protocol::tree
