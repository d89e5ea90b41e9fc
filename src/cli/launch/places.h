// The order in which the later jobs of an allocation take its nodes, once some have left it. A
// spare that has got a gone node's files takes that node's place, so that each rank finds its own.
#pragma once

#include <map>

#include "protocol/job_spec.h"

namespace ferry::cli {

using Heirs = std::map<std::string, std::string>;  // by first node: the node that has its files

// The nodes of one job, in order.
struct Places {
  std::vector<std::string> first_nodes;
  std::vector<std::string> spares;
  Heirs heirs;

  std::size_t size() const { return first_nodes.size() + spares.size(); }
};

Places places_of(const protocol::JobSpec& spec, Heirs heirs);

// An heir counts only if its node is among `gone`. Slurm may take that node long after the job's
// end, or never.
std::vector<std::string> order_without(Places places, const std::vector<std::string>& gone);

void note_places(const std::string& allocation, const Places& places);
Places read_places(const std::string& allocation);  // empty if none are noted

}  // namespace ferry::cli
