// Threads that no signal is delivered to.
#pragma once

#include <csignal>
#include <thread>
#include <utility>

namespace ferry {

// It inherits a full mask, so there is no moment at which it could take another thread's signal.
template <class... Arguments>
std::thread start_deaf_thread(Arguments&&... arguments) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread(std::forward<Arguments>(arguments)...);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace ferry
