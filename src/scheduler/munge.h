// MUNGE, by which the hosts of most Slurm clusters know each other's users. ferry sends a secret
// through it, because the streams of srun prove nothing.
#pragma once

#include <optional>
#include <string>

#include "net/key.h"

namespace ferry::scheduler {

// From the text of `scontrol show config`. Empty for MUNGE's default; nothing if Slurm does not use
// MUNGE.
std::optional<std::string> munge_socket_in(std::string_view settings);

// A credential from which only this user can read the secret, on any host of the cluster.
Result<std::string> munge(const net::Key& secret, const std::string& socket);
Result<net::Key> unmunge(const std::string& credential, const std::string& socket);

}  // namespace ferry::scheduler
