#include "base/hang_watch.h"

#include <unistd.h>

#include <utility>

#include "base/blocked_call.h"

namespace ferry {
namespace {

thread_local WatchedThread* this_thread = nullptr;

}  // namespace

std::shared_ptr<HangWatch> HangWatch::current() {
  return this_thread ? this_thread->watch_ : nullptr;
}

HangWatch::Hang HangWatch::look() {
  const std::scoped_lock lock(mutex_);
  Hang longest;
  for (Thread& thread : threads_) {
    BlockedCall call = find_blocked_call(thread.id).value_or(BlockedCall());
    const bool is_blocked = !call.fingerprint.empty();
    if (is_blocked && thread.place.progress)
      call.fingerprint += std::to_string(thread.place.progress());
    thread.looks = is_blocked && call.fingerprint == thread.fingerprint ? thread.looks + 1 : 0;
    thread.fingerprint = std::move(call.fingerprint);
    if (thread.looks > longest.looks)
      longest = {thread.looks, call.path.empty() ? thread.place.path : call.path};
  }
  return longest;
}

WatchedThread::WatchedThread(std::shared_ptr<HangWatch> watch)
    : watch_(std::move(watch)), outer_(this_thread) {
  add(gettid());
}

WatchedThread::WatchedThread(int thread) : watch_(HangWatch::current()), outer_(this_thread) {
  add(thread);
}

void WatchedThread::add(int thread) {
  if (!watch_) return;
  const std::scoped_lock lock(watch_->mutex_);
  entry_ = watch_->threads_.emplace(watch_->threads_.end());
  entry_->id = thread;
  this_thread = this;
}

void WatchedThread::watch_caller_instead() const {
  if (watch_) entry_->id = gettid();
}

WatchedThread::~WatchedThread() {
  if (!watch_) return;
  const std::scoped_lock lock(watch_->mutex_);
  watch_->threads_.erase(entry_);
  this_thread = outer_;
}

WorkingAt::WorkingAt(std::string path, std::function<std::uint64_t()> progress)
    : other_{std::move(path), std::move(progress)} {
  swap_places();
}

void WorkingAt::swap_places() {
  if (!this_thread) return;
  const std::scoped_lock lock(this_thread->watch_->mutex_);
  std::swap(this_thread->entry_->place, other_);
}

Result<> check_not_abandoned() {
  const std::shared_ptr<HangWatch> watch = HangWatch::current();
  if (watch && watch->abandoned) return fail("the work was given up while a file system hung");
  return {};
}

}  // namespace ferry
