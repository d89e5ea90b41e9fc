#include "image/descriptors/events.h"

#include <linux/kcmp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "image/borrow.h"
#include "image/files/devices.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr unsigned long set_timer_ticks = _IOW('T', 0, std::uint64_t);

Result<Fd> made(int descriptor, const char* what) {
  if (descriptor < 0) return fail_errno("cannot make {}", what);
  return Fd(descriptor);
}

// "(SECONDS, NANOSECONDS)"
Duration time_after(std::string_view info, std::string_view label) {
  const auto words = words_of(value_after(info, label));
  return std::chrono::seconds(leading_number(words.at(0).substr(1))) +
         Duration(leading_number(words.at(1)));
}

EventTimer parse_timer(std::string_view info) {
  EventTimer timer{static_cast<int>(leading_number(value_after(info, "clockid"))),
                   leading_number(value_after(info, "ticks")),
                   {time_after(info, "it_value"), time_after(info, "it_interval")}};
  // A periodic timer shows no time left from its expiry until it is read.
  if (timer.countdown.left == 0s && timer.ticks > 0)
    timer.countdown.left = timer.countdown.interval;
  return timer;
}

// A CPU fires its timers in order. So once a sleep has ended on each CPU, every timer that was due
// has fired.
void await_due_timers() {
  std::vector<std::jthread> sleepers(sysconf(_SC_NPROCESSORS_CONF));
  for (std::size_t cpu = 0; cpu < sleepers.size(); ++cpu) {
    sleepers[cpu] = std::jthread([cpu] {
      cpu_set_t only{};
      CPU_SET(cpu, &only);
      if (sched_setaffinity(0, sizeof only, &only) == 0) std::this_thread::sleep_for(1us);
    });
  }
}

// Only timerfd_gettime makes the kernel count the intervals that have passed unread.
Result<EventTimer> read_timer(const FdInfo& seen) {
  const Fd timer = FERRY_TRY(borrow(seen.pidfd, seen.number));
  if (itimerspec setting{}; timerfd_gettime(timer.get(), &setting) != 0)
    return fail_errno("cannot read its timerfd {}", seen.number);
  return parse_timer(FERRY_TRY(read_proc(seen.pid, fmt::format("fdinfo/{}", seen.number))));
}

// From its expiry until its interrupt, a timer looks like one that is not running.
Result<Target> capture_timer(const FdInfo& seen, bool frozen) {
  if (!frozen) return parse_timer(seen.info);
  const EventTimer timer = FERRY_TRY(read_timer(seen));
  if (timer.countdown.left > 0s) return timer;
  await_due_timers();
  return FERRY_TRY(read_timer(seen));
}

EventTimer with_expiries_during(EventTimer timer, Duration elapsed) {
  auto& [left, interval] = timer.countdown;
  if (left == 0s || interval == 0s || left > elapsed) return timer;
  const auto expiries = 1 + (elapsed - left) / interval;
  timer.ticks += expiries;
  left += expiries * interval;
  return timer;
}

// A read takes 1 from a semaphore, and the whole count from any other eventfd. The count is put
// back afterwards.
Result<bool> reads_as_semaphore(const FdInfo& seen, eventfd_t count) {
  const Fd event = FERRY_TRY(borrow(seen.pidfd, seen.number));
  const eventfd_t added = count < 2 ? 2 : 0;
  eventfd_t taken = 0;
  if (eventfd_write(event.get(), added) != 0 || eventfd_read(event.get(), &taken) != 0)
    return fail_errno("cannot try its eventfd {}", seen.number);
  const bool semaphore = taken == 1;
  if ((taken < added ? eventfd_read(event.get(), &taken)
                     : eventfd_write(event.get(), taken - added)) != 0)
    return fail_errno("cannot put back the count of its eventfd {}", seen.number);
  return semaphore;
}

// Before Linux 6.5 the kernel does not say whether it is a semaphore.
Result<Target> capture_counter(const FdInfo& seen, bool frozen) {
  const eventfd_t count = leading_number(value_after(seen.info, "eventfd-count"), 16);
  const std::string_view semaphore = value_after(seen.info, "eventfd-semaphore");
  if (!semaphore.empty() || !frozen) return EventCounter{count, semaphore == "1"};
  return EventCounter{count, FERRY_TRY(reads_as_semaphore(seen, count))};
}

// "tfd: 5 events: 19 data: 74253d2500000009 ..."
Result<Target> capture_epoll(const FdInfo& seen, bool frozen) {
  Epoll epoll;
  for (const std::string_view line : lines_of(seen.info)) {
    if (!line.starts_with("tfd:")) continue;
    const auto words = words_of(line.substr(4));
    const auto number = static_cast<std::uint32_t>(leading_number(words.at(0)));
    epoll.watches.push_back({static_cast<int>(number),
                             static_cast<std::uint32_t>(leading_number(words.at(2), 16)),
                             leading_number(words.at(4), 16)});
  }
  if (frozen) FERRY_TRY(check_watched_files(seen.pid, seen.number, epoll));
  return epoll;
}

}  // namespace

Result<> check_watched_files(int pid, int number, const Epoll& epoll) {
  for (const auto& watch : epoll.watches) {
    const kcmp_epoll_slot slot{static_cast<std::uint32_t>(number),
                               static_cast<std::uint32_t>(watch.number), 0};
    if (syscall(SYS_kcmp, pid, pid, KCMP_EPOLL_TFD, watch.number, &slot) != 0) {
      return fail("its epoll descriptor {} watches a file that is no longer descriptor {}", number,
                  watch.number);
    }
  }
  return {};
}

Result<Target> capture_event_source(const FdInfo& seen, bool frozen) {
  // In a running process, the number may have been reused since its link was read.
  const auto is = [&](std::string_view kind, std::string_view label) {
    return seen.name.ends_with(kind) && !value_after(seen.info, label).empty();
  };
  if (is("[eventpoll]", "pos")) return capture_epoll(seen, frozen);
  if (is("[timerfd]", "it_value")) return capture_timer(seen, frozen);
  if (is("[signalfd]", "sigmask"))
    return SignalReader{leading_number(value_after(seen.info, "sigmask"), 16)};
  if (is("[eventfd]", "eventfd-count")) return capture_counter(seen, frozen);
  return fail("it has {} open", describe_device(seen.name));
}

bool has_edge_watch(const std::vector<FdInfo>& all, std::uint64_t inode) {
  const std::string file = fmt::format(" ino:{:x} ", inode);
  const auto is_edge = [&](std::string_view line) {
    return line.starts_with("tfd:") && line.find(file) != line.npos &&
           (leading_number(words_of(line.substr(4)).at(2), 16) & EPOLLET) != 0;
  };
  return std::ranges::any_of(all, [&](const FdInfo& seen) {
    return seen.name.ends_with("[eventpoll]") && std::ranges::any_of(lines_of(seen.info), is_edge);
  });
}

Result<Fd> make_event_source(const EventCounter& counter) {
  Fd event = FERRY_TRY(
      made(eventfd(0, EFD_CLOEXEC | (counter.semaphore ? EFD_SEMAPHORE : 0)), "an eventfd"));
  if (eventfd_write(event.get(), counter.count) != 0) return fail_errno("cannot set an eventfd");
  return event;
}

Result<Fd> make_event_source(const EventTimer& captured, Duration elapsed) {
  const EventTimer timer = with_expiries_during(captured, elapsed);
  Fd event = FERRY_TRY(made(timerfd_create(timer.clock, TFD_CLOEXEC), "a timerfd"));
  const itimerspec setting = setting_after(timer.countdown, elapsed);
  if (timerfd_settime(event.get(), 0, &setting, nullptr) != 0 ||
      (timer.ticks > 0 && ioctl(event.get(), set_timer_ticks, &timer.ticks) != 0)) {
    return fail_errno("cannot set a timerfd");
  }
  return event;
}

Result<Fd> make_event_source(const SignalReader& reader) {
  sigset_t signals{};
  std::memcpy(&signals, &reader.signals, sizeof reader.signals);
  return made(signalfd(-1, &signals, SFD_CLOEXEC), "a signalfd");
}

Result<Fd> make_event_source(const Epoll&) {
  return made(epoll_create1(EPOLL_CLOEXEC), "an epoll descriptor");
}

void restore_watches(Calls& calls, int number, const Epoll& epoll) {
  for (const Epoll::Watch& watch : epoll.watches) {
    const epoll_event event{watch.events, {.u64 = watch.data}};
    calls.add(fmt::format("watch descriptor {}", watch.number), SYS_epoll_ctl, number,
              EPOLL_CTL_ADD, watch.number, calls.place(event));
  }
}

}  // namespace ferry::image
