#include "cli/moves/summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/command_line.h"
#include "cli/moves/units.h"

namespace ferry::cli {
namespace {

using Json = nlohmann::ordered_json;
using move::Ending;

Json phase_times(const move::Outcome& outcome) {
  Json times;
  for (std::size_t phase = 0; phase < protocol::move_phase_names.size(); ++phase) {
    times[std::string(protocol::move_phase_names[phase])] = to_seconds(outcome.phase_times[phase]);
  }
  return times;
}

}  // namespace

bool Summary::add(const Contact& contact, NodeId node, const Result<move::Completion>& completion) {
  const std::string& name = contact.nodes.at(node).name;
  const std::string& failure = completion ? completion->failure : completion.error().message;
  if (!failure.empty()) add_failure(fmt::format("{}: {}", name, failure));
  if (!completion) return false;
  for (const move::Outcome& outcome : completion->outcomes) {
    for (Attempt& earlier : attempts_) {
      earlier.superseded |=
          earlier.outcome.rank == outcome.rank && earlier.outcome.ending == Ending::refused;
    }
    const bool placed = outcome.destination != node;
    attempts_.push_back({outcome, name, placed ? contact.nodes.at(outcome.destination).name : ""});
  }
  return failure.empty();
}

int Summary::print() const {
  if (json_) fmt::print("{}\n", to_json());
  for (const Attempt& attempt : attempts_) {
    if (!attempt.outcome.reason.empty()) {
      if (!json_ || !failures_.empty()) say("{}", describe(attempt));
    } else if (!json_) {
      fmt::print("{}\n", describe(attempt));
    }
  }
  if (!json_) {
    for (const std::string& remark : remarks_) fmt::print("{}\n", remark);
  }
  std::fflush(stdout);
  for (const std::string& failure : failures_) say("{}", failure);
  return failures_.empty() ? 0 : exit_failure;
}

int Summary::print_failure(const Error& error) {
  add_failure(error.message);
  return print();
}

std::string Summary::describe(const Attempt& attempt) {
  const move::Outcome& outcome = attempt.outcome;
  const std::string way =
      fmt::format("from {}{}{}", attempt.from, attempt.to.empty() ? "" : " to ", attempt.to);
  if (outcome.ending == Ending::planned) {
    return fmt::format("rank {} would move {}", outcome.rank, way);
  }
  if (outcome.arrived()) {
    return fmt::format("rank {} moved {}: {}, frozen for {:.3f} s", outcome.rank, way,
                       format_bytes(outcome.bytes), to_seconds(outcome.frozen));
  }
  return fmt::format("the move of rank {} {} was {} in its {} phase: {}", outcome.rank, way,
                     name_of(outcome.ending), name_of(outcome.last_phase), outcome.reason);
}

std::string Summary::to_json() const {
  Json json = {{"ok", failures_.empty()},
               {"seconds", to_seconds(Clock::now() - began_)},
               {"error", fmt::format("{}", fmt::join(failures_, "; "))},
               {"moves", Json::array()},
               {"turned_down", Json::array()}};
  for (const auto& [outcome, from, to, superseded] : attempts_) {
    json[superseded ? "turned_down" : "moves"].push_back(
        {{"rank", outcome.rank},
         {"from", from},
         {"to", to},
         {"epoch", outcome.epoch},
         {"outcome", name_of(outcome.ending)},
         {"reason", outcome.reason},
         {"freeze_seconds", to_seconds(outcome.frozen)},
         {"bytes", outcome.bytes},
         {"channels", outcome.channels},
         {"control_messages", outcome.control_messages},
         {"phase", name_of(outcome.last_phase)},
         {"phase_seconds", phase_times(outcome)},
         {"cause", outcome.cause}});
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace ferry::cli
