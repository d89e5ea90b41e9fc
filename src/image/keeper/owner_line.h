// How the keeper and the host give the owner service the listener of a CallFilter.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "base/packet.h"
#include "image/keeper/call_filter.h"

namespace ferry::image::keeper {

// `path` leads to the rank's `process_service_path` or `broker_path`.
inline Result<Fd> connect_to_service(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  Fd line(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (connect(line.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) return line;
  return fail_errno("cannot reach {}", path);
}

// The calls wait until the service has read this, so nobody need wait for its reply.
inline Result<> hand_over(const Fd& line, const Fd& listener, const CallFilter& filter) {
  const OwnerRequest request{OwnerCall::answer_calls, filter.address};
  FERRY_TRY(
      send_packet(line.get(), std::as_bytes(std::span(&request, 1)), std::array{listener.get()}));
  return {};
}

}  // namespace ferry::image::keeper
