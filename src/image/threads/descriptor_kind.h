// What a descriptor is, as far as that decides why a transfer on it can end early.
#pragma once

#include "base/fd.h"

namespace ferry::image {

enum class DescriptorKind {
  pipe_or_terminal,  // a blocking write takes all, and a read gives what there is
  stream_socket,     // the same, unless a read asks for more
  message_socket,    // each message is whole
  endless_device,    // /dev/zero, /dev/urandom and their like fill any buffer
  regular_file,      // with room below the limit on a file's size
  other,
};

struct CallsDescriptor {
  DescriptorKind kind = DescriptorKind::other;
  bool blocks = false;
  Fd socket;  // a duplicate, if it is one
};

// Asks no file server, which may hang.
CallsDescriptor look_at_descriptor(int pid, int pidfd, int number);

}  // namespace ferry::image
