#include "net/records.h"

#include <poll.h>
#include <sys/socket.h>

#include <thread>
#include <utility>

#include "base/timeouts/pages.h"

namespace ferry::net {
namespace {

constexpr std::size_t tag_bytes = RecordCipher::tag_bytes;

// Enough for the small records that usually follow a large one.
constexpr std::size_t read_ahead_bytes = 2 * kibibyte;

// After so much in one direction, a stream counts as a long copy.
constexpr std::uint64_t bulk_bytes_min = 8 * mebibyte;
constexpr int bulk_buffer_bytes = 2 * mebibyte;

// The size has its own check, because a reader that trusted a damaged size could wait for ever.
struct RecordHeader {
  std::uint32_t size = 0;
  std::uint32_t size_inverted = 0;
};

void wait_until(int socket, short events) {
  pollfd wanted{.fd = socket, .events = events};
  poll(&wanted, 1, -1);
}

}  // namespace

Result<> RecordWriter::append(ByteView bytes) {
  while (!bytes.empty()) {
    const auto size = static_cast<std::uint32_t>(std::min(bytes.size(), record_bytes_max));
    const RecordHeader header{size, ~size};
    const std::size_t start = unsent_;
    unsent_ += sizeof header + size + tag_bytes;
    if (buffer_.size() < unsent_) buffer_.resize(unsent_);
    std::memcpy(&buffer_[start], &header, sizeof header);
    cipher_.encrypt(bytes.first(size), {&buffer_[start + sizeof header], size + tag_bytes});
    bytes = bytes.subspan(size);
    if (unsent_ >= record_bytes_max) FERRY_TRY(flush());
  }
  return {};
}

Result<> RecordWriter::flush() {
  for (ByteView rest(buffer_.data(), std::exchange(unsent_, 0)); !rest.empty();) {
    const ssize_t count = send(socket_, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return fail_errno("the connection broke");
    rest = rest.subspan(std::max<ssize_t>(count, 0));
    if (!rest.empty()) wait_until(socket_, POLLOUT);
  }
  return {};
}

// A record that fits is decrypted straight into the caller's buffer.
Result<> RecordReader::read(MutableByteView bytes) {
  while (!bytes.empty()) {
    std::size_t count = std::min(bytes.size(), plain_.size());
    copy_bytes(plain_.first(count), bytes.data());
    plain_ = plain_.subspan(count);
    if (count == 0) {
      const MutableByteView record = FERRY_TRY(next_record());
      const std::size_t size = record.size() - tag_bytes;
      const bool fits = size <= bytes.size();
      FERRY_TRY(cipher_.decrypt(record, (fits ? bytes : record).first(size)));
      if (fits) count = size;
      if (!fits) plain_ = record.first(size);
    }
    bytes = bytes.subspan(count);
  }
  return {};
}

Result<MutableByteView> RecordReader::next_record() {
  RecordHeader header;
  std::memcpy(&header, FERRY_TRY(take(sizeof header)).data(), sizeof header);
  if (header.size != ~header.size_inverted || header.size > record_bytes_max)
    return fail("the connection is damaged: a record has an impossible size");
  bytes_in_a_row_ += header.size;
  return take(header.size + tag_bytes);
}

Result<MutableByteView> RecordReader::take(std::size_t count) {
  if (received_.size() < count) FERRY_TRY(receive_at_least(count));
  return std::exchange(received_, received_.subspan(count)).first(count);
}

Result<> RecordReader::receive_at_least(std::size_t count) {
  std::size_t size = received_.size();
  if (size > 0) std::memmove(buffer_.data(), received_.data(), size);
  received_ = {};
  const std::size_t limit = count + read_ahead_bytes;
  if (buffer_.size() < limit) buffer_.resize(limit);
  while (size < count) {
    const ssize_t added = recv(socket_, &buffer_[size], limit - size, 0);
    if (added == 0) return fail("the other end closed the connection");
    if (added < 0 && errno != EAGAIN) return fail_errno("the connection broke");
    size += std::max<ssize_t>(added, 0);
    if (size < count) FERRY_TRY(wait_for(count - size));
  }
  received_ = std::span(buffer_).first(size);
  return {};
}

// The thread wakes once for the rest of a record, and not for each packet. An earlier, larger
// count might never be reached.
//
// But TCP acknowledges each packet while a reader waits that way, and the sender pays for each
// acknowledgement. So in a long copy the thread pauses instead, and its next read acknowledges all.
Result<> RecordReader::wait_for(std::size_t count) {
  const bool is_bulk = bytes_in_a_row_ >= bulk_bytes_min;
  // This grows the socket's buffer. SO_RCVBUF has a lower limit, and would end its own growth.
  if (is_bulk && wake_bytes_ != 1) FERRY_TRY(set_wake_bytes(bulk_buffer_bytes));
  FERRY_TRY(set_wake_bytes(is_bulk ? 1 : static_cast<int>(count)));
  if (is_bulk) std::this_thread::sleep_for(timeouts::bulk_read_pause);
  wait_until(socket_, POLLIN);
  return {};
}

Result<> RecordReader::set_wake_bytes(int count) {
  if (std::exchange(wake_bytes_, count) != count &&
      setsockopt(socket_, SOL_SOCKET, SO_RCVLOWAT, &count, sizeof count) != 0)
    return fail_errno("cannot wait for the connection");
  return {};
}

}  // namespace ferry::net
