#include "agent/memory/node_memory.h"

#include <unistd.h>

#include <filesystem>

#include "agent/memory/memory.h"
#include "base/random.h"
#include "base/timeouts/memory.h"
#include "image/files/notes.h"
#include "image/peak_notes.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

// The job's script, its launcher and srun count against the same limit.
constexpr std::uint64_t script_bytes = 64 * mebibyte;

// By this much a false mark can rise without a new peak, as a wrapper's children come and go.
constexpr std::uint64_t mark_noise_bytes = 16 * mebibyte;

std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

std::uint64_t bytes_in(std::string_view status, std::string_view label) {
  return image::leading_number(image::value_after(status, label)) * kibibyte;
}

std::uint64_t resident_bytes_of_step() {
  std::uint64_t bytes = 0;
  for (const int pid : image::with_descendants(getpid()))
    bytes += bytes_in(image::read_proc(pid, "status").value_or(""), "VmRSS");
  return bytes;
}

// The peaks of the programs that have ended since the last call, by the pids that the rank saw.
std::map<std::uint64_t, std::uint64_t> take_peak_notes(int keeper_pid) {
  std::map<std::uint64_t, std::uint64_t> peaks;
  std::error_code error;
  std::filesystem::directory_iterator note(image::seen_by(keeper_pid, image::guest_mount), error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    const std::string name = note->path().filename();
    if (!name.starts_with(image::peak_note_prefix)) continue;
    std::uint64_t& peak = peaks[image::leading_number(name.substr(image::peak_note_prefix.size()))];
    peak = std::max(peak,
                    image::leading_number(image::read_link(note->path()).value_or("")) * kibibyte);
    unlink(note->path().c_str());
  }
  return peaks;
}

bool is_known_as(int pid, std::uint64_t own_pid) {
  const std::string status = image::read_proc(pid, "status").value_or("");
  const auto pids = image::words_of(image::value_after(status, "NSpid"));
  return !pids.empty() && image::leading_number(pids.back()) == own_pid;
}

std::optional<std::uint64_t> polled_limit_of(const Context& context) {
  const auto limit = context.spec.slurm_polls_memory ? slurm_memory_limit_bytes() : std::nullopt;
  if (!limit || !context.spec.nodes[context.self].runs_batch_script) return limit;
  return less(*limit, script_bytes);
}

std::function<std::uint64_t()> gauge_under(std::optional<std::uint64_t> polled_limit) {
  return [polled_limit] {
    const std::uint64_t left = available_memory_bytes();
    return polled_limit ? std::min(left, less(*polled_limit, resident_bytes_of_step())) : left;
  };
}

}  // namespace

std::function<std::uint64_t()> memory_gauge(const Context& context) {
  return gauge_under(polled_limit_of(context));
}

NodeMemory::NodeMemory(const Context& context, Ranks& ranks)
    : ranks_(ranks),
      polled_limit_(polled_limit_of(context)),
      claim_(context.spec.id),
      sampler_(context.loop) {
  if (!context.spec.native)
    sampler_.every(timeouts::peak_memory_sample_interval, [this] { sample(); });
}

std::function<std::uint64_t()> NodeMemory::gauge() const {
  return gauge_under(polled_limit_);
}

std::uint64_t NodeMemory::available_beside_other_jobs() const {
  return available_beside(MemoryClaim::Until::peaks);
}

std::uint64_t NodeMemory::available_beside_other_arrivals() const {
  return available_beside(MemoryClaim::Until::arrived);
}

// The other jobs' ranks may grow or shrink between the readings, so the worse of two counts.
std::uint64_t NodeMemory::available_beside(MemoryClaim::Until until) const {
  const MemoryClaim::Growth before = claim_.of_other_jobs(until);
  const std::uint64_t available = available_bytes();
  const std::uint64_t on_machine = machine_available_bytes();
  const MemoryClaim::Growth after = claim_.of_other_jobs(until);
  return std::min(less(available, std::max(before.in_group_bytes, after.in_group_bytes)),
                  less(on_machine, std::max(before.on_machine_bytes, after.on_machine_bytes)));
}

void NodeMemory::claim_for_arrivals(std::uint64_t present_bytes, std::uint64_t growth_bytes) {
  arriving_present_bytes_ = present_bytes;
  const std::uint64_t bytes = present_bytes + growth_bytes;
  if (std::exchange(arriving_bytes_, bytes) < bytes) publish_claim();
}

void NodeMemory::publish_claim() {
  std::uint64_t bytes = arriving_bytes_;
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (!report.exited && peaks_.contains(report.rank)) bytes += peaks_[report.rank].bytes;
  }
  claim_.publish(bytes, arriving_bytes_ + sampled_growth_bytes_, arriving_present_bytes_);
}

// A rank may grow or shrink between the readings, so the worse of two counts.
std::uint64_t NodeMemory::spare_bytes() {
  const std::uint64_t growth_before = growth_bytes();
  const std::uint64_t available = available_beside_other_jobs();
  return less(available, std::max(growth_before, growth_bytes()));
}

std::uint64_t NodeMemory::spare_bytes_for_leaving() {
  const std::uint64_t spare = spare_bytes();
  return spare > 0 ? spare : available_bytes();
}

// As in spare_bytes(), a rank may grow or shrink between the readings. More room is the safe error.
void NodeMemory::begin_order() {
  const auto used_bytes = [this] {
    std::uint64_t bytes = 0;
    for (const protocol::RankReport& report : ranks_.reports()) bytes += measure(report.rank).bytes;
    return bytes;
  };
  const std::uint64_t used_before = used_bytes();
  const std::uint64_t available = available_bytes();
  room_ = {random_number(), available + std::max(used_before, used_bytes())};
}

protocol::move::MemoryNeeds NodeMemory::needs_of(Rank rank, std::uint64_t bytes) {
  const Use use = measure(rank);
  update_peak(rank, use);
  add_ended_programs(rank, peaks_[rank].sampled_pids);
  return {bytes, peaks_[rank].bytes, std::min(bytes, use.shared_bytes), room_};
}

void NodeMemory::begin_replay(Rank rank) {
  update_peak(rank, measure(rank));
  peaks_[rank].is_replaying = true;
}

void NodeMemory::end_replay(Rank rank) {
  if (peaks_.contains(rank) && peaks_[rank].is_replaying) adopt(rank, peaks_[rank].bytes);
}

void NodeMemory::adopt(Rank rank, std::uint64_t peak_bytes) {
  const Use use = measure(rank);
  Peak& peak = peaks_[rank] = {std::max(peak_bytes, use.bytes)};
  publish_claim();
  if (use.mark_bytes <= peak.bytes + mark_noise_bytes) return;
  peak.false_mark_bytes = use.raw_mark_bytes + mark_noise_bytes;
}

// A new process counts only from its second sample on, since until its exec it shows its parent's
// size once more.
void NodeMemory::sample() {
  sampled_growth_bytes_ = 0;
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (report.exited) continue;
    std::vector<int> pids = pids_of(report.rank);
    const std::vector<int> earlier = std::exchange(peaks_[report.rank].sampled_pids, pids);
    std::erase_if(pids, [&](int pid) { return std::ranges::count(earlier, pid) == 0; });
    sampled_growth_bytes_ += update_peak(report.rank, measure(pids));
    add_ended_programs(report.rank, pids);
  }
  publish_claim();
}

// Each ran beside the processes that were sampled before it ended, and beside the main one, which
// may be too young for that. It may itself still be exiting.
void NodeMemory::add_ended_programs(Rank rank, const std::vector<int>& sampled_pids) {
  const auto process = ranks_.process(rank);
  Peak& peak = peaks_[rank];
  if (!process || peak.is_replaying) return;
  for (const auto& note : take_peak_notes(process->keeper_pid())) {
    std::vector<int> others = sampled_pids;
    if (std::ranges::count(others, process->pid()) == 0) others.push_back(process->pid());
    std::erase_if(others, [&](int pid) { return is_known_as(pid, note.first); });
    peak.bytes = std::max(peak.bytes, measure(others).bytes + note.second);
  }
}

std::vector<int> NodeMemory::pids_of(Rank rank) const {
  const auto process = ranks_.process(rank);
  return process ? image::with_descendants(process->keeper_pid()) : std::vector<int>();
}

// The kernel can drop the pages of files, but Slurm counts them.
NodeMemory::Use NodeMemory::measure(const std::vector<int>& pids) const {
  Use use;
  for (const int pid : pids) {
    const std::string status = image::read_proc(pid, "status").value_or("");
    const std::uint64_t resident = bytes_in(status, "VmRSS");
    const std::uint64_t counted = is_polled() ? resident : bytes_in(status, "RssAnon");
    use.bytes += counted;
    use.shared_bytes += is_polled() ? 0 : bytes_in(status, "RssShmem");
    use.mark_bytes += counted + less(bytes_in(status, "VmHWM"), resident);
    use.raw_mark_bytes += bytes_in(status, "VmHWM");
  }
  return use;
}

std::uint64_t NodeMemory::update_peak(Rank rank, const Use& use) {
  Peak& peak = peaks_[rank];
  if (!peak.is_replaying) {
    const bool is_mark_true = use.raw_mark_bytes > peak.false_mark_bytes;
    peak.bytes = std::max(peak.bytes, is_mark_true ? use.mark_bytes : use.bytes);
  }
  return less(peak.bytes, use.bytes);
}

std::uint64_t NodeMemory::growth_bytes() {
  std::uint64_t bytes = 0;
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (report.exited) continue;
    add_ended_programs(report.rank, peaks_[report.rank].sampled_pids);
    bytes += update_peak(report.rank, measure(report.rank));
  }
  return bytes;
}

}  // namespace ferry::agent
