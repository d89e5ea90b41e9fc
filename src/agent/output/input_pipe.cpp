#include "agent/output/input_pipe.h"

#include <unistd.h>

#include "base/pipe.h"

namespace ferry::agent {

InputPipe::InputPipe(net::Loop& loop, protocol::output::Inlet inlet, Fd write_end, Fd read_end,
                     net::Task on_room)
    : inlet_(std::move(inlet)),
      write_end_(std::move(write_end)),
      read_end_(std::move(read_end)),
      on_room_(std::move(on_room)) {
  set_nonblocking(write_end_.get());
  watch_.emplace(loop, write_end_.get());
  watch_->when_writable([this] { write_on(); });
}

std::optional<protocol::output::InputWanted> InputPipe::request() const {
  return frozen_ ? std::nullopt : inlet_.request();
}

void InputPipe::take(const protocol::output::Input& input) {
  if (!frozen_ && inlet_.take(input)) write_on();
}

void InputPipe::write_on() {
  if (frozen_ || !write_end_) return;
  Bytes& unread = inlet_.unread;
  const ssize_t count = write(write_end_.get(), unread.data(), unread.size());
  if (count > 0) unread.erase(unread.begin(), unread.begin() + count);
  if (!unread.empty()) {
    watch_->when_writable([this] { write_on(); });
  } else if (inlet_.ended) {
    watch_.reset();
    write_end_.reset();
  }
  on_room_();
}

Result<protocol::output::Inlet> InputPipe::freeze() {
  const Bytes in_pipe = FERRY_TRY(peek_into_pipe(read_end_.get()));
  frozen_ = true;
  protocol::output::Inlet inlet = inlet_;
  inlet.unread.insert(inlet.unread.begin(), in_pipe.begin(), in_pipe.end());
  return inlet;
}

void InputPipe::thaw() {
  frozen_ = false;
  write_on();
}

}  // namespace ferry::agent
