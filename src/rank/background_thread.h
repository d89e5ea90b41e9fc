// ferry's threads in a rank. A process whose main has called pthread_exit ends with its last
// thread, so the C library must not count these.
#pragma once

#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <system_error>

#include "base/log.h"
#include "base/thread_without_signals.h"
#include "protocol/report.h"
#include "rank/last_thread.h"

namespace ferry::rank {

template <class Run>
std::thread start_background_thread(Run run) try {
  // Null before glibc 2.34.
  auto* const count =
      static_cast<unsigned*>(dlvsym(RTLD_DEFAULT, "__nptl_nthreads", "GLIBC_PRIVATE"));
  std::thread thread = start_thread_without_signals([count, run = std::move(run)]() mutable {
    run();
    if (count == nullptr) --counted_threads;
    // The C library now subtracts one, and calls exit at 0. If it was 0, exit is already running.
    if (count != nullptr && std::atomic_ref(*count)++ == 0) ++std::atomic_ref(*count);
  });
  if (count != nullptr) {
    --std::atomic_ref(*count);
  } else {
    ++counted_threads;
    exit_after_last_thread();
  }
  return thread;
} catch (const std::system_error& error) {
  say("the rank cannot start a thread ({}); see ulimit -u and -v", error.what());
  _exit(protocol::exit_stopped_by_ferry);
}

}  // namespace ferry::rank
