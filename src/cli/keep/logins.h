// ssh, and so scp, rsync and pdsh, in a script of `ferry sbatch`.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

// The index of the word that names the host, among ssh's name and arguments.
std::optional<std::size_t> find_destination(std::span<const std::string> words);

// Before the first launch, a login on another of the job's nodes keeps the job whole. After it,
// the login goes to the machine that has that node's files, and is an error if none has.
Result<std::vector<std::string>> direct_login(std::vector<std::string> words);

}  // namespace ferry::cli
