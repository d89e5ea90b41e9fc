// The messages of buffered sends. Each is packed into memory of ferry's, and goes as a standard
// send. Safe for many threads.
#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "rank/mpi/one_sided/library.h"
#include "rank/mpi/overflow_watch.h"

namespace ferry::rank::mpi {

using one_sided::Handle;

using Status = std::array<std::int64_t, 8>;  // large enough for any library

struct Message {
  const void* buffer = nullptr;
  std::int64_t count = 0;
  Handle type = 0;
  int peer = 0;
  int tag = 0;
  Handle communicator = 0;
};

class SendCopies {
 public:
  explicit SendCopies(Handle packed_type) : packed_type_(packed_type) {}

  void attach(Handle owner, const void* buffer, std::int64_t bytes);
  // Waits for all sends once no buffer is left.
  void detach(Handle owner);
  void detach_all();
  // Waits for the sends on one communicator, or on all. Their requests keep it alive.
  void await_sends(std::optional<Handle> communicator = {});

  // Waits while the copies take too much memory, and returns MPI's error code. Returns nothing if
  // the library must decide: no buffer could hold the message, or it provides the room itself.
  std::optional<int> send(const Message& message);

 private:
  struct Copy {
    std::unique_ptr<std::byte[]> data;
    std::int64_t memory_bytes = 0;
    Handle communicator = 0;
    int peer = 0;
    Handle request = 0;
  };
  using Lock = std::unique_lock<std::mutex>;

  template <class Count>
  std::optional<int> send_counted(const Message& message, const char* suffix);
  std::optional<std::int64_t> memory_bytes_max() const;
  bool has_ended(Copy& copy);
  bool waits_for_ever(Handle communicator);
  void wait_a_little(Lock& lock);

  const Handle packed_type_;
  std::mutex mutex_;
  OverflowWatch overflow_;
  std::map<Handle, std::pair<const void*, std::int64_t>> attached_;  // each owner's buffer and size
  std::list<Copy> copies_;                                           // oldest first
  std::int64_t memory_bytes_ = 0;                                    // of all copies
};

}  // namespace ferry::rank::mpi
