#include "agent/hosting/signal_queue.h"

#include <csignal>

#include "base/timeouts/job.h"
#include "image/threads/signals.h"
#include "protocol/tree/signal_log.h"

namespace ferry::agent {

SignalQueue::SignalQueue(net::Loop& loop, std::weak_ptr<image::Process> process)
    : process_(std::move(process)), next_try_(loop) {}

void SignalQueue::send(int number) {
  if (queued_.size() < protocol::tree::SignalLog::kept_max) queued_.push_back(number);
  if (!is_held_) send_queued();
}

void SignalQueue::hold() {
  is_held_ = true;
  next_try_.cancel();
}

void SignalQueue::release(std::span<const int> missed) {
  is_held_ = false;
  queued_.insert(queued_.begin(), missed.begin(), missed.end());
  if (!queued_.empty()) backlog_due_ = Clock::now() + timeouts::held_signals;
  send_queued();
}

void SignalQueue::send_queued() {
  const auto process = process_.lock();
  for (; process && !queued_.empty(); queued_.pop_front()) {
    const int number = queued_.front();
    if (must_wait(number)) return next_try_.after(pause(), [this] { send_queued(); });
    process->send_signal(number);
    sent_at_[number] = Clock::now();
  }
}

// It shrinks, so that the queue also catches up with signals that keep coming.
Duration SignalQueue::pause() const {
  return std::clamp<Duration>((backlog_due_ - Clock::now()) / std::ssize(queued_),
                              timeouts::held_signal_pause_min, timeouts::held_signal_pause_max);
}

// A rank that blocks a signal for long would have lost its repeats without a move too.
bool SignalQueue::must_wait(int number) const {
  const Instant now = Clock::now();
  if (number == SIGSTOP || number == SIGCONT || now > backlog_due_ + timeouts::held_signals)
    return false;
  const auto last = sent_at_.find(number);
  return (last != sent_at_.end() && now < last->second + pause()) ||
         (image::pending_signal_set(process_.lock()->pid()) >> (number - 1) & 1) != 0;
}

}  // namespace ferry::agent
