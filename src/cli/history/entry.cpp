#include "cli/history/entry.h"

#include <fmt/core.h>

#include <map>

#include "cli/units.h"

namespace ferry::cli {
namespace {

namespace move = protocol::move;
using protocol::history::Note;

constexpr const char* exited_rank_advice = "nothing is left to move";

// The machine that had the node's place at that time.
std::string node_name(NodeSpecs nodes, NodeId node, Duration unix_time) {
  if (node >= nodes.size()) return "unknown";
  for (const auto& [name, until] : nodes[node].former) {
    if (unix_time < until) return name;
  }
  return nodes[node].name;
}

// This needs no clock, and so is right for a new machine's first event too.
std::string name_of_origin(NodeSpecs nodes, const protocol::history::Event& event) {
  const Generation generation = generation_of(event.origin);
  const bool is_replaced = event.node < nodes.size() && generation < nodes[event.node].generation();
  return is_replaced ? nodes[event.node].former[generation].name
                     : node_name(nodes, event.node, Duration::max());
}

std::string text_of(const Json& json, const char* key) {
  return json.at(key).get<std::string>();
}

Json phase_times(const move::Outcome& outcome) {
  Json times;
  for (std::size_t phase = 0; phase < protocol::move_phase_names.size(); ++phase) {
    times[std::string(protocol::move_phase_names[phase])] = to_seconds(outcome.phase_times[phase]);
  }
  return times;
}

std::string advise(const move::Outcome& outcome, const std::string& destination) {
  if (outcome.reason.empty()) return "";
  if (outcome.ending == move::Ending::committed) return "see `ferry status`";
  switch (outcome.retry_policy) {
    using enum move::RetryPolicy;
    case none:
      return "remove that cause, and give the order again";
    case rank_exited:
      return exited_rank_advice;
    case undrain:
      return fmt::format("try another node, or run `ferry undrain {}`", destination);
    case free_slot:
    case make_room:
      return fmt::format("try another node, or make room on {}", destination);
    case mend_at_source:
      return "remove that cause at the source, and give the order again";
    case try_later:
    case wait_for_turn:
      return "try again when that has passed";
    case wait:
      return "if that ends by itself, give a --timeout that allows for it";
    case remove_obstacle:
      return "it cannot move while that is so";
    case with_others:
      return "it moves when the others can";
    case look_again:
    case try_elsewhere:
      break;
  }
  return fmt::format("try another node, or run `ferry check` on {}", destination);
}

// {0} is the node, and {1} the text.
const std::map<std::string, std::string_view> wordings = {
    {"draining", "{0} is being drained ({1})"},
    {"drained", "{0} is drained, and may lose power"},
    {"drain_failed", "the drain of {0} failed: {1}"},
    {"reopened", "{0} may take ranks again ({1})"},
    {"suspected", "{0} holds the job back: {1}"},
    {"cleared", "{0} no longer holds the job back"},
    {"stayed", "{0} is not drained: {1}"},
    {"cut", "{0} cannot connect to {1}"},
    {"mended", "{0} is connected to {1} again"},
    {"stalled", "{0} can connect to {1}"},
    {"unmovable", "{0} could not be drained now: {1}"},
    {"rejoined", "{0} has rejoined the job as a spare"},
    {"fallback", "{0} falls back from RDMA to TCP: {1}"},
    {"long_drain", "a drain of {0} would outlast its notice: {1}"},
    {"local_files", "a drain of {0} would carry {1}"},
    {"replaced", "{1}"},
    {"parted", "{1}"},
    {"late", "the drain of {0} will miss its deadline: {1}"},
    {"flooded", "{0} has no memory left for unreceived messages: {1}"},
    {"outdated", "{1}"},
    {"attached", "a launcher began to follow the job"},
    {"ended", "the job ended with {1}"},
};

}  // namespace

Json make_entry(std::string_view job, Duration unix_time, std::string_view event) {
  return {{"time", to_seconds(unix_time)}, {"job", job}, {"event", event}};
}

Json make_entry(std::string_view job, NodeSpecs nodes, const protocol::history::Event& event) {
  const auto* note = std::get_if<Note>(&event.content);
  Json entry = make_entry(job, event.unix_time, note != nullptr ? name_of(note->kind) : "move");
  entry["id"] = fmt::format("{:016x}-{}", event.origin, event.serial);
  entry["node"] = name_of_origin(nodes, event);
  entry.update(note != nullptr
                   ? Json{{"text", note->text}}
                   : move_as_json(nodes, std::get<move::Outcome>(event.content), event.unix_time));
  return entry;
}

Json move_as_json(NodeSpecs nodes, const move::Outcome& outcome, Duration unix_time) {
  const std::string from = node_name(nodes, outcome.source, unix_time);
  const std::string to =
      outcome.destination == outcome.source ? "" : node_name(nodes, outcome.destination, unix_time);
  return {{"rank", outcome.rank},
          {"from", from},
          {"to", to},
          {"epoch", outcome.epoch},
          {"outcome", name_of(outcome.ending)},
          {"reason", outcome.reason},
          {"warning", outcome.warning},
          {"freeze_seconds", to_seconds(outcome.frozen)},
          {"bytes", outcome.bytes},
          {"channels", outcome.channels},
          {"control_messages", outcome.control_messages},
          {"method", name_of(outcome.method)},
          {"dirty_tracking", outcome.dirty_tracking},
          {"predicted_bytes", outcome.predicted_bytes},
          {"twin_failure", outcome.twin_failure},
          {"phase", name_of(outcome.last_phase)},
          {"phase_seconds", phase_times(outcome)},
          {"cause", outcome.cause},
          {"runs_on", outcome.ending == move::Ending::committed ? to : from},
          {"advice", advise(outcome, to)}};
}

bool has_failed(const Json& move) {
  return !text_of(move, "reason").empty();
}

std::string describe_entry(const Json& entry) {
  std::string event = text_of(entry, "event");
  if (event == "move") return describe_move(entry);
  if (!wordings.contains(event)) return event;
  if (event == "drained" && !entry.value("text", "").empty()) {
    return fmt::format("{} is drained, but must stay on: {}", entry.value("node", ""),
                       entry.value("text", ""));
  }
  return fmt::format(fmt::runtime(wordings.at(event)), entry.value("node", ""),
                     entry.value("text", ""));
}

std::string describe_move(const Json& move) {
  const Rank rank = move.at("rank");
  const std::string to = text_of(move, "to");
  const std::string way =
      fmt::format("from {}{}{}", text_of(move, "from"), to.empty() ? "" : " to ", to);
  if (move.at("outcome") == "planned") return fmt::format("rank {} would move {}", rank, way);
  if (!has_failed(move)) {
    return fmt::format("rank {} moved {}: {}, frozen for {:.3f} s", rank, way,
                       format_bytes(move.at("bytes")), move.at("freeze_seconds").get<double>());
  }
  return fmt::format("the move of rank {} {} was {} in its {} phase: {}", rank, way,
                     text_of(move, "outcome"), text_of(move, "phase"), text_of(move, "reason"));
}

std::string describe_next_step(const Json& failed_move) {
  const std::string advice = text_of(failed_move, "advice");
  std::string_view state = advice == exited_rank_advice ? "has exited on" : "stays on";
  if (failed_move.at("outcome") == "committed") state = "now belongs to";
  return fmt::format("rank {} {} {}; {}", failed_move.at("rank").get<Rank>(), state,
                     text_of(failed_move, "runs_on"), advice);
}

}  // namespace ferry::cli
