#include "agent/output/output_pipe.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace ferry::agent {

using protocol::output::chunk_bytes_max;

OutputPipe::OutputPipe(net::Loop& loop, protocol::output::StreamId stream, const Packed& packed,
                       Fd pipe, net::Task on_read)
    : outlet_(stream, packed.offset),
      pipe_(std::move(pipe)),
      pause_(loop),
      on_read_(std::move(on_read)) {
  append(packed.bytes);
  if (!pipe_) return;
  set_nonblocking(pipe_.get());
  watch_.emplace(loop, pipe_.get());
}

void OutputPipe::refill(bool spool_may_grow) {
  spool_may_grow_ = spool_may_grow;
  const auto end =
      spool_.begin() + static_cast<std::ptrdiff_t>(std::min(outlet_.room(), spool_.size()));
  outlet_.append(Bytes(spool_.begin(), end));
  spool_.erase(spool_.begin(), end);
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

void OutputPipe::read_at_most(std::size_t bytes_max) {
  Bytes bytes(bytes_max);
  const ssize_t count = read(pipe_.get(), bytes.data(), bytes.size());
  if (count > 0) return append(ByteView(bytes).first(count));
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  watch_.reset();
  pipe_.reset();
}

// Reads only what is in the pipe now, because a child that the rank left behind may write for ever.
void OutputPipe::read_what_is_there() {
  int count = 0;
  if (pipe_ && ioctl(pipe_.get(), FIONREAD, &count) == 0 && count > 0) read_at_most(count);
}

OutputPipe::Packed OutputPipe::freeze() {
  frozen_ = true;
  read_what_is_there();
  Packed packed{outlet_.acknowledged(), Bytes(outlet_.kept().begin(), outlet_.kept().end())};
  packed.bytes.insert(packed.bytes.end(), spool_.begin(), spool_.end());
  return packed;
}

bool OutputPipe::has_writer() const {
  pollfd hang_up{.fd = pipe_.get()};
  return pipe_ && poll(&hang_up, 1, 0) != 1;
}

void OutputPipe::close() {
  read_what_is_there();
  watch_.reset();
  pipe_.reset();
}

}  // namespace ferry::agent
