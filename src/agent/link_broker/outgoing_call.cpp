#include "agent/link_broker/outgoing_call.h"

#include <unistd.h>

#include "base/overloaded.h"
#include "base/timeouts/network.h"

namespace ferry::agent {

void OutgoingCall::dial(PathFinder& paths, NodeId node, const net::Address& listed) {
  finding_ = paths.find_for_link(node, [this, listed](const std::optional<LinkPath>& found) {
    if (!found) return no_path_.after(0s, [this] { report(Missed{}); });
    path_ = *found;
    connect({listed, path_.ip});
  });
}

void OutgoingCall::connect(const net::Target& target) {
  connecting_ =
      net::connect_to(loop_, target, timeouts::link_socket_connect, [this](Result<Fd> socket) {
        if (!socket) return report(Missed{});
        if (!path_.is_translated)
          hello_ = tie_hello(key_, hello_, net::ends_at_caller(socket->get()));
        Line line = make_remote_line(std::move(*socket));
        if (!write_at_once(line, hello_)) return report(Missed{});
        await_answer(std::move(line));
        report(HelloSent{});
      });
}

void OutgoingCall::await_answer(Line line) {
  line_ = std::move(line);
  watch_.emplace(loop_, line_.socket.get());
  watch_->when_readable([this] { read_answer(); });
}

void OutgoingCall::read_answer() {
  Answer answer = open_answer(key_, hello_, answer_);
  while (const auto* incomplete = std::get_if<Incomplete>(&answer)) {
    Bytes more(incomplete->missing_bytes);
    const ssize_t size = TEMP_FAILURE_RETRY(read(line_.socket.get(), more.data(), more.size()));
    if (size < 0 && errno == EAGAIN) return watch_->when_readable([this] { read_answer(); });
    if (size <= 0) return report(Closed{});
    answer_.insert(answer_.end(), more.begin(), more.begin() + size);
    answer = open_answer(key_, hello_, answer_);
  }
  std::visit(Overloaded{
                 [](Incomplete) {},
                 [this](Forged) { report(Missed{}); },
                 [this](const auto& genuine) { report(genuine); },
             },
             answer);
}

Line OutgoingCall::take_line() {
  watch_.reset();
  return std::move(line_);
}

}  // namespace ferry::agent
