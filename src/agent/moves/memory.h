// How much memory a node has to give, and how much a rank takes.
#pragma once

#include <cstdint>
#include <string>

namespace ferry::agent {

// The least that the machine and this process's control groups have left, without swapping.
std::uint64_t available_memory_bytes(const std::string& root = "");

// Good enough to choose a destination; the booking there uses the manifest's figure.
std::uint64_t private_memory_bytes(int pid);

}  // namespace ferry::agent
