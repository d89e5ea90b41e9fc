// The preloaded library keeps the order of a moved directory's listing. A static program and
// getdents get the kernel's order, which on ext4 follows a seed of each disk's own.
#pragma once

#include <functional>
#include <span>

#include "image/local/copied_file.h"
#include "image/local/departure.h"
#include "image/process_state.h"

namespace ferry::image {

// A program by which a rank with one of these processes may know the kernel's order. None if the
// user accepts another order.
std::optional<std::string> find_raw_lister(std::span<const int> pids,
                                           const AcceptedLosses& accepted);

// For a status, which has no destination to ask, and so expects one with disks like this node's.
Result<> forecast_raw_listings(const Process::State& rank, const AcceptedLosses& accepted);

// At the destination, while the ranks run: makes the names in a directory of its own, and lists it.
Result<> try_raw_listings(const std::string& program, std::span<const local::ListingSample> samples,
                          const AcceptedLosses& accepted);

// An error if the rank may know the kernel's order of a directory whose copy has another. Call this
// at the destination, once the rank's notes have arrived.
Result<> check_raw_listings(const Process::State& rank, std::span<const local::CopiedFile> copied,
                            const std::function<std::optional<std::string>()>& find_go_code);

// No move could have been refused for a program that the rank starts only afterwards. So the user
// is told when the rank ends. Empty if there is nothing to tell.
std::string warning_of_raw_listings(std::string_view who, int keeper_pid);

}  // namespace ferry::image
