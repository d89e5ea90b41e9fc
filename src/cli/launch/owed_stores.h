// The stores of an allocation's runs whose files have names on no node that later runs can use.
#pragma once

#include <vector>

#include "base/result.h"
#include "protocol/ids.h"

namespace ferry::cli {

struct OwedStore {
  JobId run = 0;
  std::string run_name;
  std::string first_node;
};
Result<std::vector<OwedStore>> read_owed_stores(const std::string& allocation);  // blocks

}  // namespace ferry::cli
