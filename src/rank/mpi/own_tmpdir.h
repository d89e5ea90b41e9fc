// While MPI starts, TMPDIR is a directory that moves with the rank. Open MPI makes its session
// directories there. In the job's TMPDIR all ranks of a node would share them, and with no mpirun
// to remove them they would stay.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>
#include <optional>
#include <string>

#include "base/scratch_variable.h"

namespace ferry::rank::mpi {

class OwnTmpdir {
 public:
  // In a container the scratch directory may be out of sight.
  OwnTmpdir() {
    const char* const scratch = std::getenv(scratch_variable);
    if (scratch == nullptr) return;
    const std::string directory = std::string(scratch) + '/' + runtime_directory_name;
    if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) return;
    if (const char* value = std::getenv("TMPDIR")) programs_ = value;
    is_replaced_ = setenv("TMPDIR", directory.c_str(), 1) == 0;
  }
  OwnTmpdir(const OwnTmpdir&) = delete;
  OwnTmpdir& operator=(const OwnTmpdir&) = delete;
  ~OwnTmpdir() {
    if (is_replaced_) programs_ ? setenv("TMPDIR", programs_->c_str(), 1) : unsetenv("TMPDIR");
  }

 private:
  std::optional<std::string> programs_;
  bool is_replaced_ = false;
};

}  // namespace ferry::rank::mpi
