// ferry trace: the history as a timeline in Chrome's trace format, which Perfetto opens.
//
// A node is a process and a rank a thread. A move is a slice on its source with its phases inside,
// all by the source's clock, and an arrow to its destination.
#include "cli/history/source.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

using Microseconds = std::int64_t;

Microseconds to_microseconds(const Json& seconds) {
  return std::llround(seconds.get<double>() * 1e6);
}

class Timeline {
 public:
  void add_note(const Json& entry) {
    const Track track = track_of(entry.value("node", "launcher"), std::nullopt);
    add("i", entry.at("event"), track, to_microseconds(entry.at("time")),
        {{"s", "p"}, {"args", {{"text", describe_entry(entry)}}}});
  }

  void add_move(const Json& move) {
    const Track source = track_of(move.at("from"), move.at("rank").get<Rank>());
    const Microseconds end = to_microseconds(move.at("time"));
    Microseconds time = end;
    for (const Json& seconds : move.at("phase_seconds")) time -= to_microseconds(seconds);
    const std::string outcome = move.at("outcome");
    add("X", "move, " + outcome, source, time, {{"dur", end - time}, {"args", move}});
    for (const auto& [phase, seconds] : move.at("phase_seconds").items()) {
      const Microseconds length = to_microseconds(seconds);
      if (length > 0) add("X", phase, source, time, {{"dur", length}});
      time += length;
    }
    if (outcome != "committed") return;
    const Track destination = track_of(move.at("to"), move.at("rank").get<Rank>());
    const std::size_t arrow = events_.size();
    add("s", "move", source, end - 1, {{"id", arrow}});
    add("X", "arrived", destination, end, {{"dur", 1}});
    add("f", "move", destination, end, {{"id", arrow}, {"bp", "e"}});
  }

  std::string text() const {
    return to_line({{"displayTimeUnit", "ms"}, {"traceEvents", events_}});
  }

 private:
  struct Track {
    std::size_t process = 0;
    std::size_t thread = 0;
  };

  // Viewers take thread numbers to be unique among all processes.
  Track track_of(const std::string& node, std::optional<Rank> rank) {
    const auto [place, is_new] = tracks_.try_emplace({node, rank});
    Track& track = place->second;
    if (!is_new) return track;
    track.thread = tracks_.size();
    track.process = rank ? track_of(node, std::nullopt).process : track.thread;
    const std::string name = rank ? fmt::format("rank {}", *rank) : node;
    add("M", rank ? "thread_name" : "process_name", track, 0, {{"args", {{"name", name}}}});
    return track;
  }

  void add(const char* kind, const std::string& name, Track track, Microseconds time,
           const Json& rest) {
    events_.push_back({{"ph", kind},
                       {"name", name},
                       {"cat", "ferry"},
                       {"pid", track.process},
                       {"tid", track.thread},
                       {"ts", time}});
    events_.back().update(rest);
  }

  std::map<std::pair<std::string, std::optional<Rank>>, Track> tracks_;
  Json events_ = Json::array();
};

std::string as_trace(const History& history) {
  Timeline timeline;
  for (const Json& entry : history.entries) {
    entry.at("event") == "move" ? timeline.add_move(entry) : timeline.add_note(entry);
  }
  return timeline.text();
}

}  // namespace

Action declare_trace(Syntax& syntax) {
  const auto source = std::make_shared<HistorySource>();
  source->declare(syntax);
  return [source] { return source->print(as_trace); };
}

}  // namespace ferry::cli
