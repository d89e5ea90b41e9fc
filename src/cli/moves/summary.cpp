#include "cli/moves/summary.h"

#include <fmt/format.h>
#include <unistd.h>

#include <map>
#include <utility>

#include "base/fd.h"
#include "base/hostlist.h"
#include "base/refusal.h"
#include "cli/command_line.h"

namespace ferry::cli {
using move::Ending;

namespace {

// The ranks of a full node fail together, and hundreds of equal lines would hide the cause.
class FailureLines {
 public:
  void add(const Json& move, const std::string& line) {
    std::vector<Rank>& ranks = ranks_by_cause_[{move.at("from"), move.at("reason")}];
    ranks.push_back(move.at("rank"));
    if (ranks.size() <= equal_lines_max) say("{}", line);
  }

  void name_the_rest() {
    for (const auto& [cause, ranks] : std::exchange(ranks_by_cause_, {})) {
      if (ranks.size() <= equal_lines_max) continue;
      say("the same holds for these ranks of {}: {}", cause.first,
          compress_ranges({ranks.begin() + equal_lines_max, ranks.end()}));
    }
  }

 private:
  static constexpr std::size_t equal_lines_max = 8;

  std::map<std::pair<std::string, std::string>, std::vector<Rank>> ranks_by_cause_;
};

}  // namespace

bool Summary::add(const Contact& contact, NodeId node, const Result<move::Completion>& completion) {
  const std::string& name = contact.nodes.at(node).name;
  const std::string& failure = completion ? completion->failure : completion.error().message;
  if (!failure.empty()) add_failure(fmt::format("{}: {}", name, failure));
  if (!completion && add_if_unanswered(name, completion.error())) {
    failures_.back() += "; it may have got the order, and ranks may have moved: see `ferry status`";
  }
  if (!completion) return false;
  for (const move::Outcome& outcome : completion->outcomes) {
    for (Attempt& earlier : attempts_) {
      earlier.superseded |= earlier.move["rank"] == outcome.rank &&
                            earlier.move["outcome"] == name_of(Ending::refused);
    }
    attempts_.push_back({move_as_json(contact.nodes, outcome)});
  }
  return failure.empty();
}

bool Summary::add_if_unanswered(const std::string& node, const Error& error) {
  if (error.kind == ErrorKind::unanswered) unanswered_.push_back(node);
  return error.kind == ErrorKind::unanswered;
}

void Summary::add_must_stay_on(const std::string& node, std::string_view state,
                               std::string_view reason) {
  must_stay_on_.push_back(node);
  (nodes_stay_on_ ? remarks_ : failures_)
      .push_back(fmt::format("{}, but must stay on: {}", state, reason));
}

void Summary::add_opening(std::string_view node, std::string_view why_closed) {
  add_remark(why_closed.empty() ? fmt::format("{} may take ranks", node)
                                : fmt::format("{} stays drained: {}", node, why_closed));
}

// The exit status describes the nodes, so a failure to write must not change it.
void Summary::show(const std::string& text) const {
  if (!json_) std::ignore = write_all(STDOUT_FILENO, as_bytes(text + "\n"));
}

int Summary::print() const {
  if (json_) std::ignore = write_all(STDOUT_FILENO, as_bytes(to_json()));
  std::map<Rank, const Json*> last_attempts;
  FailureLines lines;
  for (const auto& [move, superseded] : attempts_) {
    last_attempts[move.at("rank")] = &move;
    if (!has_failed(move)) {
      show(describe_move(move));
      if (const std::string warning = move.at("warning"); !warning.empty())
        say("rank {}: {}", move.at("rank").get<Rank>(), warning);
    } else if (!json_ || !failures_.empty()) {
      lines.add(move, describe_move(move));
    }
  }
  lines.name_the_rest();
  for (const auto& [rank, move] : last_attempts) {
    if (has_failed(*move) && !failures_.empty()) lines.add(*move, describe_next_step(*move));
  }
  lines.name_the_rest();
  for (const std::string& remark : remarks_) show(remark);
  for (const std::string& failure : failures_) say("{}", failure);
  return failures_.empty() ? 0 : exit_failure;
}

int Summary::print_failure(const Error& error) {
  add_failure(error.message);
  return print();
}

std::string Summary::to_json() const {
  Json json = {{"ok", failures_.empty()},
               {"seconds", to_seconds(Clock::now() - began_)},
               {"error", fmt::format("{}", fmt::join(failures_, "; "))},
               {"moves", Json::array()},
               {"turned_down", Json::array()},
               {"must_stay_on", must_stay_on_},
               {"unanswered", unanswered_}};
  if (!forecasts_.empty()) json["forecasts"] = forecasts_;
  for (const auto& [move, superseded] : attempts_) {
    json[superseded ? "turned_down" : "moves"].push_back(move);
  }
  return to_line(json);
}

}  // namespace ferry::cli
