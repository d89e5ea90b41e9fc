// Whether the end of the allocation would bring this process's job a signal from the scheduler.
#pragma once

#include <string_view>

namespace ferry::scheduler {

bool signals_at_end_of_allocation();

// For the command line or the environment of salloc, as /proc shows them.
bool asks_for_kill_command(std::string_view words);

}  // namespace ferry::scheduler
