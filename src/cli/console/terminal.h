// Writes to the launcher's own standard streams. They are shared with the shell and must stay
// blocking. So each is served by a net::Worker, and a reader that stalls blocks only the output. On
// that thread a closed pipe, or a terminal that belongs to another job, gives an error and no
// signal.
#pragma once

#include "base/fd.h"
#include "protocol/output/printer.h"

namespace ferry::cli {

struct Written {
  std::size_t texts = 0;
  std::size_t bytes_of_next = 0;  // a disk may have had room for a part of it
  bool is_disk_full = false;
};

// Leaves out the first `bytes_done` bytes, which are written already. After the first text it does
// not wait for a slow reader, because output that is written but not acknowledged is printed again
// if the launcher dies.
Result<Written> write_to_terminal(const std::vector<protocol::output::Printer::Text>& texts,
                                  std::size_t bytes_done);

}  // namespace ferry::cli
