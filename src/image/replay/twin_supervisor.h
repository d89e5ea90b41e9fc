// Answers the system calls that a twin's filter holds back. The calls are never made: a write
// reports success and changes nothing, and an open gets a read-only descriptor.
#pragma once

#include <linux/seccomp.h>

#include <atomic>
#include <memory>

#include "image/trace/remote_memory.h"

namespace ferry::image {

class TwinSupervisor {
 public:
  // It serves on a thread of its own until the twin has ended. Nobody waits for that thread, which
  // may hang in a file system.
  static std::shared_ptr<const TwinSupervisor> start(Fd listener, Fd pidfd, RemoteMemory memory);

  std::string last_denied_call() const;  // its name; empty if there was none

 private:
  TwinSupervisor(Fd listener, Fd pidfd, RemoteMemory memory);
  void serve();

  // These return the call's result, or the negated number of its error.
  std::int64_t answer(const seccomp_notif& call);
  std::int64_t open(const seccomp_notif& call, int directory, Address path,
                    std::uint64_t flags) const;
  std::int64_t skip_write(int descriptor, std::uint64_t bytes) const;

  std::uint64_t bytes_in_vector(Address vector, std::uint64_t count) const;
  std::string read_path(Address address) const;

  Fd listener_;
  Fd pidfd_;
  RemoteMemory memory_;
  std::atomic<int> last_denied_call_ = -1;
};

}  // namespace ferry::image
