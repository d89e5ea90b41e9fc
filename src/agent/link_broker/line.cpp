#include "agent/link_broker/line.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "base/timeouts/network.h"
#include "base/transient.h"
#include "net/socket.h"

namespace ferry::agent {
Result<std::pair<Line, Line>> make_local_line(const InboxMemory& near_inbox,
                                              const InboxMemory& far_inbox) {
  auto [near_socket, far_socket] = FERRY_TRY(make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK));
  Fd near_ring(memfd_create(transient_memfd_name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!near_ring) return fail_errno("cannot make the memory for a ring");
  Fd far_ring(fcntl(near_ring.get(), F_DUPFD_CLOEXEC, 0));
  if (!far_ring) return fail_errno("cannot share the memory for a ring");
  return std::pair(Line{std::move(near_socket), std::move(near_ring), {near_inbox, far_inbox}},
                   Line{std::move(far_socket), std::move(far_ring), {far_inbox, near_inbox}});
}

Line make_remote_line(Fd socket) {
  net::fail_when_silent(socket.get(), timeouts::link_silence);
  return {.socket = std::move(socket)};
}

bool write_at_once(const Line& line, ByteView bytes) {
  return send(line.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

std::vector<Fd> descriptors_for_rank(Line line) {
  // From here on the channel does its own probing.
  if (!line.ring) net::stop_probing(line.socket.get());
  mark_transient(line.socket.get());
  std::vector<Fd> descriptors;
  descriptors.push_back(std::move(line.socket));
  if (line.ring) descriptors.push_back(std::move(line.ring));
  for (const InboxMemory& inbox : line.inboxes) {
    if (!descriptors.emplace_back(fcntl(inbox->get(), F_DUPFD_CLOEXEC, 0))) return {};
  }
  return descriptors;
}

}  // namespace ferry::agent
