// While this lives, another thread writes what the loop's thread says.
#pragma once

#include <unistd.h>

#include "base/user_lines.h"
#include "cli/console/queued_writer.h"

namespace ferry::cli {

class Notices final : UserLineTaker {
 public:
  explicit Notices(net::Loop& loop)
      : writer_(loop, std::bind_front(write_all, STDERR_FILENO), [](const Error&) {}) {
    divert_user_lines(this);
  }
  Notices(const Notices&) = delete;
  ~Notices() { divert_user_lines(nullptr); }

  // Runs the loop until all is written. The thread then writes its messages itself again.
  void flush() {
    if (writer_.flush()) divert_user_lines(nullptr);
  }
  void hurry() { writer_.hurry(); }

 private:
  void take(std::string text) override { writer_.write(std::move(text)); }

  QueuedWriter writer_;
};

}  // namespace ferry::cli
