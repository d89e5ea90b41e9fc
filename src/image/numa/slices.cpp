#include "image/numa/slices.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/catching.h"
#include "base/hang_watch.h"
#include "base/timeouts/slices.h"
#include "image/numa/binding.h"

namespace ferry::image {
namespace {

// The kernel's sched_attr, which older C libraries lack.
struct SchedulingAttributes {
  std::uint32_t size, policy;
  std::uint64_t flags;
  std::int32_t nice;
  std::uint32_t priority;
  std::uint64_t runtime_nanoseconds, deadline_nanoseconds, period_nanoseconds;
};

// Since Linux 6.12, a thread that asks for shorter turns than the running one displaces that when
// it wakes. Zero asks for the default.
void ask_for_turns_of(Duration length) {
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.runtime_nanoseconds = length.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

// A call that fails costs only speed.
PinnedThread::PinnedThread(std::optional<std::size_t> place) {
  const std::vector<int> cpus = place ? cpus_of(getpid()) : std::vector<int>();
  if (cpus.empty()) return;
  sched_getaffinity(0, sizeof(cpu_set_t), &earlier_cpus_.emplace());
  ask_for_turns_of(timeouts::pinned_thread_turn);
  cpu_set_t one{};
  CPU_SET(cpus[*place % cpus.size()], &one);
  sched_setaffinity(0, sizeof one, &one);
}

PinnedThread::~PinnedThread() {
  if (!earlier_cpus_) return;
  sched_setaffinity(0, sizeof(cpu_set_t), &*earlier_cpus_);
  ask_for_turns_of({});
}

void on_all_cpus(std::size_t count, const std::function<void(std::size_t piece)>& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_pieces = [&, watch = HangWatch::current()](std::optional<std::size_t> place) {
    const WatchedThread watched(watch);
    const PinnedThread pinned(place);
    for (std::size_t piece = 0; (piece = next++) < count;) work(piece);
  };
  const std::vector<int> cpus = cpus_of(getpid());
  const int own_cpu = sched_getcpu();
  std::vector<std::jthread> helpers;
  std::ignore = catching([&] {
    for (std::size_t place = 0; place < cpus.size() && helpers.size() + 1 < count; ++place) {
      if (cpus[place] != own_cpu) helpers.emplace_back(take_pieces, place);
    }
    return Result<>();
  });
  take_pieces(std::nullopt);
}

}  // namespace ferry::image
