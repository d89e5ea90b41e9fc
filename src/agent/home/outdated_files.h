// On a first node that was gone when its job ended, so that the job's files went to another node.
#pragma once

#include "base/result.h"
#include "protocol/home/messages.h"

namespace ferry::agent::home {

// Renames the question's old files to NAME.before-ferry-ID, and likewise the job's early copies in
// its outdated root. A file that has been written since stays. Gives the old names. It blocks.
Result<std::vector<std::string>> set_outdated_files_aside(const protocol::home::Gather& question,
                                                          const std::string& self);

}  // namespace ferry::agent::home
