#include "rank/engine/relay_port.h"

#include <sys/epoll.h>

#include "link/packet_sink.h"

namespace ferry::rank {

void RelayPort::open(std::unique_ptr<link::Link> link) {
  if (link_) close();
  link_ = std::move(link);
  is_usable_ = true;
  epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
  if (epoll_ctl(epoll_, EPOLL_CTL_ADD, link_->socket(), &event) != 0) close();
}

void RelayPort::close() {
  release();
  if (link_) epoll_ctl(epoll_, EPOLL_CTL_DEL, link_->socket(), nullptr);
  link_.reset();
  reader_.restart();
  is_usable_ = false;
  links_.end_all();
}

void RelayPort::begin_message(std::size_t bytes) {
  if (!burst_.add(bytes) || !batching_.may_hold(Clock::now())) {
    if (std::exchange(is_held_, false)) batching_.released(Clock::now());
  } else if (!std::exchange(is_held_, true)) {
    batching_.held(Clock::now());
  }
}

void RelayPort::release() {
  if (std::exchange(is_held_, false)) batching_.released(Clock::now());
  send();
}

// Returns whether the link took anything.
bool RelayPort::send() {
  bool any = false;
  while (link_ && !links_.unsent().empty()) {
    const ByteView bytes = links_.unsent();
    const std::size_t written = link_->write({&bytes, 1});
    if (written == 0) break;
    links_.sent(written);
    any = true;
  }
  return any;
}

bool RelayPort::progress() {
  burst_.end();
  if (!link_) return false;
  const link::ReadResult result = link::read_packets(
      *link_, reader_, std::exchange(is_signalled_, false),
      [this](const auto& header, ByteView payload) { links_.on_packet(header, payload); });
  if (result == link::ReadResult::ended) close();
  return send() || result != link::ReadResult::nothing;
}

bool RelayPort::arm() {
  return !link_ || link_->arm(!links_.unsent().empty()) != 0;
}

}  // namespace ferry::rank
