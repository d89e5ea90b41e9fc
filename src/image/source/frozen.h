// A process that the source has stopped. It can continue here as if it had never been stopped. Only
// for use on a Tracer's thread.
#pragma once

#include "image/image.h"
#include "image/source/cpu_usage.h"
#include "image/threads/call_timeout.h"
#include "image/threads/sleep_watch.h"

namespace ferry::image {

class Frozen {
 public:
  static Result<Frozen> open(const Process::State& rank, int pid);

  // thaw() must follow a failure too.
  Result<> stop(const SleepWatch& sleepers);
  void thaw();

  // Whether its shared memory has pages that are not mapped. If so, they are until thaw().
  Result<bool> map_all_shared_memory(const Layout& layout, const FileList& files);

  // Captures everything but the Resources, from which `files` comes.
  Result<Image> capture(const FileTable& files);

  // Adds to the image's layout what only the frozen process can tell.
  Result<> finish_layout(Image& image, const FileList& files);

  // The signals that other processes have sent since capture() made the image.
  Result<PendingSignals> late_signals(const Image& image);

  const UsageHere& used_here() const { return used_here_; }  // as of capture()
  Result<bool> has_unreported_continuation(std::int32_t child);
  Result<ResourceUsage> read_usage_of_zombie(std::int32_t child);

  Tracee& tracee() { return tracee_; }
  const RemoteMemory& memory() const { return tracee_.memory(); }

  int pidfd() const { return pidfd_.get(); }

 private:
  Frozen(const Process::State& process, Tracee tracee, Fd pidfd)
      : process_(process), tracee_(std::move(tracee)), pidfd_(std::move(pidfd)) {}

  Result<> suspend(int thread, Trampolines& trampolines, const Stop& stop);
  void resume_timeouts();
  Result<std::vector<Thread>> capture_threads(const Properties& inherited);
  Result<std::vector<PendingSignals>> read_signal_queues();
  Result<> capture_timers_and_signals(Image& image);
  std::vector<int> host_ids();
  ClockReadings now() const { return read_clocks(process_.identity->clocks); }

  const Process::State& process_;
  Tracee tracee_;
  Fd pidfd_;
  std::map<int, Duration> call_deadlines_;
  std::vector<Range> views_;
  UsageHere used_here_;
};

}  // namespace ferry::image
