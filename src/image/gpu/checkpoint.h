// The time for which a leaving rank's device memory is in its host memory.
//
// A call of the driver cannot be taken back. So a thread of its own sees the calls through, however
// long they take, while the move may give up on them. That thread ends when the rank has its GPUs
// again, or has ended.
#pragma once

#include <future>

#include "image/gpu/booking.h"
#include "image/gpu/driver.h"
#include "image/gpu/use.h"

namespace ferry::image::gpu {

class Checkpoint {
 public:
  struct Plan {
    std::shared_ptr<Use> use;
    std::unique_ptr<Driver> driver;
    Needs needs;
    std::vector<int> host_pids;
    int keeper_pid = 0;
    Duration call_time_max{};
    std::uint64_t free_host_bytes = 0;
  };

  static Result<std::unique_ptr<Checkpoint>> begin(Plan plan);
  ~Checkpoint();  // without undo() the rank stays as it is, since it is about to be dropped

  Result<> await();

  // From any thread, and at any time. It does not wait: Use::is_held shows the end.
  void undo();

  struct Work;
  explicit Checkpoint(std::shared_ptr<Work> work) : work_(std::move(work)) {}

 private:
  std::shared_ptr<Work> work_;
};

}  // namespace ferry::image::gpu
