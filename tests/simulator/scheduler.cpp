#include "simulator/scheduler.h"

#include <algorithm>

namespace ferry::simulator {

void Scheduler::after(Duration delay, Task task) {
  if (stopped_) return;
  heap_.push_back({now_ + delay, ++tasks_ever_, std::move(task)});
  std::ranges::push_heap(heap_, later);
}

bool Scheduler::run_next(Instant limit) {
  if (heap_.empty() || heap_.front().due > limit) return false;
  std::ranges::pop_heap(heap_, later);
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  now_ = event.due;
  event.task();
  return true;
}

void Scheduler::stop() {
  stopped_ = true;
  heap_.clear();
}

void Actor::after(Duration delay, Task task) {
  scheduler_.after(delay, [self = shared_from_this(), task = std::move(task)]() mutable {
    if (self->ended_) return;
    if (self->pauses_ == 0 && self->backlog_.empty()) return task();
    self->backlog_.push_back(std::move(task));
  });
}

void Actor::wake() {
  --pauses_;
  scheduler_.after(0s, [self = shared_from_this()] { self->catch_up(); });
}

void Actor::catch_up() {
  while (pauses_ == 0 && !backlog_.empty()) {
    const Task task = std::move(backlog_.front());
    backlog_.pop_front();
    task();
  }
}

void Actor::end() {
  ended_ = true;
  backlog_.clear();
}

void Actor::ring_by(Instant deadline, Task task) {
  if (deadline >= rings_at_) return;
  rings_at_ = deadline;
  const Instant now = scheduler_.now();
  after(std::max(deadline, now) - now, [this, deadline, task = std::move(task)] {
    if (rings_at_ != deadline) return;
    rings_at_ = never;
    task();
  });
}

}  // namespace ferry::simulator
