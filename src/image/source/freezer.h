// Stops a rank's processes and lets them go. It keeps their tracer free of file systems, and so
// another thread can thaw them while the move's own thread hangs in one.
#pragma once

#include <mutex>

#include "image/source/frozen_tree.h"
#include "image/trace/tracer.h"

namespace ferry::image {

class Freezer {
 public:
  explicit Freezer(Process::State& rank) : rank_(rank) {}
  ~Freezer();  // kills what is still frozen

  void observe(std::span<const int> pids);  // while they run; see SleepWatch

  // After an error the processes run.
  Result<> stop();
  Result<Frozen*> stop_one(int pid);  // the others run on
  void thaw();

  // These two follow a stop. Only its pids and its memory may be read outside trace().
  FrozenTree& tree() { return *tree_; }
  bool is_stopped() const { return tree_.has_value(); }

  // Runs `work` on the tracer's thread. It returns a Result, and must touch no file but in /proc.
  template <class Work>
  auto trace(const Work& work) -> decltype(work()) {
    const std::scoped_lock lock(mutex_);
    if (!tracer_) return fail("the move has been given up");
    return tracer_->run(work);
  }

  // Ends a replay in a rank that runs on here, and unmaps its buffers if the rank can be stopped.
  void remove_replay_buffers();

  // From any thread: does thaw() and remove_replay_buffers(), and makes every later stop and
  // trace() fail. The tree stays, since the move's thread may still read it.
  void abandon();

 private:
  Result<> begin_stop();
  void end_tracing();

  Process::State& rank_;
  const std::shared_ptr<Gate> gate_ = rank_.gate;
  std::recursive_mutex mutex_;
  SleepWatch sleepers_;
  bool is_abandoned_ = false;
  std::optional<FrozenTree> tree_;
  std::unique_ptr<Tracer> tracer_;  // lent by the gate
};

// In the stopped main process. The log stays while a thread may be writing to it.
Result<> unmap_replay_buffers(ReplayBuffers& buffers, Tracee& tracee);

}  // namespace ferry::image
