// The state parts that every rank has.
#pragma once

#include "image/state_part.h"

namespace ferry::image {

StatePart cpu_part();
StatePart host_part();
StatePart local_files_part();
StatePart files_part();
StatePart processes_part();
StatePart software_part();
StatePart links_part();
StatePart rdma_part();
StatePart gpu_part();
StatePart group_memory_part();
StatePart daemons_part();
StatePart connections_part();
StatePart memory_part();
StatePart threads_part();
StatePart start_times_part();
StatePart inotify_part();
StatePart io_uring_part();
StatePart java_counters_part();
StatePart named_pipes_part();
StatePart descriptors_part();
StatePart file_ids_part();
StatePart locks_part();
StatePart properties_part();
StatePart gate_part();

}  // namespace ferry::image
