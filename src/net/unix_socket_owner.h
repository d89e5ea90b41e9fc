// Abstract names of Unix sockets as marks, which all users of this network namespace can list.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/fd.h"

namespace ferry::net {

// The socket takes no connection. None if it cannot be made.
Fd bind_abstract_name(std::string_view name);

struct AbstractSocket {
  std::uint32_t inode = 0;
  std::string name;
};

// May miss some: the kernel lists sockets by position, which shifts when others close. A name can
// hold a line break, and so forge an entry with the inode of somebody else's socket.
std::vector<AbstractSocket> list_abstract_sockets(std::string_view prefix);

// Nothing if no socket has that inode and name, or the kernel lacks the module unix_diag.
std::optional<uid_t> find_unix_socket_owner(std::uint32_t inode, std::string_view abstract_name);

}  // namespace ferry::net
