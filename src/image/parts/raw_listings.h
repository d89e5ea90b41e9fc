// The preloaded library keeps the order of a moved directory's listing. A static program and
// getdents get the kernel's order, which on ext4 follows a seed of each disk's own.
#pragma once

#include <functional>
#include <span>

#include "image/local/copied_file.h"
#include "image/process_state.h"

namespace ferry::image {

// An error if the rank may know the kernel's order of a directory whose copy has another. Call this
// at the destination, once the rank's notes have arrived.
Result<> check_raw_listings(const Process::State& rank, std::span<const local::CopiedFile> copied,
                            const std::function<std::optional<std::string>()>& find_go_code);

// No move could have been refused for a program that the rank starts only afterwards. So the user
// is told when the rank ends. Empty if there is nothing to tell.
std::string warning_of_raw_listings(std::string_view who, int keeper_pid);

}  // namespace ferry::image
