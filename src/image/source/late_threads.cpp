#include "image/source/late_threads.h"

#include <sys/wait.h>

#include "base/catching.h"
#include "image/threads/lone_thread.h"

namespace ferry::image {

void release_late_threads(const LateThreads& threads, const ClockOffsets& clocks) {
  for (siginfo_t next{}; TEMP_FAILURE_RETRY(waitid(
                             P_ALL, 0, &next, WEXITED | WNOWAIT | __WALL | __WNOTHREAD)) == 0;) {
    const int thread = next.si_pid;
    const int pid = threads.contains(thread) ? threads.at(thread) : thread;  // as after execve
    const Stop stop{read_clocks(clocks).monotonic};
    if (catching([&] { return release_lone_thread(pid, thread, stop); })) continue;
    waitpid(thread, nullptr, __WALL | WNOHANG);
    std::ignore = trace(PTRACE_DETACH, thread);
  }
}

}  // namespace ferry::image
