#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/result.h"

namespace ferry {

// A blocking two-way pipe of bytes, used by one thread at a time. After an error it stays broken.
class Stream {
 public:
  virtual ~Stream() = default;
  virtual Result<> write(ByteView bytes) = 0;

  // Like write(), for a few bytes that may wait for the write() that must follow.
  virtual Result<> write_prefix(ByteView bytes) { return write(bytes); }

  virtual Result<> read(MutableByteView bytes) = 0;  // fills all of `bytes`

  // From any thread: makes the present call and all later ones fail, at both ends.
  virtual void cancel() = 0;

  // From any thread: whether the network keeps losing what was written. It is false if the reader
  // is only slow.
  virtual bool is_losing() const { return false; }

  // The TCP socket underneath, for reading its counters; -1 if there is none.
  virtual int socket() const { return -1; }

  // Which of the host's CPUs its writer should stay on, if it must share them with running ranks.
  virtual std::optional<std::size_t> cpu_place() const { return std::nullopt; }
};

}  // namespace ferry
