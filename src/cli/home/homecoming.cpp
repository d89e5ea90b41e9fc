#include "cli/home/homecoming.h"

#include "base/log.h"
#include "base/timeouts/home.h"

namespace ferry::cli {

using namespace protocol::home;
using agent::home::directories_of;

Homecoming::Homecoming(net::Loop& loop, const protocol::JobSpec& spec,
                       const net::Credentials& credentials, const Console& console,
                       bool has_predecessor)
    : loop_(loop),
      spec_(spec),
      credentials_(credentials),
      console_(console),
      has_predecessor_(has_predecessor),
      record_(loop, spec, launcher_node),
      record_timer_(loop) {
  record_timer_.every(timeouts::home_record_interval, [this] {
    record_.note_nodes(spec_.nodes);
    record_.note_holders(console_.holders_of_files(), directories_of(spec_));
  });
}

// A node that Slurm has taken out of the allocation is beyond the reach of the job's script too.
CallSetting Homecoming::setting() const {
  CallSetting setting{spec_, credentials_};
  setting.directories = directories_of(spec_);
  setting.gone = nodes_outside_allocation(spec_);
  return setting;
}

int Homecoming::finish(int job_status) {
  record_timer_.cancel();
  const std::vector<NodeId> holders = console_.holders_of_files();
  record_.note_nodes(spec_.nodes);
  record_.note_holders(holders, directories_of(spec_));
  const Verdict verdict = holders.empty() ? Verdict() : gather(holders);
  for (const std::string& line : verdict.lines) say("{}", line);
  if (verdict.is_complete && (has_predecessor_ || record_.has_written())) close_records(verdict);
  return exit_status_after(verdict, job_status);
}

Verdict Homecoming::gather(const std::vector<NodeId>& holders) {
  std::optional<Gathering::Reports> reports;
  const Gathering gathering(loop_, setting(), spec_.id, holders, [&](Gathering::Reports all) {
    reports = std::move(all);
    loop_.stop();
  });
  while (!reports && !is_interrupted_) loop_.run();
  if (!reports)
    return {{"stopped waiting for the job's local files; `ferry recover` brings them back"}, false};
  for (HolderReport& report : *reports) {
    if (report.outcomes.empty() && !report.failure) report.failure = "its store is not found";
  }
  return judge(*reports, Detail::surprises);
}

void Homecoming::close_records(const Verdict& verdict) {
  bool is_done = false;
  record_.close(verdict, [&] {
    is_done = true;
    loop_.stop();
  });
  while (!is_done) loop_.run();
}

void Homecoming::interrupt() {
  is_interrupted_ = true;
  loop_.stop();
}

}  // namespace ferry::cli
