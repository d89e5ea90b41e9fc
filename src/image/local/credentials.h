// The user's secrets, which each host has for itself.
#pragma once

#include "image/local/record.h"
#include "image/local/scope.h"

namespace ferry::image::local {

// Some may not exist.
std::vector<std::string> credentials_of(const Scope& scope);

// Those that the variables name in place of the usual ones.
std::vector<std::string> credentials_named_in(const std::vector<std::string>& environment,
                                              const std::string& working_directory);

// Of a Kerberos cache or a grid proxy of this user's. sshd and PAM append a random suffix.
bool is_ticket_name(std::string_view name);

// The paths in the root at which its first node would have credentials. What the job makes there in
// a copy is that host's own, as it would be if the host had had one. Empty for a store of release
// 0.2.
std::vector<std::string> read_first_credentials(const StoredRoot& root);
Result<> write_first_credentials(const StoredRoot& root, const std::vector<std::string>& paths);

// Gives those their real names, before the store is removed.
void leave_credentials(const StoredRoot& root);

}  // namespace ferry::image::local
