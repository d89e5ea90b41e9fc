// Where a launcher reads rank 0's input: its standard input, or the file that the last one read.
#pragma once

#include "base/fd.h"
#include "protocol/output/messages.h"

namespace ferry::cli {

class StandardInput {
 public:
  StandardInput();

  // Turns to the file that `source` names, if this host has the same one.
  void follow(const protocol::InputSource& source);

  // For a file, byte `received` of the input is taken to be at its position, unless it is `known`.
  protocol::InputSource describe(const protocol::output::InputProgress& known) const;
  bool is_null_device() const;

  // Until a read would not wait. It consumes nothing.
  void await() const;

  // One chunk, or no bytes at the end. A terminal that has gone, or a bad disk, is not an end.
  Result<Bytes> read(std::optional<std::int64_t> position) const;

 private:
  int fd() const;
  bool is_in_background() const;

  Fd reopened_;
  protocol::InputSource source_;
};

}  // namespace ferry::cli
