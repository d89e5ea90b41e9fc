// The stores of an allocation's runs whose files have names on no node that later runs can use.
#pragma once

#include <vector>

#include "base/result.h"
#include "protocol/borrow/role_rules.h"

namespace ferry::cli {

using protocol::borrow::OwedStore;

Result<std::vector<OwedStore>> read_owed_stores(const std::string& allocation);  // blocks

}  // namespace ferry::cli
