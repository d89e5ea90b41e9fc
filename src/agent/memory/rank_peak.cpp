#include "agent/memory/rank_peak.h"

#include <utility>

#include "agent/memory/memory.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

// By this much a false mark can rise without a new peak, as a wrapper's children come and go.
constexpr std::uint64_t mark_noise_bytes = 16 * mebibyte;

bool is_known_as(int pid, std::uint64_t own_pid) {
  const std::string status = image::read_proc(pid, "status").value_or("");
  const auto pids = image::words_of(image::value_after(status, "NSpid"));
  return !pids.empty() && image::leading_number(pids.back()) == own_pid;
}

}  // namespace

RankPeak::Reading RankPeak::read() {
  const std::scoped_lock lock(mutex_);
  add_ended_programs(sampled_pids_);
  return update(measure_all());
}

// A new process counts only from its second sample on, since until its exec it shows its parent's
// size once more.
RankPeak::Reading RankPeak::sample() {
  const std::scoped_lock lock(mutex_);
  std::vector<int> pids = image::with_descendants(keeper_pid_);
  const std::vector<int> earlier = std::exchange(sampled_pids_, pids);
  std::erase_if(pids,
                [&](int pid) { return pid != pid_ && std::ranges::count(earlier, pid) == 0; });
  const Reading reading = update(measure(pids));
  add_ended_programs(pids);
  return reading;
}

void RankPeak::begin_replay() {
  const std::scoped_lock lock(mutex_);
  update(measure_all());
  is_replaying_ = true;
}

void RankPeak::end_replay() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_replaying_, false)) discount_mark(bytes_);
}

void RankPeak::arrive(std::uint64_t peak_bytes) {
  const std::scoped_lock lock(mutex_);
  discount_mark(peak_bytes);
}

void RankPeak::discount_mark(std::uint64_t peak_bytes) {
  const Use use = measure_all();
  bytes_ = std::max(peak_bytes, use.bytes);
  sampled_pids_.clear();
  const bool is_false = use.mark_bytes > bytes_ + mark_noise_bytes;
  false_mark_bytes_ = is_false ? use.raw_mark_bytes + mark_noise_bytes : 0;
}

// Each ran beside the processes that were sampled before it ended, and beside the main one, which
// may be too young for that. It may itself still be exiting.
void RankPeak::add_ended_programs(const std::vector<int>& sampled_pids) {
  if (is_replaying_) return;
  for (const auto& note : ended_.take_peaks(keeper_pid_)) {
    std::vector<int> others = sampled_pids;
    if (std::ranges::count(others, pid_) == 0) others.push_back(pid_);
    std::erase_if(others, [&](int pid) { return is_known_as(pid, note.first); });
    bytes_ = std::max(bytes(), measure(others).bytes + note.second);
  }
}

// The kernel counts a page of a group's memory for every rank that has touched it, and its mark
// keeps that page after the window is freed.
RankPeak::Use RankPeak::measure(const std::vector<int>& pids) const {
  const bool counts_resident = counts_ == Counts::resident_pages;
  const auto holdings = group_memory_.lock();
  const auto group = holdings ? holdings->size() : image::GroupMemoryHoldings::Size();
  Use use{.shared_bytes = counts_resident ? 0 : group.share_bytes,
          .carried_bytes = group.share_bytes};
  std::uint64_t own_shared_bytes = 0;  // which the rank's processes mostly have in common
  for (const int pid : pids) {
    const ProcessSize size = size_of_process(pid);
    const std::uint64_t counted = counts_resident ? size.resident_bytes : size.private_bytes;
    use.bytes += counted;
    const std::uint64_t of_group = std::min(size.shared_bytes, group.used_bytes);
    const std::uint64_t freed = counts_resident ? 0 : less(group.most_mapped_bytes, of_group);
    use.shared_bytes += counts_resident ? 0 : size.shared_bytes - of_group;
    use.carried_bytes += less(counted, counts_resident ? of_group : 0) + size.swapped_bytes;
    if (!counts_resident)
      own_shared_bytes = std::max(own_shared_bytes, size.shared_bytes - of_group);
    use.mark_bytes += counted + less(size.mark_bytes, size.resident_bytes + freed);
    use.raw_mark_bytes += size.mark_bytes;
  }
  use.carried_bytes += own_shared_bytes;
  return use;
}

RankPeak::Use RankPeak::measure_all() const {
  return measure(image::with_descendants(keeper_pid_));
}

RankPeak::Reading RankPeak::update(const Use& use) {
  if (!is_replaying_) {
    const bool is_mark_true = use.raw_mark_bytes > false_mark_bytes_;
    bytes_ = std::max(bytes(), is_mark_true ? use.mark_bytes : use.bytes);
  }
  shared_bytes_ = use.shared_bytes;
  return {use.bytes, use.shared_bytes, less(bytes_, use.bytes), use.carried_bytes};
}

}  // namespace ferry::agent
