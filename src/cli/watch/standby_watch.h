// The `ferry watch` of a launcher that has attached. The one that `ferry run` started is gone if
// its host has rebooted, and may die at any later time. So a watch that has found another is tried
// again.
#pragma once

#include <sys/types.h>

#include "net/loop.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

class StandbyWatch {
 public:
  StandbyWatch(net::Loop& loop, const protocol::JobSpec& spec);  // none if the job needs none

  void on_job_over() const;

 private:
  void start();
  void check();

  JobId job_;
  std::optional<pid_t> pid_;
  net::Timer timer_;
};

}  // namespace ferry::cli
