// How a rank learns of the directory that moves with it, whatever its TMPDIR is.
#pragma once

namespace ferry {

constexpr const char* scratch_variable = "FERRY_SCRATCH";

// A directory that moves with the group, for MPI's shared file pointers. Set only if /dev/shm
// stays.
constexpr const char* pointer_directory_variable = "FERRY_POINTER_DIRECTORY";

// In the scratch directory, for MPI's session files and the sockets of Python's workers.
constexpr const char* runtime_directory_name = ".ferry-run";

}  // namespace ferry
