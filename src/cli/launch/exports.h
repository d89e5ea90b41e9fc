// What this host's NFS server exports.
#pragma once

#include <string>

namespace ferry::cli {

bool is_exported(const std::string& directory);

}  // namespace ferry::cli
