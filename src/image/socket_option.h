// One option of the level SOL_SOCKET. Errors are ignored.
#pragma once

#include <sys/socket.h>

namespace ferry::image {

template <class Value = int>
Value option_of(int socket, int name) {
  Value value{};
  socklen_t size = sizeof value;
  getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

template <class Value>
void set_option(int socket, int name, Value value) {
  setsockopt(socket, SOL_SOCKET, name, &value, sizeof value);
}

}  // namespace ferry::image
