// A run that has moved keeps a role's files in its store until it ends. A later launch of the
// script waits for that, unless the store has nothing new. All these calls block.
#pragma once

#include "cli/rejoin/role_files.h"

namespace ferry::cli {

enum class StoreNews : std::uint8_t { none, some, unknown };

// Whether the role's machine would get anything new if the runs that have stores of it ended now.
// It gets nothing from a monitor, once another run has delivered the same files.
StoreNews find_news_of_stores(const ScriptFiles& script, const std::string& role);

// What that asks of the machine, as `ferry keep`. Each store is a directory there.
Result<int> print_news_of_stores(const std::vector<std::string>& stores);

}  // namespace ferry::cli
