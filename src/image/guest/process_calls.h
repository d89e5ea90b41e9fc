// The entries in /proc of the node's other processes: see keeper/node_processes.h. Both are for
// a call on the path that has just failed, and leave errno alone unless they find the process.
#pragma once

namespace ferry::image {

// What stands for /proc/PID of such a process.
constexpr const char* own_process_directory = "/proc/self/";

bool is_directory_of_other_process(const char* path);

// A copy of the file as it is now, or -1.
int open_file_of_other_process(const char* path, int flags);

}  // namespace ferry::image
