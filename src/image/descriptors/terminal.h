// The terminal that a host gives a rank for its output. The next host gives it another, which gets
// the settings of the first.
#pragma once

#include "image/descriptors/descriptor.h"

namespace ferry::image {

Result<TerminalSettings> capture_terminal(const FdInfo& seen);
Result<> restore_terminal(const Fd& terminal, const TerminalSettings& settings);

}  // namespace ferry::image
