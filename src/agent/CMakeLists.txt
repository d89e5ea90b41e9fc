ferry_library(agent USES ferry_scheduler ferry_net ferry_image ferry_link
  PRECOMPILE <agent/moves/source/outgoing_transfer.h>)
ferry_compile_in_batches(ferry_agent health/link_probe.cpp moves/path_probes.cpp)
