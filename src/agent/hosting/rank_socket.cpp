#include "agent/hosting/rank_socket.h"

#include <sys/socket.h>

#include "base/codec.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

RankSocket::RankSocket(net::Loop& loop, Fd socket, Fd other_end,
                       std::function<void(protocol::FromRank)> on_message)
    : socket_(std::move(socket)),
      other_end_(std::move(other_end)),
      watch_(loop, socket_.get()),
      retry_(loop),
      on_message_(std::move(on_message)) {
  set_nonblocking(socket_.get());
  await_message();
}

void RankSocket::await_message() {
  watch_.when_readable([this] {
    auto message = take_message();
    if (!closed_) await_message();
    const auto handle = on_message_;
    if (message) handle(std::move(*message));
  });
}

std::optional<protocol::FromRank> RankSocket::take_message() {
  const auto packet = receive_packet(socket_.get());
  closed_ = !packet;
  if (!packet || !*packet) return std::nullopt;
  return decode<protocol::FromRank>((*packet)->bytes)
      .value_or(protocol::Abort{1, "it wrote to the descriptor that belongs to ferry"});
}

void RankSocket::take_back_unread() {
  queue_.clear();
  char first = 0;
  while (recv(other_end_.get(), &first, 1, MSG_DONTWAIT) > 0) continue;
}

void RankSocket::send(const protocol::Addressed& message, std::vector<Fd> descriptors) {
  queue_.push_back({encode(message), std::move(descriptors)});
  if (queue_.size() == 1) write_queue();
}

void RankSocket::write_queue() {
  for (; !queue_.empty(); queue_.pop_front()) {
    std::vector<int> numbers;
    for (const Fd& descriptor : queue_.front().descriptors) numbers.push_back(descriptor.get());
    const Result<bool> sent = send_packet(socket_.get(), queue_.front().bytes, numbers);
    if (sent == false) return watch_.when_writable([this] { write_queue(); });
    if (sent || sent.error().error_number == EPIPE) continue;
    // The kernel is short of memory, or this user has too many descriptors in flight.
    return retry_.after(timeouts::rank_socket_retry, [this] { write_queue(); });
  }
}

}  // namespace ferry::agent
