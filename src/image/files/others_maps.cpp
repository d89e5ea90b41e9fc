#include "image/files/others_maps.h"

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "base/timeouts/image.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

struct Reading {
  std::shared_future<std::string> text;
  Instant deadline;
};

// A thread that holds the lock for long, or waits for it, is in this state.
bool has_uninterruptible_thread(int pid) {
  return std::ranges::any_of(list_proc(pid, "task").value_or(std::vector<int>()), [&](int thread) {
    const std::string stat = read_proc(pid, fmt::format("task/{}/stat", thread)).value_or("");
    const std::size_t name_end = stat.rfind(')');
    return name_end != stat.npos && stat.compare(name_end, 3, ") D") == 0;
  });
}

// A stuck process costs one thread and one wait, however often it is asked.
Reading begin_reading(int pid) {
  static std::mutex mutex;
  static std::map<int, Reading> readings;
  const std::lock_guard lock(mutex);
  std::erase_if(readings, [](const auto& each) {
    return each.second.text.wait_for(0s) == std::future_status::ready;
  });
  if (const auto found = readings.find(pid); found != readings.end()) return found->second;
  std::packaged_task<std::string()> task([pid] { return read_proc(pid, "maps").value_or(""); });
  const Reading reading{task.get_future(), Clock::now() + timeouts::others_maps};
  std::thread(std::move(task)).detach();
  return readings[pid] = reading;
}

}  // namespace

std::optional<std::string> read_maps_unless_stuck(int pid) {
  if (!has_uninterruptible_thread(pid)) return read_proc(pid, "maps").value_or("");
  const Reading reading = begin_reading(pid);
  if (reading.text.wait_for(reading.deadline - Clock::now()) != std::future_status::ready)
    return std::nullopt;
  return reading.text.get();
}

}  // namespace ferry::image
