#include "agent/moves/pace_sampler.h"

#include "agent/moves/rank_profile.h"
#include "base/text.h"
#include "base/timeouts/planner.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

using protocol::drain::PaceSample;

struct SampledRank {
  Rank rank = 0;
  int pid = 0;
  std::uint64_t waiting_clock = 0;
};

PaceSample read_clocks(const std::vector<SampledRank>& ranks) {
  PaceSample sample{.at = Clock::now(),
                    .agent_ran = read_clock(CLOCK_PROCESS_CPUTIME_ID),
                    .cpus = usable_cpu_count()};
  for (const auto& [rank, pid, waiting_clock] : ranks) {
    const std::string text = image::read_proc(pid, "schedstat").value_or("");
    const std::vector<std::string_view> words = split(text, " ");
    if (words.size() < 2) continue;
    const std::chrono::nanoseconds ran(parse_number<std::int64_t>(words[0]).value_or(0));
    const std::chrono::nanoseconds queued(parse_number<std::int64_t>(words[1]).value_or(0));
    const RankCounters counters = read_rank_counters(pid, {.waiting_clock = waiting_clock});
    sample.ranks[rank] = {queued, ran, counters.cpu_time - ran, counters.waited};
  }
  return sample;
}

}  // namespace

PaceSampler::PaceSampler(const MoveContext& node, OnSample on_sample)
    : node_(node), on_sample_(std::move(on_sample)) {
  sample();
}

void PaceSampler::sample() {
  std::vector<SampledRank> ranks;
  for (const protocol::RankReport& report : node_.ranks.reports()) {
    const auto addresses = node_.counter_addresses.find(report.rank);
    if (!report.exited && addresses != node_.counter_addresses.end())
      ranks.push_back({report.rank, report.pid, addresses->second.waiting_clock});
  }
  const Duration interval = std::max(timeouts::pace_sample_interval_min,
                                     std::ssize(ranks) * timeouts::pace_sample_interval_per_rank);
  worker_.run([ranks] { return Result<PaceSample>(read_clocks(ranks)); },
              [this, interval](Result<PaceSample> read) {
                timer_.after(interval, [this] { sample(); });
                if (read) on_sample_(std::move(*read));
              });
}

}  // namespace ferry::agent
