// The decision to stop this process later, which any SIGCONT calls off at once.
#pragma once

#include <csignal>

namespace ferry::cli {

// The event loop hears of a SIGCONT too late, if somebody else has stopped the process meanwhile.
// But the kernel drops a pending stop signal as it sends SIGCONT, so this thread keeps one blocked.
class PendingStop {
 public:
  PendingStop() {
    sigemptyset(&token_);
    sigaddset(&token_, SIGTTOU);
    pthread_sigmask(SIG_BLOCK, &token_, nullptr);
    raise(SIGTTOU);
  }
  PendingStop(PendingStop&&) = delete;

  ~PendingStop() {
    const timespec now{};
    sigtimedwait(&token_, nullptr, &now);
    pthread_sigmask(SIG_UNBLOCK, &token_, nullptr);
  }

  static void stop_unless_continued() {
    sigset_t pending;
    sigpending(&pending);
    if (sigismember(&pending, SIGTTOU) == 1) raise(SIGSTOP);
  }

 private:
  sigset_t token_{};
};

}  // namespace ferry::cli
