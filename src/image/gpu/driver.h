// NVIDIA's driver, as an agent reaches it: through a child process, ferry-gpu.
#pragma once

#include <functional>

#include "base/fd.h"
#include "base/time.h"
#include "image/gpu/messages.h"

namespace ferry::image::gpu {

class Driver {
 public:
  // It is asked again and again while a call lasts. An error ends the wait, but not the call.
  using Patience = std::function<Result<>()>;
  static Patience at_most(Duration time);

  Driver() = default;
  Driver(const Driver&) = delete;
  ~Driver() { end_helper(); }

  // The error's number is ENOTSUP if the driver cannot save something that the process uses.
  Result<Survey> ask(const Request& request, const Patience& patience);

 private:
  Result<Answer> exchange(const Request& request, const Patience& patience);
  void end_helper();

  pid_t pid_ = 0;
  Fd socket_;
};

// This node's GPUs. All its ranks share the answer, or the error, for `age_max`.
Result<Survey> survey_node(Duration age_max);

// How long one call may last on that node.
Duration call_time_max(const Survey& node);

}  // namespace ferry::image::gpu
