// Every option that a program has set on a socket. ferry has no list of them: it asks the kernel
// for each number, and compares the answer with a new socket's.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace ferry::image {

struct SocketOption {
  std::int32_t level = 0;
  std::int32_t name = 0;
  Bytes value;  // from getsockopt
};
using SocketOptions = std::vector<SocketOption>;  // in the order in which to set them

// Both fail for an option that a new socket cannot be given, except under TCP. There the kernel
// derives many values from the connection, and they end with it.
Result<SocketOptions> read_options(int socket);
Result<> restore_options(int socket, const SocketOptions& options);

// The kernel notes that the size of a buffer has been set. This undoes that, from Linux 5.15 on.
void unlock_buffer_sizes(int socket);

// Sets the size of a socket's send buffer back, if it has changed.
class KeptSendBuffer {
 public:
  explicit KeptSendBuffer(int socket);
  KeptSendBuffer(const KeptSendBuffer&) = delete;
  KeptSendBuffer& operator=(const KeptSendBuffer&) = delete;
  ~KeptSendBuffer();

 private:
  int socket_;
  int bytes_;
  int locks_;
};

}  // namespace ferry::image
