#include "net/connection.h"

#include <sys/socket.h>

#include "base/log.h"
#include "base/timeouts/network.h"
#include "net/handshake.h"

namespace ferry::net {
namespace {

constexpr std::size_t queued_bytes_max = 64 * mebibyte;
constexpr std::size_t tls_record_bytes = 16 * kibibyte;
constexpr int records_in_one_turn = 16;  // then other connections get their turn

struct Header {
  std::uint32_t message_bytes = 0;
  Topic topic{};
};
constexpr std::size_t header_bytes = 5;

}  // namespace

Connection::Connection(Loop& loop, TlsSocket socket, std::size_t bytes_max)
    : loop_(loop), socket_(std::move(socket)), watch_(loop, socket_.fd()), bytes_max_(bytes_max) {
  fail_when_silent(socket_.fd(), timeouts::connection_silence);
}

// The owners have a count of their own, so the last one closes it even while it calls a handler.
std::shared_ptr<Connection> Connection::make(Loop& loop, TlsSocket socket, std::size_t bytes_max) {
  std::shared_ptr<Connection> self(new Connection(loop, std::move(socket), bytes_max));
  return {self.get(), [self](Connection*) mutable { std::exchange(self, nullptr)->close(); }};
}

void Connection::close() {
  closed_ = true;
  on_message_ = nullptr;
  on_broken_ = nullptr;
}

void Connection::start(OnMessage on_message, OnBroken on_broken) {
  on_message_ = std::move(on_message);
  on_broken_ = std::move(on_broken);
  read_soon();
}

// Reads from the loop without waiting for the watch, because TLS may hold input that it has already
// taken from the socket.
void Connection::read_soon() {
  loop_.post([weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->read_messages();
  });
}

void Connection::read_messages() {
  const auto self = shared_from_this();
  std::array<std::byte, tls_record_bytes> record;
  for (int turn = 0; turn < records_in_one_turn; ++turn) {
    if (broken_ || closed_) return;
    const auto count = socket_.read(record);
    if (!count) return break_off(count.error());
    if (*count == 0) return watch_.when_readable([this] { read_messages(); });
    input_.insert(input_.end(), record.begin(), record.begin() + static_cast<long>(*count));
    if (!deliver_messages()) return;
  }
  read_soon();
}

// Returns false if reading should stop, for example because a handler has closed the connection.
bool Connection::deliver_messages() {
  ByteView rest = input_;
  while (rest.size() >= header_bytes) {
    const Header header = *decode<Header>(rest.first(header_bytes));
    if (header.message_bytes > bytes_max_) {
      break_off({fmt::format("received a message of {} bytes", header.message_bytes)});
      return false;
    }
    if (rest.size() < header_bytes + header.message_bytes) break;
    const OnMessage handle = on_message_;  // a copy, because the handler may replace itself
    handle(header.topic, rest.subspan(header_bytes, header.message_bytes));
    if (closed_) return false;
    rest = rest.subspan(header_bytes + header.message_bytes);
  }
  if (rest.size() < input_.size()) input_ = Bytes(rest.begin(), rest.end());
  return true;
}

void Connection::send_bytes(Topic topic, ByteView message) {
  if (broken_) return;
  if (message.size() > bytes_max_) {
    Error error{fmt::format("cannot send a message of {} bytes; the limit is {}", message.size(),
                            bytes_max_)};
    log_warning("{}", error.message);
    return break_off(std::move(error));
  }
  if (queued_bytes_ > queued_bytes_max + longest_queued_bytes_)
    return break_off({"the other end has stopped reading"});
  longest_queued_bytes_ = std::max(queue_.empty() ? 0 : longest_queued_bytes_, message.size());
  Bytes& frame =
      queue_.emplace_back(encode(Header{static_cast<std::uint32_t>(message.size()), topic}));
  frame.insert(frame.end(), message.begin(), message.end());
  queued_bytes_ += frame.size();
  if (queue_.size() == 1) write_queue();
}

void Connection::write_queue() {
  while (!queue_.empty()) {
    const auto count = socket_.write(ByteView(queue_.front()).subspan(front_bytes_written_));
    if (!count) {
      // The next read reports the end, but only after the last messages that the other end sent.
      shutdown(socket_.fd(), SHUT_RDWR);
      return;
    }
    if (*count == 0) return watch_.when_writable([this] { write_queue(); });
    queued_bytes_ -= *count;
    front_bytes_written_ += *count;
    if (front_bytes_written_ < queue_.front().size()) continue;
    queue_.pop_front();
    front_bytes_written_ = 0;
  }
}

void Connection::break_off(Error error) {
  broken_ = true;
  queue_.clear();
  queued_bytes_ = 0;
  loop_.post([weak = weak_from_this(), error = std::move(error)] {
    const auto self = weak.lock();
    if (self && self->on_broken_) std::exchange(self->on_broken_, nullptr)(error);
  });
}

Pending dial_agent(Loop& loop, const Target& target, const Credentials& credentials,
                   Duration timeout, std::function<void(Result<std::shared_ptr<Connection>>)> done,
                   Packets packets, Task on_connected) {
  return call(
      loop, target, credentials, {.role = Introduction::Role::command}, timeout,
      [&loop, done = std::move(done)](Result<TlsSocket> socket) {
        if (!socket) return done(tl::unexpected(socket.error()));
        done(Connection::make(loop, std::move(*socket)));
      },
      packets, std::move(on_connected));
}

}  // namespace ferry::net
