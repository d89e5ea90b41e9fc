#include "image/precopy/probe_meeting.h"

#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/timeouts/pin_probe.h"

namespace ferry::image {
namespace {

std::mutex meeting_mutex;
std::condition_variable all_have_come;
int awaited_count = 0;
Instant latest_arrival;

}  // namespace

ProbeMeeting::ProbeMeeting() {
  const std::scoped_lock lock(meeting_mutex);
  ++awaited_count;
}

void ProbeMeeting::leave() {
  if (!std::exchange(is_awaited_, false)) return;
  const std::scoped_lock lock(meeting_mutex);
  latest_arrival = Clock::now();
  if (--awaited_count == 0) all_have_come.notify_all();
}

void ProbeMeeting::join() {
  leave();
  std::unique_lock lock(meeting_mutex);
  while (awaited_count > 0 && Clock::now() < latest_arrival + timeouts::next_pin_probe)
    all_have_come.wait_until(lock, latest_arrival + timeouts::next_pin_probe);
}

}  // namespace ferry::image
