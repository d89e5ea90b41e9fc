// A Unix connection has the name of the listener that accepted it, for as long as it lasts.
#pragma once

#include "image/trace/fd_passer.h"

namespace ferry::image {

// Returns the connecting end and the accepted one. The restore target listens on `path` for a
// moment. Whatever has that name now has it again afterwards.
Result<std::pair<Fd, Fd>> make_named_connection(const std::string& path, int type,
                                                Tracee& restore_target, FdPasser& fd_passer);

}  // namespace ferry::image
