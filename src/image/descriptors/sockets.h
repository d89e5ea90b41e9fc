// Unix sockets within one process tree, with what waits in them.
#pragma once

#include <functional>
#include <map>

#include "image/descriptors/descriptor.h"
#include "image/descriptors/named_connection.h"
#include "image/trace/calls.h"

namespace ferry::image {

// Whether mark_transient() was called on it.
bool is_transient(const FdInfo& seen);

// An error for any other socket.
Result<Target> capture_socket(const FdInfo& seen, const std::vector<FdInfo>& all, bool frozen);

// The host makes the socket, and the process binds it, since only the process has that path.
Result<Fd> make_unbound_socket(const ListeningSocket& listener);
Result<> restore_listening(Calls& calls, int number, const ListeningSocket& listener);

class SocketMaker {
 public:
  // Call this for all ends before open(), in the same order. SO_PEERCRED shows who has made a
  // connection, so the same processes make it again. `process` gives one by its pid, or for zero.
  Result<> connect(const SocketEnd& end, const std::vector<Descriptor>& all,
                   const std::function<SocketOwner(std::int32_t)>& process);
  Result<Fd> open(const SocketEnd& end, const std::vector<Descriptor>& all);

 private:
  std::map<std::uint64_t, std::pair<Fd, Fd>> connections_;  // by the first end
  std::map<std::uint64_t, Fd> second_ends_;
};

}  // namespace ferry::image
