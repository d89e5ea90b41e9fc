#include "image/memory/page_size_choice.h"

#include "base/timeouts/pages.h"

namespace ferry::image {
namespace {

// The slower size is tried this often, since the supply of either can change.
constexpr std::uint64_t blocks_per_trial = 32;

}  // namespace

bool PageSizeChoice::next_is_huge() {
  const std::scoped_lock lock(mutex_);
  if (huge_time_ <= timeouts::quick_huge_page) return true;
  const bool is_trial = ++blocks_ % blocks_per_trial == 0;
  return (huge_time_ <= small_time_) != is_trial;
}

void PageSizeChoice::note_allocation(bool is_huge, Duration time_per_block) {
  const std::scoped_lock lock(mutex_);
  Duration& average = is_huge ? huge_time_ : small_time_;
  average += (time_per_block - average) / 4;
}

}  // namespace ferry::image
