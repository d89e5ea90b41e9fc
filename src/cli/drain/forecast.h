// What a dry run expects of the real drain.
#pragma once

#include "cli/moves/summary.h"

namespace ferry::cli {

void add_forecast(const Contact& contact, const Completions& completions,
                  const move::MoveOptions& options, Summary& summary);

}  // namespace ferry::cli
