#include "net/file_worker.h"

#include "base/refusal.h"

namespace ferry::net {

FileWorker::FileWorker(Loop& loop, ThreadStart when)
    : look_timer_(loop), failure_timer_(loop), worker_(loop, when) {}

void FileWorker::run(Task work) {
  count_work();
  worker_.run(
      [watch = watch_, work = std::move(work)] {
        const WatchedThread watched(watch);
        watch->abandoned = false;
        work();
        return Result<>();
      },
      [this](const Result<>&) { finish(false); });
}

FileWorker::Wanted FileWorker::expect(std::function<void(const Error&)> fail) {
  count_work();
  if (hang_) failure_timer_.after(0s, [this] { fail_next(); });
  expected_.push_back({std::make_shared<std::atomic<bool>>(!hang_), std::move(fail)});
  return expected_.back().wanted;
}

bool FileWorker::finish(bool is_wanted) {
  if (is_wanted) expected_.pop_front();
  longest_ = {};
  if (--unfinished_ > 0) return is_wanted;
  look_timer_.cancel();
  if (expected_.empty()) hang_.reset();
  watch_->abandoned = hang_.has_value();
  return is_wanted;
}

void FileWorker::count_work() {
  if (unfinished_++ > 0) return;
  look_timer_.every(timeouts::hang_look_interval, [this] {
    if (hang_) return;
    longest_ = watch_->look();
    abandon_if_due();
  });
}

void FileWorker::set_time_limit(Duration limit) {
  limit_ = limit;
  abandon_if_due();
}

void FileWorker::abandon_if_due() {
  if (longest_.looks * timeouts::hang_look_interval >= limit_) abandon();
}

void FileWorker::abandon() {
  if (hang_ || unfinished_ == 0) return;
  const Duration blocked = longest_.looks * timeouts::hang_look_interval;
  const std::string time =
      blocked < timeouts::file_system_hang ? "" : fmt::format(" for {:g} s", to_seconds(blocked));
  hang_ = fail_as(ErrorKind::hang, "{} has not answered{}; check its disk or file server",
                  longest_.path.empty() ? "a file system" : longest_.path, time)
              .value();
  if (longest_.looks == 0) hang_->message = "earlier work of ferry has not ended yet; try again";
  watch_->abandoned = true;
  for (const Expected& each : expected_) *each.wanted = false;
  failure_timer_.after(0s, [this] { fail_next(); });
}

// One at a time, since each `done` may destroy this.
void FileWorker::fail_next() {
  if (!hang_ || expected_.empty()) return;
  const Error error = *hang_;
  const Expected next = std::move(expected_.front());
  expected_.pop_front();
  if (!expected_.empty()) failure_timer_.after(0s, [this] { fail_next(); });
  if (expected_.empty() && unfinished_ == 0) {
    hang_.reset();
    watch_->abandoned = false;
  }
  next.fail(error);
}

}  // namespace ferry::net
