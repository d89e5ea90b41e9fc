// A job keeps its own release of ferry. Each host of the job copies the installation to
// $FERRY_HOME/releases/NAME. The copy is used only once the installation has been replaced, so
// until then the job does not depend on that directory. See journal/kept-releases.md.
#pragma once

#include <string>

#include "base/result.h"

namespace ferry::agent {

std::string kept_release_directory(const std::string& release);

// Makes the copy, unless it is there. A failure is only logged, since most jobs see no upgrade.
void keep_own_release();

// Returns at once for this program's own release, or an empty name. Otherwise the kept copy of that
// release takes the place of this process, with the same arguments.
Result<> switch_to_release(const std::string& release);

}  // namespace ferry::agent
