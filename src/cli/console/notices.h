// While this lives, a thread writes what the loop's thread says. A reader that has paused would
// otherwise keep the launcher from its signals.
#pragma once

#include "base/user_lines.h"
#include "net/worker.h"

namespace ferry::cli {

class Notices final : UserLineTaker {
 public:
  explicit Notices(net::Loop& loop);
  Notices(const Notices&) = delete;
  ~Notices();

  // Runs the loop until all is written. The thread then writes its messages itself again.
  void flush();
  void hurry();  // from now on, flush() waits only for a moment

 private:
  void take(std::string text) override;
  void on_written();
  void end_flush();

  net::Loop& loop_;
  net::Worker writer_;
  net::Timer limit_;
  std::size_t unwritten_ = 0;
  std::size_t omitted_ = 0;  // the messages beyond the limit, since the last that was taken
  bool is_flushing_ = false;
  bool is_hurried_ = false;
};

}  // namespace ferry::cli
