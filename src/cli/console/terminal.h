// The launcher's own standard streams. They are shared with the shell and must stay blocking, so
// each is served by a net::Worker, and a reader that stalls holds up nothing but the output. There
// a closed pipe, or a terminal that belongs to another job, gives an error and no signal.
#pragma once

#include "base/fd.h"
#include "protocol/output/printer.h"

namespace ferry::cli {

// Yields how many of the texts it wrote. Once it has written one it does not wait for a slow
// reader, since what has been written and not acknowledged is printed again if the launcher dies.
Result<std::size_t> write_to_terminal(const std::vector<protocol::output::Printer::Text>& texts);

}  // namespace ferry::cli
