// The order in which the later jobs of an allocation take its nodes, once some have left it. A
// spare that has got a gone node's files takes that node's place, so that each rank finds its own.
#pragma once

#include <map>

#include "protocol/job_spec.h"

namespace ferry::cli {

// `heirs` has each node that is gone, with the node that has its files, or an empty name.
std::vector<std::string> places_after(const protocol::JobSpec& spec,
                                      const std::map<std::string, std::string>& heirs);

void note_places(const std::string& allocation, const std::vector<std::string>& nodes);
std::vector<std::string> read_places(const std::string& allocation);  // empty if none are noted

}  // namespace ferry::cli
