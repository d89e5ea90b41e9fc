// Questions to the root. They travel along the tree, so that the root has no more connections than
// any other node.
#include "base/overloaded.h"
#include "protocol/tree/member.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t held_questions_max = 4096;

// Questions share their way with the heartbeats, and every call that is stuck asks for its rank.
constexpr std::size_t open_questions_max = 8;

}  // namespace

std::uint64_t Member::ask(const Question::Subject& subject, Instant now) {
  advance(now);
  const std::uint64_t id = ++last_question_;
  Asked& asked = asked_[id] = {subject, now_};
  if (!std::holds_alternative<Locate>(subject)) pose(id, asked);
  if (std::holds_alternative<Confirm>(subject)) confirmation_ = id;
  settle();
  return id;
}

void Member::pose(std::uint64_t id, Asked& asked) {
  asked.last = now_;
  asked.posed = true;
  handle(self_.node, Question{.id = id, .subject = asked.subject});
}

// One that has gone unanswered for a heartbeat may be lost, and takes no place.
void Member::pose_waiting_questions() {
  std::size_t open = 0;
  for (auto& [id, asked] : asked_) {
    if (!asked.posed) pose(id, asked);
    if (now_ - asked.last < timing_.heartbeat && ++open == open_questions_max) return;
  }
}

void Member::repeat_questions(Duration older_than) {
  for (auto place = asked_.begin(); place != asked_.end();) {
    auto& [id, asked] = *place;
    const bool is_repeated = !std::holds_alternative<Locate>(asked.subject);
    if (is_repeated && now_ - asked.last >= older_than) pose(id, asked);
    if (is_repeated || now_ - asked.first < timing_.silence) {
      ++place;
    } else {
      actions_.emplace_back(Answered{id, std::nullopt});
      place = asked_.erase(place);
    }
  }
}

void Member::handle(NodeId from, const Question& question) {
  // A root that retires and its successor are each other's parent until the Redirect arrives.
  const bool goes_round = parent_ && std::ranges::count(question.route, self_.node) > 0;
  if (goes_round || question.route.size() >= route_hops_max) return;
  Question relayed = question;
  if (from != self_.node) relayed.route.push_back(from);
  if (parent_) return send(parent_->node, std::move(relayed));
  if (!is_root() || held_.size() >= held_questions_max) return;

  const auto* survey = std::get_if<Survey>(&question.subject);
  if (survey != nullptr && survey->with_roll_call) call_roll();
  held_.push_back({std::move(relayed), now_});
}

void Member::handle(NodeId, const Answer& answer) {
  if (!answer.route.empty()) {
    Answer relayed = answer;
    relayed.route.pop_back();
    return send(answer.route.back(), std::move(relayed));
  }
  if (asked_.erase(answer.id) == 0) return;
  if (answer.id == confirmation_) {
    retirement_ = Retirement::confirmed;
  } else {
    actions_.emplace_back(Answered{answer.id, answer.content});
  }
}

void Member::answer_held_questions() {
  std::erase_if(held_, [this](const Held& held) {
    const auto content = try_to_answer(held);
    if (content) handle(self_.node, Answer{held.question.route, held.question.id, *content});
    return content || now_ - held.since >= timing_.answer;
  });
}

// An answer is held back for a moment while the table is known to be in flux.
std::optional<Answer::Content> Member::try_to_answer(const Held& held) const {
  using Content = std::optional<Answer::Content>;
  const Ledger& ledger = judge_->ledger();
  const auto survey = [&](const Survey& asked) -> Content {
    const bool is_calm = ledger.complete() && !judge_->expects_anyone() &&
                         (!asked.with_roll_call || roll_call_answered());
    if (!is_calm && now_ - held.since < timing_.answer) return std::nullopt;
    return overview(ledger);
  };
  const auto locate = [&](const Locate& asked) -> Content {
    if (asked.rank >= spec_.rank_count() || !ledger.entries()[asked.rank].host) return std::nullopt;
    RankView view = ledger.entries()[asked.rank].view;
    view.amid_moves = ledger.has_moves();
    return view;
  };
  const auto confirm = [&](const Confirm& asked) -> Content {
    const Table::Row* row = table_.find(asked.reporter);
    if (row == nullptr || row->record.version < asked.version) return std::nullopt;
    return Confirmed{};
  };
  return std::visit(Overloaded{survey, locate, confirm}, held.question.subject);
}

Overview Member::guess_overview() const {
  Ledger ledger(spec_, now_, true);
  ledger.update(table_, now_);
  return overview(ledger);
}

Overview Member::overview(const Ledger& ledger) const {
  Overview overview = ledger.overview(table_);
  overview.facts = facts_;
  overview.root = root();
  overview.attended = bulletin_.attended;
  return overview;
}

void Member::confirm_retirement() {
  if (retirement_ != Retirement::confirmed || !children_.empty() || owes_events()) return;
  retirement_ = Retirement::none;
  actions_.emplace_back(Retired{});
}

}  // namespace ferry::protocol::tree
