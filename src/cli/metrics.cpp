// ferry metrics: the job in Prometheus's text format. No series is for one rank, node or move, so
// their number does not grow with the job.
#include "cli/history/source.h"
#include "cli/status/inquiry.h"
#include "cli/status/status_format.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

namespace history = protocol::history;

class Page {
 public:
  // Prometheus keeps the label "job" for itself.
  explicit Page(std::string_view job) : job_label_(label("ferry_job", job)) {}

  static std::string label(std::string_view name, std::string_view value) {
    std::string text = fmt::format("{}=\"", name);
    for (const char letter : value) {
      if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
      text += letter == '\n' ? 'n' : letter;
    }
    return text + '"';
  }

  void begin(std::string_view name, std::string_view type, std::string_view help) {
    name_ = name;
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  }

  void add(auto value, std::string_view label = "", std::string_view suffix = "") {
    text_ += fmt::format("{}{}{{{}{}{}}} {}\n", name_, suffix, job_label_, label.empty() ? "" : ",",
                         label, value);
  }

  const std::string& text() const { return text_; }

 private:
  std::string job_label_;
  std::string name_;
  std::string text_;
};

void add_states(Page& page, const Json& list, std::initializer_list<const char*> states) {
  for (const char* state : states) {
    const auto is_so = [&](const Json& item) { return item.at("state") == state; };
    page.add(std::count_if(list.begin(), list.end(), is_so), Page::label("state", state));
  }
}

void add_status(Page& page, const Json& status) {
  page.begin("ferry_build_info", "gauge", "The version of ferry.");
  page.add(1, Page::label("version", FERRY_VERSION));
  page.begin("ferry_nodes", "gauge", "The job's nodes.");
  add_states(page, status.at("nodes"),
             {"starting", "active", "spare", "draining", "drained", "lost"});
  page.begin("ferry_ranks", "gauge", "The job's ranks.");
  add_states(page, status.at("ranks"), {"starting", "running", "exited", "lost"});
  page.begin("ferry_suspect_nodes", "gauge", "Nodes that seem to hold the job back.");
  page.add(status.at("suspects").size());
}

void add_drains(Page& page, const Json& drains) {
  const auto sum = [&](const char* field) {
    std::uint64_t total = 0;
    for (const Json& drain : drains) total += drain.at(field).get<std::uint64_t>();
    return total;
  };
  page.begin("ferry_drain_sent_bytes", "gauge", "What the moves under way have sent.");
  page.add(sum("sent_bytes"));
  page.begin("ferry_drain_expected_bytes", "gauge", "What they are to send in all.");
  page.add(sum("total_bytes"));
  page.begin("ferry_drain_bytes_per_second", "gauge", "How fast they send.");
  page.add(sum("bytes_per_second"));
  double longest = 0;
  for (const Json& drain : drains) {
    if (drain.at("seconds_left").is_number())
      longest = std::max<double>(longest, drain.at("seconds_left"));
  }
  page.begin("ferry_drain_remaining_seconds", "gauge", "The time that the slowest of them needs.");
  page.add(longest);
}

void add_counters(Page& page, const history::Totals& totals) {
  page.begin("ferry_moves_total", "counter", "Attempts to move a rank.");
  for (std::size_t ending = 0; ending < totals.moves.size(); ++ending) {
    page.add(totals.moves[ending],
             Page::label("outcome", name_of(static_cast<protocol::move::Ending>(ending))));
  }
  page.begin("ferry_node_events_total", "counter", "Drains, suspicions and the like.");
  for (std::size_t kind = 0; kind < totals.notes.size(); ++kind) {
    page.add(totals.notes[kind],
             Page::label("event", name_of(static_cast<history::Note::Kind>(kind))));
  }
  page.begin("ferry_move_bytes_total", "counter", "State that was sent, in vain or not.");
  page.add(totals.bytes);
  page.begin("ferry_move_phase_seconds_total", "counter", "Time that moves spent in each phase.");
  for (std::size_t phase = 0; phase < totals.phase_times.size(); ++phase) {
    page.add(to_seconds(totals.phase_times[phase]),
             Page::label("phase", protocol::move_phase_names[phase]));
  }
}

void add_freezes(Page& page, const history::Totals& totals) {
  page.begin("ferry_move_freeze_seconds", "histogram", "How long a move held its rank up.");
  for (std::size_t bound = 0; bound < history::freeze_bounds.size(); ++bound) {
    const std::string seconds = fmt::format("{}", to_seconds(history::freeze_bounds[bound]));
    page.add(totals.freezes_within[bound], Page::label("le", seconds), "_bucket");
  }
  page.add(totals.freezes, Page::label("le", "+Inf"), "_bucket");
  page.add(to_seconds(totals.frozen), "", "_sum");
  page.add(totals.freezes, "", "_count");
}

Result<int> print_metrics(const std::string& job) {
  Contact contact = FERRY_TRY(find_job(job));
  const auto overview = FERRY_TRY(inquire_and_update(contact));
  const history::Totals totals = FERRY_TRY(fetch_history(contact, overview)).totals;
  Page page(contact.name);
  const Json status = Json::parse(status_json(contact, overview));
  add_status(page, status);
  add_drains(page, status.at("drains"));
  add_counters(page, totals);
  add_freezes(page, totals);
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(page.text())));
  return 0;
}

}  // namespace

Action declare_metrics(Syntax& syntax) {
  const auto job = std::make_shared<std::string>();
  syntax.job_option(*job);
  return [job] { return print_metrics(*job); };
}

}  // namespace ferry::cli
