#include "cli/watch/kept_stop.h"

#include <fcntl.h>

#include <csignal>
#include <thread>

#include "base/installation.h"
#include "base/log.h"
#include "base/refusal.h"
#include "base/spawn.h"
#include "base/timeouts/job.h"
#include "base/timeouts/rejoin.h"
#include "cli/status/inquiry.h"

namespace ferry::cli {
namespace {

bool is_listed(const std::string& job) {
  return std::ranges::any_of(agent::read_contacts(), [&](const Contact& contact) {
    return job == agent::format_job_id(contact.credentials.job);
  });
}

// True if nothing is left to do. Spares alone would end, and the ranks would run on.
Result<bool> try_to_stop(const std::string& job, Incarnation launcher) {
  const Contact contact = FERRY_TRY(find_job(job));
  const protocol::tree::Overview overview = FERRY_TRY(inquire(contact));
  const auto& ending = overview.facts.ending;
  if (overview.facts.launcher > launcher) return true;
  if (ending) return ending->binding && !ending->has_missed_ranks;
  if (std::ranges::none_of(overview.ranks,
                           [](const auto& rank) { return rank.accounted && !rank.exited; }))
    return false;
  const protocol::StopRequest request{
      {128 + SIGTERM, "the job was stopped by a launcher that had been cut off from its ranks"}};
  FERRY_TRY(ask_in_touch(contact, overview, net::Topic::stop, encode(request)));
  return false;
}

}  // namespace

void hand_stop_over(JobId job, Incarnation launcher) {
  const Result<pid_t> pid = open_file("/dev/null", O_RDWR).and_then([&](const Fd& nothing) {
    return spawn({{own_executable(), "watch", "--job", agent::format_job_id(job),
                   fmt::format("--stop-for={}", launcher)},
                  std::vector(3, nothing.get())});
  });
  if (!pid) say("cannot keep the order to stop: {}", pid.error().message);
}

void keep_stop(const std::string& job, Incarnation launcher) {
  const Instant limit = Clock::now() + timeouts::default_unattended;
  for (; is_listed(job) && Clock::now() < limit;
       std::this_thread::sleep_for(timeouts::watch_poll_interval)) {
    const Result<bool> is_done = try_to_stop(job, launcher);
    if (is_done.value_or(false) || failed_as(is_done, ErrorKind::job_not_running)) return;
  }
}

}  // namespace ferry::cli
