// The user's secrets, which each host has for itself.
#pragma once

#include "image/local/scope.h"

namespace ferry::image::local {

// Some may not exist.
std::vector<std::string> credentials_of(const Scope& scope);

// Those that the variables name in place of the usual ones.
std::vector<std::string> credentials_named_in(const std::vector<std::string>& environment);

// Of a Kerberos cache or a grid proxy of this user's. sshd and PAM append a random suffix.
bool is_ticket_name(std::string_view name);

}  // namespace ferry::image::local
