// A scan whose result several threads need. The first to ask makes it, and the others wait.
#pragma once

#include <unistd.h>

#include <atomic>
#include <future>

#include "base/hang_watch.h"

namespace ferry::image {

template <class Findings>
class SharedScan {
 public:
  template <class Scan>
  const Findings& get(const Scan& scan) {
    if (int scanner = 0; !scanner_.compare_exchange_strong(scanner, gettid())) {
      // If the scan hangs in a file system, the work that waits for it counts as hung too.
      const WatchedThread watched(scanner);
      return findings_.get();
    }
    try {
      promise_.set_value(scan());
    } catch (...) {
      promise_.set_exception(std::current_exception());
    }
    return findings_.get();
  }

 private:
  std::atomic<int> scanner_ = 0;  // the id of its thread; set once
  std::promise<Findings> promise_;
  const std::shared_future<Findings> findings_ = promise_.get_future();
};

}  // namespace ferry::image
