// The log of an agent or a launcher: spdlog's queue and thread behind the calls of base/log.h.
#pragma once

#include <string>

#include "base/log.h"
#include "base/result.h"

namespace ferry::cli {

struct LogOptions {
  std::string directory;  // absolute; empty for $FERRY_HOME/logs
  LogLevel level = LogLevel::info;
};

// From --log-dir and FERRY_LOG.
Result<LogOptions> read_log_options(const std::string& directory);

// Once it has started, this process logs to NAME.log. Start one at most, after any fork, and before
// any other thread. Its destructor waits a moment for the queued lines, but not for a file system
// that hangs.
class Logging {
 public:
  Logging() = default;
  Logging(const Logging&) = delete;
  ~Logging();

  // Fails if the log's thread cannot be started.
  Result<> start(const LogOptions& options, const std::string& name);

 private:
  bool has_started_ = false;
};

}  // namespace ferry::cli
