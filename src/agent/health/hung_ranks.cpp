#include "agent/health/hung_ranks.h"

#include "agent/rounds.h"
#include "base/blocked_call.h"
#include "base/timeouts/file_systems.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

// A wait for a FUSE server can be interrupted, unlike those for a disk or for NFS.
bool waits_for_file_system(int thread) {
  const std::string status = image::read_proc(thread, "status").value_or("");
  const std::string_view state = image::value_after(status, "State");
  return state.starts_with('D') ||
         (state.starts_with('S') && image::read_proc(thread, "wchan") == "request_wait_answer");
}

}  // namespace

HungRanks::HungRanks(Context& context, Ranks& ranks, OnChange on_change)
    : ranks_(ranks),
      on_change_(std::move(on_change)),
      timer_(context.loop),
      worker_(context.loop, net::ThreadStart::with_first_work) {
  if (!context.spec.native) schedule({});
}

void HungRanks::schedule(Duration last_cpu_time) {
  const Duration period = period_of_rounds(timeouts::hung_rank_check_interval_min, last_cpu_time,
                                           ranks_.running_count());
  timer_.after(time_to_next_round(period), [this] { look(); });
}

void HungRanks::look() {
  std::map<Rank, int> keepers;
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (const auto process = ranks_.process(report.rank))
      keepers[report.rank] = process->keeper_pid();
  }
  if (keepers.empty()) return take({}), schedule({});
  worker_.run(
      [keepers]() -> Result<Round> {
        const Duration began = read_clock(CLOCK_THREAD_CPUTIME_ID);
        Waits waits;
        for (const auto& [rank, keeper_pid] : keepers) add_waits(rank, keeper_pid, waits);
        return Round{std::move(waits), read_clock(CLOCK_THREAD_CPUTIME_ID) - began};
      },
      [this](const Result<Round>& round) {
        if (round) take(round->waits);
        schedule(round ? round->cpu_time : Duration());
      });
}

// The counts of the thread's reads and writes tell one call from the next with equal arguments.
void HungRanks::add_waits(Rank rank, int keeper_pid, Waits& waits) {
  for (const int pid : image::with_descendants(keeper_pid)) {
    if (pid == keeper_pid) continue;
    for (const int thread : image::list_threads(pid).value_or(std::vector<int>())) {
      const auto call = waits_for_file_system(thread) ? find_blocked_call(thread) : std::nullopt;
      if (!call) continue;
      const std::string counts =
          image::read_proc(pid, fmt::format("task/{}/io", thread)).value_or("");
      waits[fmt::format("{} {} {}", thread, call->fingerprint, counts)] = {rank, call->path,
                                                                           Clock::now()};
    }
  }
}

void HungRanks::take(Waits waits) {
  std::set<Rank> hung;
  for (auto& [fingerprint, wait] : waits) {
    if (const auto known = waits_.find(fingerprint); known != waits_.end())
      wait.since = known->second.since;
    if (Clock::now() - wait.since < timeouts::file_system_hang) continue;
    if (!hung.insert(wait.rank).second || hung_.contains(wait.rank)) continue;
    on_change_(wait.rank, fmt::format("it hangs on a disk or a file server{}{}, for over {} s",
                                      wait.path.empty() ? "" : ", in a call on ", wait.path,
                                      timeouts::file_system_hang / 1s));
  }
  for (const Rank rank : hung_) {
    if (!hung.contains(rank)) on_change_(rank, "");
  }
  waits_ = std::move(waits);
  hung_ = std::move(hung);
}

}  // namespace ferry::agent
