// Writes lines on a thread of its own. A reader that has paused, or a file server that hangs, would
// otherwise keep the launcher from its signals.
#pragma once

#include "base/fd.h"
#include "net/worker.h"

namespace ferry::cli {

class QueuedWriter {
 public:
  using Write = std::function<Result<>(ByteView)>;  // runs on that thread, and may outlive this

  QueuedWriter(net::Loop& loop, Write write, std::function<void(const Error&)> on_error);

  void write(std::string line);
  bool flush();  // runs the loop until all is written; false if hurry() has cut that short
  void hurry();  // from now on, flush() waits only for a moment

 private:
  void on_written(const Result<>& written);
  void end_flush();

  net::Loop& loop_;
  Write write_;
  std::function<void(const Error&)> on_error_;
  net::Worker worker_;
  net::Timer limit_;
  std::size_t unwritten_ = 0;
  std::size_t omitted_ = 0;  // lines beyond the limit, of which the user has not been told
  bool is_flushing_ = false;
  bool is_hurried_ = false;
};

}  // namespace ferry::cli
