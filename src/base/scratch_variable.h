// How a rank learns of the directory that moves with it, whatever its TMPDIR is.
#pragma once

namespace ferry {

constexpr const char* scratch_variable = "FERRY_SCRATCH";

// In that directory, for MPI's session files and the sockets of Python's workers.
constexpr const char* runtime_directory_name = ".ferry-run";

}  // namespace ferry
