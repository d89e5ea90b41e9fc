// Decides for each block whether to allocate it as a huge page. That is usually four times as fast.
// But a virtual machine may give its free huge pages back to its host and keep the small ones, and
// then it is six times as slow. Any thread may call.
#pragma once

#include <mutex>

#include "base/time.h"

namespace ferry::image {

class PageSizeChoice {
 public:
  bool next_is_huge();
  void note_allocation(bool is_huge, Duration time_per_block);

 private:
  std::mutex mutex_;
  Duration huge_time_{};  // both are moving averages
  Duration small_time_{};
  std::uint64_t blocks_ = 0;
};

}  // namespace ferry::image
