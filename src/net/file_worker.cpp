#include "net/file_worker.h"

namespace ferry::net {

FileWorker::FileWorker(Loop& loop) : look_timer_(loop), failure_timer_(loop), worker_(loop) {}

void FileWorker::run(Task work) {
  if (unfinished_++ == 0) look_timer_.every(timeouts::hang_look_interval, [this] { look(); });
  worker_.run(
      [watch = watch_, work = std::move(work)] {
        const WatchedThread watched(watch);
        work();
        return Result<>();
      },
      [this](const Result<>&) { finish(false); });
}

FileWorker::Wanted FileWorker::expect(std::function<void(const Error&)> fail) {
  if (unfinished_++ == 0) look_timer_.every(timeouts::hang_look_interval, [this] { look(); });
  if (hang_) failure_timer_.after(0s, [this] { fail_next(); });
  expected_.push_back({std::make_shared<std::atomic<bool>>(!hang_), std::move(fail)});
  return expected_.back().wanted;
}

bool FileWorker::finish(bool is_wanted) {
  if (is_wanted) expected_.pop_front();
  if (--unfinished_ > 0) return is_wanted;
  look_timer_.cancel();
  if (expected_.empty()) hang_.reset();
  watch_->abandoned = hang_.has_value();
  return is_wanted;
}

void FileWorker::look() {
  if (hang_) return;
  const auto [looks, path] = watch_->look();
  const Duration blocked = looks * timeouts::hang_look_interval;
  if (blocked < limit_) return;
  hang_ = Error{fmt::format("{} has not answered for {:g} s; check its disk or file server",
                            path.empty() ? "a file system" : path, to_seconds(blocked)),
                ETIME};
  watch_->abandoned = true;
  for (const Expected& each : expected_) *each.wanted = false;
  fail_next();
}

// One at a time, since each `done` may destroy this.
void FileWorker::fail_next() {
  if (expected_.empty()) return;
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
