#include "rank/engine/agent_line.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/log.h"
#include "base/own_descriptor.h"
#include "protocol/report.h"

namespace ferry::rank {
namespace {

template <class T>
T or_stop(Result<T> result) {
  if (!result) stop_process("this rank has lost its agent: " + result.error().message);
  return std::move(*result);
}

void adopt(int socket) {
  set_nonblocking(socket);
  fcntl(socket, F_SETFD, FD_CLOEXEC);
}

}  // namespace

void stop_process(std::string_view reason) {
  say("{}", reason);
  _exit(protocol::exit_stopped_by_ferry);
}

AgentLine::AgentLine(Fd socket) : socket_(std::move(socket)) {
  adopt(socket_.get());
}

void AgentLine::queue(const protocol::FromRank& message) {
  queue_.push_back(encode(message));
}

void AgentLine::send_queued() {
  while (!queue_.empty() && or_stop(send_packet(socket_.get(), queue_.front()))) queue_.pop_front();
}

std::optional<AgentLine::Call> AgentLine::receive() {
  while (std::optional<Packet> packet = or_stop(receive_packet(socket_.get()))) {
    for (Fd& each : packet->descriptors) each = above_standard(std::move(each));
    const auto [message, pid] = or_stop(decode<protocol::Addressed>(packet->bytes));
    if (pid != 0 && pid != getpid()) continue;
    if (std::holds_alternative<protocol::Resume>(message)) adopt(socket_.get());
    return Call{message, std::move(packet->descriptors)};
  }
  return std::nullopt;
}

pollfd AgentLine::wait_entry() const {
  return {.fd = socket_.get(), .events = static_cast<short>(POLLIN | (all_sent() ? 0 : POLLOUT))};
}

}  // namespace ferry::rank
