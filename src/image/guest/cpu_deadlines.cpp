// Preloaded into the program: the C library's ways to give the kernel a reading of a CPU clock.
// What cpu_time.cpp has added to that reading is taken off again.
#include <unistd.h>

#include <csignal>
#include <new>

#include "image/guest/carried_times.h"
#include "image/guest/next.h"
#include "image/threads/clocks.h"

namespace ferry::image {
namespace {

// The kernel does not tell a timer's clock. Entries are used again and never freed, so that a
// signal handler can search them.
struct CpuTimer {
  static constexpr clockid_t unused = CLOCK_REALTIME;
  static constexpr clockid_t reserved = CLOCK_MONOTONIC;

  std::atomic<clockid_t> clock = reserved;
  std::atomic<timer_t> id{};
  CpuTimer* next = nullptr;
};
std::atomic<CpuTimer*> cpu_timers = nullptr;

CpuTimer* find_cpu_timer(timer_t id) {
  CpuTimer* entry = cpu_timers;
  while (entry != nullptr && (!counts_cpu_time(entry->clock) || entry->id != id))
    entry = entry->next;
  return entry;
}

CpuTimer* reserve_cpu_timer() {
  for (CpuTimer* entry = cpu_timers; entry != nullptr; entry = entry->next) {
    clockid_t expected = CpuTimer::unused;
    if (entry->clock.compare_exchange_strong(expected, CpuTimer::reserved)) return entry;
  }
  auto* const entry = new (std::nothrow) CpuTimer;
  while (entry != nullptr && !cpu_timers.compare_exchange_weak(entry->next, entry)) continue;
  return entry;
}

void forget_timer(timer_t id) {
  if (CpuTimer* const entry = find_cpu_timer(id)) entry->clock = CpuTimer::unused;
}

// Not zero, which stops a timer, and neither invalid nor out of reach.
bool is_cpu_deadline(const timespec& time) {
  return time.tv_sec >= 0 && time.tv_sec <= INT32_MAX && time.tv_nsec >= 0 &&
         time.tv_nsec < std::nano::den && to_duration(time) > Duration::zero();
}

}  // namespace
}  // namespace ferry::image

using namespace ferry;
using namespace ferry::image;

#pragma GCC visibility push(default)

int timer_create(clockid_t clock, sigevent* event, timer_t* id) noexcept {
  if (FERRY_NEXT_VERSION(timer_create, "GLIBC_2.3.3")(clock, event, id) != 0) return -1;
  forget_timer(*id);  // one from before a fork
  if (CpuTimer* const entry = counts_cpu_time(clock) ? reserve_cpu_timer() : nullptr) {
    entry->id = *id;
    entry->clock = clock == CLOCK_THREAD_CPUTIME_ID ? clock_of_thread(gettid()) : clock;
  }
  return 0;
}

int timer_delete(timer_t id) noexcept {
  forget_timer(id);
  return FERRY_NEXT_VERSION(timer_delete, "GLIBC_2.3.3")(id);
}

int timer_settime(timer_t id, int flags, const itimerspec* setting, itimerspec* earlier) noexcept {
  const auto set = FERRY_NEXT_VERSION(timer_settime, "GLIBC_2.3.3");
  const CpuTimer* const entry = (flags & TIMER_ABSTIME) != 0 ? find_cpu_timer(id) : nullptr;
  if (entry == nullptr || setting == nullptr || !is_cpu_deadline(setting->it_value))
    return set(id, flags, setting, earlier);
  return with_carried_times([&, wanted = *setting](const CpuTimes& carried) {
    const Duration due = to_duration(wanted.it_value) - carried_for(carried, entry->clock);
    const itimerspec here{wanted.it_interval, to_timespec(at_least_an_instant(due))};
    return set(id, flags, &here, std::exchange(earlier, nullptr));
  });
}

// A relative sleep stays right if the process moves during it.
int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  const auto sleep = FERRY_NEXT(clock_nanosleep);
  timespec span{};
  if ((flags & TIMER_ABSTIME) == 0 || !counts_cpu_time(clock) || time == nullptr ||
      !is_cpu_deadline(*time) || clock_gettime(clock, &span) != 0)
    return sleep(clock, flags, time, left);
  if (to_duration(*time) <= to_duration(span)) return sleep(clock, flags, &(span = {}), nullptr);
  span = to_timespec(to_duration(*time) - to_duration(span));
  return sleep(clock, 0, &span, &span);
}

#pragma GCC visibility pop
