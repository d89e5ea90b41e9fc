#include "cli/console/notices.h"

#include <unistd.h>

#include "base/fd.h"
#include "base/log.h"
#include "base/timeouts/job.h"

namespace ferry::cli {
namespace {

constexpr std::size_t unwritten_max = 100'000;

}  // namespace

Notices::Notices(net::Loop& loop) : loop_(loop), writer_(loop), limit_(loop) {
  divert_user_lines(this);
}

Notices::~Notices() {
  divert_user_lines(nullptr);
}

void Notices::take(std::string text) {
  if (unwritten_ == unwritten_max) return void(++omitted_);
  ++unwritten_;
  writer_.run([text = std::move(text)] { return write_all(STDERR_FILENO, as_bytes(text)); },
              [this](const Result<>&) { on_written(); });
}

void Notices::on_written() {
  if (--unwritten_ > 0) return;
  if (omitted_ == 0) return end_flush();
  say("{} messages were left out while nobody read them", std::exchange(omitted_, 0));
}

void Notices::flush() {
  is_flushing_ = unwritten_ > 0;
  if (is_hurried_) hurry();
  while (is_flushing_) loop_.run();
  if (unwritten_ == 0) divert_user_lines(nullptr);
}

void Notices::hurry() {
  is_hurried_ = true;
  limit_.after(timeouts::log_flush, [this] { end_flush(); });
}

void Notices::end_flush() {
  if (std::exchange(is_flushing_, false)) loop_.stop();
}

}  // namespace ferry::cli
