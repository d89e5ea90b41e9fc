// The job's signals on their way to one rank. The kernel merges two signals of one number, so those
// that a move has held back are sent one by one, as the rank takes them.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "image/process.h"
#include "net/loop.h"

namespace ferry::agent {

class SignalQueue {
 public:
  SignalQueue(net::Loop& loop, std::weak_ptr<image::Process> process);

  void send(int number);

  void hold();  // until release(), nothing is sent
  std::vector<int> unsent() const { return {queued_.begin(), queued_.end()}; }
  bool is_held() const { return is_held_; }
  // `missed` are those that the job got while the rank was on its way here.
  void release(std::span<const int> missed);

 private:
  void send_queued();
  Duration pause() const;
  bool must_wait(int number) const;

  std::weak_ptr<image::Process> process_;
  std::deque<int> queued_;  // at most SignalLog::kept_max
  std::map<int, Instant> sent_at_;
  Instant backlog_due_;  // when those that were last held, and all since, should have been sent
  bool is_held_ = false;
  net::Timer next_try_;
};

}  // namespace ferry::agent
