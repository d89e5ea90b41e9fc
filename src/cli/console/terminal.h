// The launcher's own standard streams. They are shared with the shell and must stay blocking, so
// each is served by a thread, and a reader that stalls holds up nothing but the output.
#pragma once

#include "base/fd.h"
#include "net/loop.h"
#include "protocol/output/printer.h"

namespace ferry::cli {

// Runs one blocking call at a time, off the loop. A call that never returns is left behind.
class Errands {
 public:
  explicit Errands(net::Loop& loop);
  ~Errands();

  // `errand` yields what to run on the loop afterwards.
  void run(std::function<net::Task()> errand);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

// Yields how many of the texts it wrote. Once it has written one it does not wait for a slow
// reader, since what has been written and not acknowledged is printed again if the launcher dies.
Result<std::size_t> write_to_terminal(const std::vector<protocol::output::Printer::Text>& texts);

}  // namespace ferry::cli
