// How much memory a node has to give, and how much a rank takes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace ferry::agent {

inline std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

// The smallest amount that the machine or any of this process's control groups has left, without
// swapping.
std::uint64_t available_memory_bytes(const std::string& root = "");

std::uint64_t machine_available_bytes(const std::string& root = "");

// The machine's size, or the least limit of this process's control groups.
std::uint64_t memory_capacity_bytes();

// The most that this process's control group has ever used, or else the capacity. Slurm counts a
// page for each process that has it, so where it polls, the group's peak bounds nothing.
std::uint64_t past_use_bound_bytes(bool is_polled);

// The difference of two readings is how many huge pages the machine has freed between them.
std::int64_t huge_pages_freed();

// The most that one page fault brings to a program that has asked for no huge pages, leaving out
// the full-sized ones. It is more than a page where the kernel always uses smaller huge pages.
std::uint64_t read_fault_bytes(const std::string& root = "");

// The inode of this process's innermost control group with a limit of memory. 0 if there is none.
std::uint64_t limited_group();

// What that group has in a tmpfs or as shared memory. 0 if there is none.
std::uint64_t shared_bytes_of_limited_group();

// The limits that other groups may share with that one: those above it, or its own if it is the
// only. The outermost comes first, and the last stands for all below it too.
struct OuterLimit {
  std::uint64_t group = 0;  // its inode
  std::uint64_t available_bytes = 0;
};
constexpr std::size_t outer_limits_max = 3;
std::vector<OuterLimit> outer_limits();

// What --mem or --mem-per-cpu gives this node, if the agent runs under Slurm with either.
std::optional<std::uint64_t> slurm_memory_limit_bytes();

// All are 0 for a process that is gone.
struct ProcessSize {
  std::uint64_t resident_bytes = 0;
  std::uint64_t private_bytes = 0;
  std::uint64_t shared_bytes = 0;
  std::uint64_t mark_bytes = 0;     // the most that has been resident
  std::uint64_t swapped_bytes = 0;  // of private memory
  std::uint64_t own_pid = 0;        // in its own pid namespace
};
ProcessSize size_of_process(int pid);

// An estimate, used to choose a destination. The booking there uses the manifest's figure.
std::uint64_t private_memory_bytes(int pid);

}  // namespace ferry::agent
