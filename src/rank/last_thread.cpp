#include "rank/last_thread.h"

#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <cstdlib>

#include "base/fd.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/rank.h"

namespace ferry::rank {
namespace {

pid_t own_pid = 0;  // a forked child has none of ferry's threads

// The main thread stays as a zombie, and the caller counts too.
bool program_has_ended() {
  const std::string status = read_file("/proc/self/status").value_or("");
  return status.find("\nState:\tZ") != std::string::npos &&
         status.find(fmt::format("\nThreads:\t{}\n", counted_threads + 2)) != std::string::npos;
}

void start_watching(void* /*value*/) {
  if (getpid() != own_pid) return;
  start_thread_without_signals([] {
    while (!program_has_ended()) std::this_thread::sleep_for(timeouts::last_thread_poll_interval);
    std::exit(0);
  }).detach();
}

}  // namespace

void exit_after_last_thread() {
  pthread_key_t key = 0;
  if (std::exchange(own_pid, getpid()) == 0 && pthread_key_create(&key, start_watching) == 0)
    pthread_setspecific(key, &own_pid);
}

}  // namespace ferry::rank
