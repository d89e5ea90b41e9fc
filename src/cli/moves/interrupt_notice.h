// A drain or a move belongs to an agent, and so outlasts its command. This says so at Ctrl-C.
#pragma once

#include <string_view>

namespace ferry::cli {

// From now on, SIGINT says that `what` goes on, and then ends this process as it did before.
// `job` is what the user gave for --job, if anything.
void explain_interrupts(std::string_view what, std::string_view job);
void explain_interrupts_by(std::string_view text);

}  // namespace ferry::cli
