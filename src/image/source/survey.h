// Finding all that a process holds, and whether it can move.
#pragma once

#include "image/image.h"

namespace ferry::image {

struct Survey {
  Belongings belongings;
  FileTable table;
};

// An error names what cannot move.
Result<Survey> survey(const Process::State& process, bool frozen);

}  // namespace ferry::image
