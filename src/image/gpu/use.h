// What a rank's host knows of its use of GPUs. Any thread may read it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/time.h"

namespace ferry::image {

class Process;

namespace gpu {

class Use {
 public:
  // As of the last inspection.
  std::atomic<bool> has_cuda = false;
  std::atomic<std::uint64_t> bytes = 0;
  Duration driver_time() const;  // that a move adds to the copy of those bytes

  // From the lock until the rank has its GPUs again, which may be after the end of its move.
  std::atomic<bool> is_held = false;
  std::atomic<Instant> answer_due = never;  // of the call that is under way
  bool is_hung() const { return Clock::now() > answer_due.load(); }

  // The driver's copy in host memory raises the kernel's mark of the rank for good. This returns
  // its size while it exists, and once more.
  std::uint64_t take_host_copy_bytes() {
    return is_held ? host_copy_bytes.load() : host_copy_bytes.exchange(0);
  }
  std::atomic<std::uint64_t> host_copy_bytes = 0;
  std::atomic<Instant> restored_at = Instant();  // an older list of GPUs lacks the rank

  // The digest of the mappings with which the driver has refused a checkpoint.
  std::atomic<std::uint64_t> refused_mappings = 0;

  // Why the rank has been killed. Empty unless it could not get its GPUs back.
  std::string loss() const {
    const std::scoped_lock lock(mutex_);
    return loss_;
  }
  void set_loss(std::string reason) {
    const std::scoped_lock lock(mutex_);
    loss_ = std::move(reason);
  }

  // Notes what the rank has on the GPU of that number, and returns the most that it has had.
  std::uint64_t raise_peak(std::size_t number, std::uint64_t present_bytes) {
    const std::scoped_lock lock(mutex_);
    return peaks_[number] = std::max(peaks_[number], present_bytes);
  }

 private:
  mutable std::mutex mutex_;
  std::string loss_;
  std::map<std::size_t, std::uint64_t> peaks_;
};

const Use& use_of(Process& process);
std::shared_ptr<Use> share_use_of(Process& process);

}  // namespace gpu
}  // namespace ferry::image
