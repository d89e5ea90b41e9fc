// A job in a container leaves the local files behind that the container does not show. A later job
// that could see them must not start on an heir of their node.
#pragma once

#include "base/result.h"
#include "cli/launch/places.h"

namespace ferry::cli {

// At a job's end: for each drained node, DiskCopy::hidden_files.
void note_left_files(const protocol::JobSpec& spec, const std::map<NodeId, std::string>& drained);

NodeNames nodes_with_left_files(const std::string& allocation);

Result<> check_no_files_left(const protocol::JobSpec& spec, const LinePlaces& line);

}  // namespace ferry::cli
