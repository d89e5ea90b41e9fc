#include "agent/health/software_watch.h"

#include "agent/health/resident_code.h"
#include "agent/rounds.h"
#include "base/log.h"
#include "image/proc.h"
#include "image/software/known_versions.h"

namespace ferry::agent {
namespace {

Result<Duration> note_versions_under(const std::vector<int>& keepers, bool are_all) {
  const Duration began = read_clock(CLOCK_THREAD_CPUTIME_ID);
  std::vector<int> pids;
  for (const int keeper : keepers)
    std::ranges::copy(image::with_descendants(keeper), std::back_inserter(pids));
  image::note_versions(pids, are_all);
  if (!are_all) keep_code_resident(pids);
  return read_clock(CLOCK_THREAD_CPUTIME_ID) - began;
}

}  // namespace

SoftwareWatch::SoftwareWatch(Context& context, Ranks& ranks)
    : context_(context),
      ranks_(ranks),
      timer_(context.loop),
      worker_(context.loop, net::ThreadStart::with_first_work) {
  if (!context.spec.native) schedule({});
}

void SoftwareWatch::on_rank_change(Rank rank) {
  const auto process = ranks_.process(rank);
  if (!process) seen_pids_.erase(rank);
  if (context_.spec.native || !process) return;
  const protocol::RankReport report = ranks_.find(rank).value();
  if (report.stage != protocol::RankStage::initialized ||
      std::exchange(seen_pids_[rank], report.pid) == report.pid)
    return;
  worker_.run([keeper = process->keeper_pid()] { return note_versions_under({keeper}, false); },
              [rank](const Result<Duration>&) {
                log_debug("rank {}: the versions of its software are known", rank);
              });
}

void SoftwareWatch::schedule(Duration last_cpu_time) {
  const Duration period = period_of_rounds(timeouts::software_check_interval_min, last_cpu_time,
                                           ranks_.running_count());
  timer_.after(time_to_next_round(period), [this] { look_at_all(); });
}

void SoftwareWatch::look_at_all() {
  std::vector<int> keepers;
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (const auto process = ranks_.process(report.rank)) keepers.push_back(process->keeper_pid());
  }
  if (keepers.empty()) return schedule({});
  worker_.run([keepers] { return note_versions_under(keepers, true); },
              [this](const Result<Duration>& cpu_time) { schedule(cpu_time.value_or(0s)); });
}

}  // namespace ferry::agent
