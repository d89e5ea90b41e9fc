#include "cli/script/launcher_guard.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "agent/contact.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/pipe.h"
#include "base/spawn.h"

namespace ferry::cli {

LauncherGuard::LauncherGuard(JobId job) {
  if (const Result<> started = start(job); !started)
    say("the ranks will run on if this command is killed: {}", started.error().message);
}

LauncherGuard::~LauncherGuard() {
  if (pid_ > 0 && kill(pid_, SIGKILL) == 0) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

// The job's warnings may reach every process of its script.
Result<> LauncherGuard::start(JobId job) {
  constexpr const char* guard =
      R"(trap '' HUP INT TERM USR1 USR2; read _; exec "$0" stop --job $1)";
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  Pipe pipe = FERRY_TRY(make_pipe());
  pid_ = FERRY_TRY(spawn({{"/bin/sh", "-c", guard, own_executable(), agent::format_job_id(job)},
                          {pipe.read_end.get(), nothing.get(), nothing.get()}}));
  lifeline_ = std::move(pipe.write_end);
  return {};
}

}  // namespace ferry::cli
