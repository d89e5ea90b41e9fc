// `ferry check PROGRAM`.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// The limit on the trial job. A large program's libraries can take a minute to load from a busy
// file server.
constexpr Duration program_check = 120s;

}  // namespace ferry::timeouts
