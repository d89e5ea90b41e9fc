// Who has made a Unix socket of this network namespace.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string_view>

namespace ferry::net {

// Nothing if no socket has that inode and name, or the kernel lacks the module unix_diag.
std::optional<uid_t> find_unix_socket_owner(std::uint32_t inode, std::string_view abstract_name);

}  // namespace ferry::net
