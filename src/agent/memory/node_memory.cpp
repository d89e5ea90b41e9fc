#include "agent/memory/node_memory.h"

#include <malloc.h>
#include <unistd.h>

#include "agent/memory/memory.h"
#include "agent/memory/step_memory.h"
#include "agent/rounds.h"
#include "base/random.h"
#include "base/timeouts/memory.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

// The job's script, its launcher and srun count against the same limit.
constexpr std::uint64_t script_bytes = 64 * mebibyte;

std::optional<std::uint64_t> polled_limit_of(const Context& context) {
  const auto limit = context.spec.slurm_polls_memory ? slurm_memory_limit_bytes() : std::nullopt;
  if (!limit || !context.spec.nodes[context.self].runs_batch_script) return limit;
  return less(*limit, script_bytes);
}

std::function<std::uint64_t()> gauge_under(std::optional<std::uint64_t> polled_limit) {
  return [polled_limit] {
    const std::uint64_t left = available_memory_bytes();
    return polled_limit ? std::min(left, less(*polled_limit, resident_bytes_of_task(getpid())))
                        : left;
  };
}

std::uint64_t capacity_bytes_of_node(bool is_polled) {
  const std::uint64_t bytes = memory_capacity_bytes();
  return is_polled ? std::min(bytes, slurm_memory_limit_bytes().value_or(bytes)) : bytes;
}

// Slurm holds each of its nodes to a limit of its own, even on one machine.
std::uint64_t pool_of_node(bool is_polled) {
  if (is_polled || image::boot_id().empty()) return 0;
  return std::hash<std::string_view>()(image::boot_id()) ^ limited_group();
}

}  // namespace

std::function<std::uint64_t()> memory_gauge(const Context& context) {
  return gauge_under(polled_limit_of(context));
}

NodeMemory::NodeMemory(const Context& context, Ranks& ranks)
    : ranks_(ranks),
      polled_limit_(polled_limit_of(context)),
      huge_pages_freed_at_start_(huge_pages_freed()),
      claim_(std::make_shared<MemoryClaim>(context.spec.id)),
      next_claim_(context.loop),
      next_sample_(context.loop),
      worker_(context.loop) {
  if (!context.spec.native) schedule_sample({});
}

std::function<std::uint64_t()> NodeMemory::gauge() const {
  return gauge_under(polled_limit_);
}

MemoryMeter NodeMemory::beside_other_steps(MemoryMeter meter, std::optional<std::uint64_t> limit) {
  if (limit) meter.available_bytes = gauge_under(less(*limit, resident_bytes_of_other_steps()));
  return meter;
}

void NodeMemory::claim_for_arrivals(std::uint64_t present_bytes, std::uint64_t growth_bytes) {
  arriving_present_bytes_ = present_bytes;
  has_had_arrivals_ |= present_bytes > 0;
  const std::uint64_t bytes = present_bytes + growth_bytes;
  if (std::exchange(arriving_bytes_, bytes) < bytes) publish_claim();
  lower_claim_soon();
}

void NodeMemory::forget(Rank rank) {
  peaks_.erase(rank);
  sample_.erase(rank);
  lower_claim_soon();
}

// On a full node the next sample may be far off, and other jobs wait for the room.
void NodeMemory::lower_claim_soon() {
  next_claim_.after(timeouts::memory_report_interval_min, [this] { publish_claim(); });
}

void NodeMemory::begin_order() {
  look_at_passing_files();
  measure(std::mem_fn(&MemoryMeter::room_of_ranks), [this](const Result<std::uint64_t>& bytes) {
    room_ = {bytes ? random_number() : 0, bytes.value_or(0), capacity_bytes_of_node(is_polled()),
             pool_of_node(is_polled())};
  });
}

bool NodeMemory::shares_memory_with(const protocol::move::SourceRoom& source) const {
  return source.pool != 0 && source.pool == pool_of_node(is_polled());
}

// The firmware and the kernel keep slightly different amounts on machines of one kind.
bool NodeMemory::is_as_large_as(const protocol::move::SourceRoom& source) const {
  constexpr std::uint64_t parts = 1024;
  const bool has_limit = is_polled() || limited_group() != 0;
  const std::uint64_t bytes = capacity_bytes_of_node(is_polled());
  return bytes + (has_limit ? 0 : bytes / parts) >= source.capacity_bytes;
}

void NodeMemory::trim_heap() {
  worker_.run([] { malloc_trim(0); });
}

protocol::move::MemoryNeeds NodeMemory::needs_of(Rank rank, std::uint64_t bytes) {
  const auto peak = peak_of(rank);
  const RankPeak::Reading last = peak ? peak->last_reading() : RankPeak::Reading();
  return {bytes, last.peak, std::min(bytes, last.shared_bytes), room_};
}

void NodeMemory::adopt(Rank rank, protocol::move::Peak earlier) {
  forget(rank);
  peak_of(rank, earlier);
  publish_claim();
}

std::shared_ptr<RankPeak> NodeMemory::peak_of(Rank rank, protocol::move::Peak earlier) {
  const auto process = ranks_.process(rank);
  if (!process) return nullptr;
  std::shared_ptr<RankPeak>& peak = peaks_[rank];
  using enum RankPeak::Counts;
  if (!peak) {
    peak = std::make_shared<RankPeak>(process->keeper_pid(),
                                      is_polled() ? resident_pages : private_pages,
                                      process->group_memory(), image::gpu::share_use_of(*process),
                                      earlier, huge_pages_freed_at_start_);
  }
  return peak;
}

NodeMemory::Peaks NodeMemory::live_peaks() {
  Peaks peaks;
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (const auto peak = report.exited ? nullptr : peak_of(report.rank)) peaks[report.rank] = peak;
  }
  return peaks;
}

void NodeMemory::schedule_sample(Duration last_cpu_time) {
  next_sample_.after(time_to_next_round(period_of_rounds(timeouts::memory_report_interval_min,
                                                         last_cpu_time, sample_.size())),
                     [this] { sample(); });
}

// Slurm's polls do not count such files.
void NodeMemory::look_at_passing_files() {
  if (is_polled()) return;
  worker_.run([peaks = live_peaks(), files = passing_files_,
               has_arrivals = std::exchange(has_had_arrivals_, arriving_bytes_ > 0)] {
    std::set<Rank> ranks;
    for (const auto& [rank, peak] : peaks) ranks.insert(rank);
    const std::uint64_t bytes = files->note(ranks, shared_bytes_of_limited_group(), has_arrivals);
    for (const auto& [rank, peak] : peaks) peak->set_passing_files(bytes);
  });
}

void NodeMemory::sample() {
  look_at_passing_files();
  using Round = Result<std::pair<Sample, Duration>>;
  worker_.run(
      [peaks = live_peaks()] {
        const Duration began = read_clock(CLOCK_THREAD_CPUTIME_ID);
        Sample sample;
        for (const auto& [rank, peak] : peaks) {
          sample[rank] = peak->read();
          sample[rank].contents = peak->count_contents();
        }
        return Round({std::move(sample), read_clock(CLOCK_THREAD_CPUTIME_ID) - began});
      },
      [this](Round round) {
        if (round) sample_ = std::move(round->first);
        schedule_sample(round ? round->second : Duration());
        publish_claim();
      });
}

void NodeMemory::publish_claim() {
  std::uint64_t bytes = arriving_bytes_;
  std::uint64_t growth_bytes = arriving_bytes_;
  for (const auto& [rank, peak] : peaks_) {
    if (!ranks_.process(rank)) continue;
    bytes += peak->last_reading().peak.bytes;
    growth_bytes += sample_.contains(rank) ? sample_[rank].growth_bytes : 0;
  }
  claim_->publish(bytes, growth_bytes, arriving_present_bytes_);
}

}  // namespace ferry::agent
