#include "cli/watch/standby_watch.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/fd.h"
#include "base/log.h"
#include "base/spawn.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/launchers.h"

namespace ferry::cli {

StandbyWatch::StandbyWatch(net::Loop& loop, const protocol::JobSpec& spec)
    : job_(spec.id), timer_(loop) {
  if (spec.rejoin_config.automatic || spec.rejoin_config.borrows) start();
}

void StandbyWatch::start() {
  std::vector<std::string> arguments = watch_arguments(job_);
  arguments.emplace_back("--stand-by");
  const Result<pid_t> pid = open_file("/dev/null", O_RDWR).and_then([&](const Fd& nothing) {
    return spawn({arguments, std::vector(3, nothing.get())});
  });
  if (!pid) return say("cannot start `ferry watch`: {}", pid.error().message);
  pid_ = *pid;
  timer_.after(timeouts::watch_poll_interval, [this] { check(); });
}

void StandbyWatch::check() {
  int status = 0;
  if (waitpid(*pid_, &status, WNOHANG) == 0)
    return timer_.after(timeouts::watch_poll_interval, [this] { check(); });
  pid_.reset();
  if (!WIFSIGNALED(status)) return timer_.after(timeouts::standby_watch_retry, [this] { start(); });
  say("`ferry watch` has died, and runs again");
  start();
}

void StandbyWatch::on_job_over() const {
  if (pid_) kill(*pid_, SIGTERM);
}

}  // namespace ferry::cli
