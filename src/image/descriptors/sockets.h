// Unix sockets within one process tree, with what waits in them.
#pragma once

#include <functional>
#include <map>

#include "image/descriptors/descriptor.h"
#include "image/descriptors/named_connection.h"
#include "image/descriptors/socket_names.h"
#include "image/trace/calls.h"

namespace ferry::image {

// Whether mark_transient() was called on it.
bool is_transient(const FdInfo& seen);

// A process has such a socket for some microseconds. Unless the call is a mere question, it cannot
// be captured meanwhile.
bool is_call_to_owner_service(const FdInfo& seen);
bool is_calling_owner_service(int pid);

// An error for any other socket.
Result<Target> capture_socket(const FdInfo& seen, const std::vector<FdInfo>& all, bool frozen);

// Fills in the peer_pid of a frozen process's sockets.
Result<> read_peer_pids(Tracee& tracee, std::vector<Descriptor>& descriptors);

// An error if the listener may have a caller at its source who would not reach it at `place`, a
// path of this process. That is empty for any other machine.
Result<> check_callers(const ListeningSocket& listener, const std::string& place);

// An error if somebody has called the source's socket since its capture, as far as this host sees.
Result<> check_nobody_waits(const ListeningSocket& listener);

// SO_PEERCRED shows who has made a connection or has listened, so the same processes do that again.
class SocketMaker {
 public:
  using FindOwner = std::function<Result<SocketOwner>(std::int32_t pid)>;  // any one for zero

  // Call these for all sockets before open(), in the same order.
  Result<> listen(const ListeningSocket& listener, const FindOwner& process, SocketNames& names);
  Result<> connect(const SocketEnd& end, const std::vector<Descriptor>& all,
                   const FindOwner& process);

  Result<Fd> open(const ListeningSocket& listener);
  Result<Fd> open(const SocketEnd& end, const std::vector<Descriptor>& all);

 private:
  std::map<std::uint64_t, std::pair<Fd, Fd>> connections_;  // by the first end
  std::map<std::uint64_t, Fd> second_ends_;
  std::map<std::string, Fd> listeners_;
};

}  // namespace ferry::image
