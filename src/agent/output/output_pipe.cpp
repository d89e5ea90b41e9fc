#include "agent/output/output_pipe.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include "base/pipe.h"

namespace ferry::agent {

using protocol::output::chunk_bytes_max;

namespace {

// More than a terminal holds.
constexpr std::size_t terminal_bytes_max = mebibyte;

}  // namespace

OutputPipe::OutputPipe(net::Loop& loop, protocol::output::StreamId stream, Packed packed, Fd pipe,
                       net::Task on_read)
    : outlet_(stream, packed.offset),
      spool_(std::move(packed.bytes)),
      pipe_(std::move(pipe)),
      is_terminal_(isatty(pipe_.get()) == 1),
      pacer_(is_terminal_ ? ReadPacer::terminal_bulk_bytes : ReadPacer::bulk_bytes),
      pause_(loop),
      on_read_(std::move(on_read)) {
  if (!pipe_) return;
  set_nonblocking(pipe_.get());
  watch_.emplace(loop, pipe_.get());
}

void OutputPipe::refill(bool spool_may_grow) {
  spool_may_grow_ = spool_may_grow;
  outlet_.append(spool_.take(outlet_.room()));
  if (!pipe_ && spool_.empty()) outlet_.flush();
  if (!pipe_ || frozen_ || !has_room() || std::exchange(watching_, true)) return;
  watch_->when_readable([this] { on_readable(); });
}

void OutputPipe::on_readable() {
  watching_ = false;
  if (!pipe_ || frozen_ || !has_room()) return;
  const std::size_t spooled = spool_.size();
  read_at_most(chunk_bytes_max);
  pause_for(pacer_.pause_after_read(spool_.size() - spooled, Clock::now()));
  const net::Task on_read = on_read_;
  on_read();
}

void OutputPipe::pause_for(Duration pause) {
  if (pause == Duration::zero()) return;
  watching_ = true;
  pause_.after(pause, [this] { on_readable(); });
}

// A terminal gives 4 KiB at a time, and fails with EIO where a pipe would be at its end.
void OutputPipe::read_at_most(std::size_t bytes_max) {
  Bytes bytes(std::min(bytes_max, chunk_bytes_max));
  ssize_t count = 0;
  while ((count = read(pipe_.get(), bytes.data(), std::min(bytes.size(), bytes_max))) > 0) {
    append(ByteView(bytes).first(count));
    bytes_max -= count;
    if (bytes_max == 0) return;
  }
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  watch_.reset();
  pipe_.reset();
}

// Reads only what is in the pipe now, because a child that the rank left behind may write for ever.
// A terminal does not count all that it holds.
void OutputPipe::read_what_is_there() {
  if (pipe_ && is_terminal_) return read_at_most(terminal_bytes_max);
  int count = 0;
  if (pipe_ && ioctl(pipe_.get(), FIONREAD, &count) == 0 && count > 0) read_at_most(count);
}

OutputPipe::Packed OutputPipe::freeze() {
  frozen_ = true;
  read_what_is_there();
  Packed packed{outlet_.acknowledged()};
  packed.bytes.append(outlet_.kept());
  packed.bytes.share(spool_);
  return packed;
}

bool OutputPipe::has_writer() const {
  return ferry::has_writer(pipe_);
}

void OutputPipe::close() {
  read_what_is_there();
  watch_.reset();
  pipe_.reset();
}

}  // namespace ferry::agent
