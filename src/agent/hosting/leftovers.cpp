#include "agent/hosting/leftovers.h"

#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

#include "agent/process_marks.h"
#include "base/retry.h"
#include "image/borrow.h"

namespace ferry::agent {
namespace {

JobId job_with_leftovers = 0;
std::vector<Fd> outlasting_keepers;

std::string mark_of_leftovers(JobId job) {
  return fmt::format("ferry-leftovers-{:x}.", job);
}

}  // namespace

void keep_step_for(JobId job, int keeper_pid) {
  job_with_leftovers = job;
  if (Result<Fd> keeper = image::open_pidfd(keeper_pid))
    outlasting_keepers.push_back(std::move(*keeper));
}

void await_leftovers() {
  if (outlasting_keepers.empty()) return;
  const Fd mark(memfd_create(mark_of_leftovers(job_with_leftovers).c_str(), MFD_CLOEXEC));
  std::signal(SIGTERM, SIG_DFL);
  sigset_t all_but_sigterm{};
  sigfillset(&all_but_sigterm);
  sigdelset(&all_but_sigterm, SIGTERM);
  for (const Fd& keeper : outlasting_keepers) {
    pollfd end{keeper.get(), POLLIN};
    retry_system_call([&] { return ppoll(&end, 1, nullptr, &all_but_sigterm); });
  }
}

bool is_step_kept(JobId job) {
  const auto marks = find_process_marks(mark_of_leftovers(job));
  return marks && std::ranges::count(*marks, getuid(), &ProcessMark::user) > 0;
}

}  // namespace ferry::agent
