// While MPI starts, the variables that tell wrappers which ranks share a node are unset. Intel MPI
// reads some of them, and MPI must learn the placement from PMI alone. From the id of a step,
// Open MPI would conclude that srun has started it.
#pragma once

#include <cstdlib>
#include <map>
#include <string>

namespace ferry::rank::mpi {

class HiddenPlacement {
 public:
  HiddenPlacement() {
    for (const char* name :
         {"OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_LOCAL_SIZE", "OMPI_COMM_WORLD_NODE_RANK",
          "MPI_LOCALRANKID", "MPI_LOCALNRANKS", "SLURM_LOCALID", "SLURM_NODEID", "SLURM_GTIDS",
          "SLURM_TASKS_PER_NODE", "SLURM_STEP_ID", "SLURM_STEPID"}) {
      if (const char* value = std::getenv(name)) values_[name] = value;
      unsetenv(name);
    }
  }
  HiddenPlacement(const HiddenPlacement&) = delete;
  HiddenPlacement& operator=(const HiddenPlacement&) = delete;
  ~HiddenPlacement() {
    for (const auto& [name, value] : values_) setenv(name.c_str(), value.c_str(), 1);
  }

 private:
  std::map<std::string, std::string> values_;
};

}  // namespace ferry::rank::mpi
