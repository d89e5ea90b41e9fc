// What the launcher does with the job's events. It prints those that no command waits for, and
// writes all of them to the file of --event-log.
#pragma once

#include <set>
#include <span>

#include "base/fd.h"
#include "cli/console/queued_writer.h"
#include "protocol/history/event.h"
#include "protocol/job_spec.h"
#include "protocol/report.h"

namespace ferry::cli {

class EventLog {
 public:
  // With an empty path, events are only printed.
  static Result<EventLog> open(const std::string& path);

  void begin(net::Loop& loop,
             const protocol::JobSpec& spec);  // which must last until the last add()
  void add(const protocol::history::Event& event);
  void end(const protocol::JobExit& job_exit);
  void flush(net::Loop& loop);  // these two are as in QueuedWriter
  void hurry();

 private:
  void write(std::string_view line);

  std::unique_ptr<QueuedWriter> writer_;  // has the file from begin() on
  Fd file_;
  std::string job_;
  std::span<const protocol::NodeSpec> nodes_;
  std::set<std::string> obstacles_;  // those already printed; many nodes may report the same one
  Instant next_fallback_line_;
  bool has_told_local_files_ = false;
  bool has_told_long_drain_ = false;
};

}  // namespace ferry::cli
