#include "agent/stop_handover.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/detached.h"
#include "base/fd.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/spawn.h"

namespace ferry::agent {
namespace {

Result<pid_t> start_watch_for_stop(const Contact& contact, Incarnation launcher) {
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  const Fd input(memfd_create("ferry-stop", MFD_CLOEXEC));
  const auto& [job, key, is_ticket] = contact.credentials;
  FERRY_TRY(write_all(input.get(), encode(StopHandover{job, key.to_hex(), contact.nodes})));
  lseek(input.get(), 0, SEEK_SET);
  return spawn({{own_executable(), "watch", "--job", format_job_id(job),
                 fmt::format("--stop-for={}", launcher)},
                {input.get(), nothing.get(), nothing.get()}});
}

}  // namespace

void hand_stop_over(const Contact& contact, Incarnation launcher) {
  const Result<pid_t> pid = start_watch_for_stop(contact, launcher);
  if (!pid) return say("cannot keep the order to stop: {}", pid.error().message);
  // A standing agent outlasts it.
  std::ignore = run_detached([watch = *pid] { waitpid(watch, nullptr, 0); });
}

}  // namespace ferry::agent
