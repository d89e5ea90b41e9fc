#include "cli/history/source.h"

#include <set>

#include "base/text.h"
#include "cli/status/inquiry.h"

namespace ferry::cli {
namespace {

Result<History> ask_job(const std::string& job) {
  Contact contact = FERRY_TRY(find_job(job));
  const auto overview = FERRY_TRY(inquire_of_everyone(contact));
  const auto reply = FERRY_TRY(fetch_history(contact, overview));
  History history{.forgotten = reply.forgotten};
  for (const auto& event : reply.events) {
    history.entries.push_back(make_entry(contact.name, contact.nodes, event));
  }
  return history;
}

// A log may repeat events, because each launcher writes all that the job remembers. A launcher that
// was killed may have left half a line.
Result<History> read_log(const std::string& path, const std::string& job) {
  const std::string text = FERRY_TRY(read_file(path));
  History history;
  std::set<std::string> seen;
  for (const std::string_view line : split(text, "\n")) {
    Json entry = Json::parse(line, nullptr, false);
    if (!entry.is_object()) {
      say("skipped a line of {} that is not an event", path);
    } else if (job.empty() || entry.at("job") == job) {
      if (!entry.contains("id") || seen.insert(entry.at("id")).second) {
        history.entries.push_back(std::move(entry));
      }
    }
  }
  return history;
}

}  // namespace

Result<protocol::HistoryReply> fetch_history(const Contact& contact,
                                             const protocol::tree::Overview& overview) {
  const Bytes reply = FERRY_TRY(
      ask_in_touch(contact, overview, net::Topic::history, encode(protocol::HistoryRequest{})));
  return decode<protocol::HistoryReply>(reply);
}

void HistorySource::declare(Syntax& syntax) {
  syntax.job_option(job);
  syntax.option("--event-log", "FILE", log, "Read this event log, and do not ask a running job");
}

Result<int> HistorySource::print(const std::function<std::string(const History&)>& render) const
    try {
  History history = FERRY_TRY(log.empty() ? ask_job(job) : read_log(log, job));
  std::ranges::stable_sort(history.entries, {},
                           [](const Json& entry) { return entry.at("time").get<double>(); });
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(render(history))));
  return 0;
} catch (const std::exception& error) {  // of the JSON library, or of fmt for a time out of range
  return fail("{} is not one of ferry's event logs: {}", log, error.what());
}

}  // namespace ferry::cli
