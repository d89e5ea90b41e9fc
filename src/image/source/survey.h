// Finding all that a process holds, and whether it can move.
#pragma once

#include <functional>

#include "image/image.h"

namespace ferry::image {

struct Survey {
  Belongings belongings;
  FileTable table;
};

// An error names what cannot move. `smaps` gives the text of that file.
Result<Survey> survey(const Process::State& process, bool frozen,
                      const std::function<Result<std::string>()>& smaps);

}  // namespace ferry::image
