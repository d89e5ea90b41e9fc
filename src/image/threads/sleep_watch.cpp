#include "image/threads/sleep_watch.h"

#include <sched.h>

#include <future>

#include "base/timeouts/image.h"
#include "image/proc.h"
#include "image/threads/call_timeout.h"

namespace ferry::image {
namespace {

// From /proc/TID/sched.
struct Schedule {
  Duration last_ran{};  // on a clock of its CPU's own, which is never faster than real time
  Duration cpu_time{};
  std::uint64_t waits = 0;
  std::uint64_t migrations = 0;

  bool operator==(const Schedule&) const = default;
};

Schedule schedule_of(int thread) {
  const std::string text = read_proc(thread, "sched").value_or("");
  const auto time = [&](std::string_view label) {
    const std::string_view milliseconds = value_after(text, label);
    return Duration(leading_number(milliseconds) * 1'000'000 +
                    leading_number(milliseconds.substr(milliseconds.find('.') + 1)));
  };
  return {time("se.exec_start"), time("se.sum_exec_runtime"),
          leading_number(value_after(text, "nr_voluntary_switches")),
          leading_number(value_after(text, "se.nr_migrations"))};
}

// /proc/TID/syscall has the call's number, six arguments, and the stack and instruction pointers.
bool sleeps_unwatched(int thread) {
  const std::string text = read_proc(thread, "syscall").value_or("");
  const auto words = words_of(text);
  if (words.size() != 9) return false;
  const auto at = [&](std::size_t index) {
    return leading_number(words[index], index == 0 ? 10 : 16);
  };
  return has_hidden_deadline(
      {.r10 = at(4), .r8 = at(5), .rdx = at(3), .rsi = at(2), .rdi = at(1), .orig_rax = at(0)});
}

// The only way to read a CPU's clock is to run there.
Duration clock_of_cpu(std::uint64_t cpu) {
  return std::async(std::launch::async,
                    [cpu] {
                      cpu_set_t only{};
                      CPU_SET(cpu, &only);
                      if (sched_setaffinity(0, sizeof only, &only) != 0) return Duration();
                      return schedule_of(gettid()).last_ran;
                    })
      .get();
}

}  // namespace

void SleepWatch::observe(std::span<const int> pids) {
  sleepers_.clear();
  for (const int pid : pids) add_threads_of(pid);
}

void SleepWatch::add_threads_of(int pid) {
  constexpr std::size_t processor_field = 39;
  for (const int thread : list_threads(pid).value_or(std::vector<int>())) {
    const Schedule before = schedule_of(thread);
    if (before.last_ran == 0s || !sleeps_unwatched(thread)) continue;
    const auto stat = read_stat(thread);
    if (!stat) continue;
    const Duration asleep = clock_of_cpu((*stat)[processor_field]) - before.last_ran;
    if (asleep <= 0s || schedule_of(thread) != before) continue;
    // Subtracts the most by which NTP may have slowed the real clock.
    sleepers_[thread] = {Clock::now() - (asleep - asleep / 1000), before.waits, before.cpu_time};
  }
}

Duration SleepWatch::slept(int thread) const {
  const auto sleeper = sleepers_.find(thread);
  if (sleeper == sleepers_.end()) return {};
  const Schedule now = schedule_of(thread);
  const bool same_call = now.waits == sleeper->second.waits + 1 &&
                         now.cpu_time - sleeper->second.cpu_time < timeouts::stop_cpu_time_max;
  return same_call ? Clock::now() - sleeper->second.asleep_by : Duration();
}

}  // namespace ferry::image
