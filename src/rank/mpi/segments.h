// Open MPI's own shared memory, under --native. It names its files after the host, so stand-in
// nodes would open each other's; and it relies on mpirun to remove them after a crash.
#pragma once

#include <filesystem>

namespace ferry::rank::mpi {

// A folder in /dev/shm for this rank alone, which lives only while MPI starts. By then its
// neighbours have mapped the files.
class SegmentFolder {
 public:
  SegmentFolder();
  SegmentFolder(const SegmentFolder&) = delete;
  SegmentFolder& operator=(const SegmentFolder&) = delete;
  ~SegmentFolder();

 private:
  std::filesystem::path folder_;
  std::filesystem::path link_;  // to it, from the rank's scratch folder: all that Open MPI knows
};

}  // namespace ferry::rank::mpi
