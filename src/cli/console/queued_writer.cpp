#include "cli/console/queued_writer.h"

#include "base/log.h"
#include "base/timeouts/job.h"

namespace ferry::cli {
namespace {

constexpr std::size_t unwritten_max = 100'000;

}  // namespace

QueuedWriter::QueuedWriter(net::Loop& loop, Write write, std::function<void(const Error&)> on_error)
    : loop_(loop),
      write_(std::move(write)),
      on_error_(std::move(on_error)),
      worker_(loop),
      limit_(loop) {}

void QueuedWriter::write(std::string line) {
  if (unwritten_ == unwritten_max) return void(++omitted_);
  ++unwritten_;
  if (!worker_.has_thread()) return on_written(write_(as_bytes(line)));
  worker_.run([write = write_, line = std::move(line)] { return write(as_bytes(line)); },
              [this](const Result<>& written) { on_written(written); });
}

void QueuedWriter::on_written(const Result<>& written) {
  if (!written) on_error_(written.error());
  if (--unwritten_ > 0) return;
  if (omitted_ > 0)
    say("{} messages were left out while nobody read them", std::exchange(omitted_, 0));
  if (unwritten_ == 0) end_flush();
}

bool QueuedWriter::flush() {
  is_flushing_ = unwritten_ > 0;
  if (is_hurried_) hurry();
  while (is_flushing_) loop_.run();
  return unwritten_ == 0;
}

void QueuedWriter::hurry() {
  is_hurried_ = true;
  limit_.after(timeouts::log_flush, [this] { end_flush(); });
}

void QueuedWriter::end_flush() {
  if (std::exchange(is_flushing_, false)) loop_.stop();
}

}  // namespace ferry::cli
