#include "image/replay/log_sender.h"

#include "image/wire.h"

namespace ferry::image {

using replay::ControlCopy;
using replay::LogState;

namespace {

std::string why_log_ended(LogState state, std::uint64_t log_bytes) {
  if (state == LogState::concurrent_calls) return "two threads of the rank called MPI at once";
  if (state == LogState::unpolled_orders)
    return "another rank used its window while it made no MPI call";
  return fmt::format("its log of {} MiB overflowed", log_bytes / mebibyte);
}

}  // namespace

Result<> LogSender::await_start() {
  return receive_status(FERRY_TRY(control_.read()).head);
}

Result<bool> LogSender::exchange(bool is_complete) {
  if (status_.has_ended) return false;
  const ControlCopy control = FERRY_TRY(control_.read());
  if (control.state != LogState::open || control.head - sent_bytes_ > log_bytes_) {
    FERRY_TRY(give_up(why_log_ended(control.state, log_bytes_)));
    return false;
  }
  const std::uint64_t room = twin_log_bytes - (sent_bytes_ - status_.consumed_bytes);
  const std::uint64_t waiting = control.head - sent_bytes_;
  FERRY_TRY(send_chunk({std::min(waiting, room), is_complete && waiting <= room}));
  FERRY_TRY(receive_status(control.head));
  return waiting > room && room > twin_log_bytes / 4;
}

Result<> LogSender::send_chunk(const LogChunk& chunk) {
  FERRY_TRY(send_memory_stage(stream_, chunk));
  for (const std::uint64_t end = sent_bytes_ + chunk.bytes; sent_bytes_ < end;) {
    const std::size_t bytes = std::min(end - sent_bytes_, block_bytes_max);
    if (buffer_.size() < bytes) buffer_.resize(bytes);
    const MutableByteView block = std::span(buffer_).first(bytes);
    FERRY_TRY(memory_.gather(log_ranges(sent_bytes_, bytes, log_bytes_), block));
    FERRY_TRY(send_block(stream_, block));
    sent_bytes_ += bytes;
  }
  return chunk.bytes == 0 ? Result<>() : control_.write(&ControlCopy::tail, sent_bytes_);
}

Result<> LogSender::receive_status(std::uint64_t written) {
  TwinStatus status = FERRY_TRY(receive_message<TwinStatus>(stream_));
  status.consumed_bytes = std::clamp(status.consumed_bytes, status_.consumed_bytes, sent_bytes_);
  status_ = std::move(status);
  lag_.update(written, status_.consumed_bytes, Clock::now());
  return {};
}

Result<> LogSender::give_up(std::string reason) {
  if (status_.has_ended) return {};
  FERRY_TRY(send_chunk({.gives_up = true}));
  FERRY_TRY(receive_status(sent_bytes_));
  status_.has_ended = true;
  status_.failure = std::move(reason);
  return {};
}

}  // namespace ferry::image
