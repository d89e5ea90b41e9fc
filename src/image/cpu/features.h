// Instruction sets. A program picks its code by them at any time, so it can move only to a CPU that
// has all those that it was ever shown.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::image {

// By the C library's names, sorted.
using CpuFeatures = std::vector<std::string>;

// Less any that GLIBC_TUNABLES hides from the host itself.
CpuFeatures host_cpu_features();

CpuFeatures common_features(const CpuFeatures& first, const CpuFeatures& second);
CpuFeatures combined_features(const CpuFeatures& first, const CpuFeatures& second);

// An error names what this host lacks.
Result<> check_cpu(const CpuFeatures& needed);

// Asks the C library, and the common libraries that look at the CPU themselves, to keep to
// `features`. A process started with this environment is taken to need no others.
void limit_cpu_features(std::vector<std::string>& environment, const CpuFeatures& features);
std::optional<CpuFeatures> cpu_limit_in(const std::vector<std::string>& environment);

}  // namespace ferry::image
