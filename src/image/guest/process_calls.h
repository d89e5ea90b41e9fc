// The entries in /proc of the node's other processes: see keeper/node_processes.h. The functions
// with a path are for a call on it that has just failed, and leave errno alone unless they find the
// process.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <optional>
#include <vector>

namespace ferry::image {

// What stands for /proc/PID of such a process.
constexpr const char* own_process_directory = "/proc/self/";

struct ProcessOwner {
  uid_t user = 0;
  gid_t group = 0;
};

// Nothing unless the path is /proc/PID of such a process.
std::optional<ProcessOwner> owner_of_other_process(const char* path, int directory = AT_FDCWD);

// A copy of the file as it is now, or -1. For /proc/PID itself it is an empty file, which serves
// only as the `directory` of a later call.
int open_file_of_other_process(const char* path, int flags, int directory = AT_FDCWD);

// Programs take a missing entry of a listed process for an error, but expect a forbidden one.
void forbid_entry_of_other_process(const char* path);

// Those that the rank's /proc, which is open as `proc`, lacks. This allocates.
std::vector<pid_t> list_other_processes(int proc);

}  // namespace ferry::image
