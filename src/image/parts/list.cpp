#include "image/parts/list.h"

namespace ferry::image {

// In the order in which a rank is built: a part may use all that come before it.
std::vector<StatePart>& state_parts() {
  static std::vector<StatePart> parts{
      cpu_part(),
      host_part(),
      local_files_part(),
      files_part(),
      processes_part(),
      // Parts that claim descriptors or mappings go between here and memory.
      software_part(),
      links_part(),
      rdma_part(),
      gpu_part(),
      group_memory_part(),
      daemons_part(),
      connections_part(),
      memory_part(),
      threads_part(),
      // These need the memory or the threads, and take no mapping.
      start_times_part(),
      inotify_part(),
      io_uring_part(),
      java_counters_part(),
      named_pipes_part(),
      descriptors_part(),
      file_ids_part(),
      locks_part(),
      properties_part(),
      gate_part(),
  };
  return parts;
}

}  // namespace ferry::image
