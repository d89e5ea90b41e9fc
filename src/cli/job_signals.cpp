#include "cli/job_signals.h"

#include <csignal>
#include <initializer_list>
#include <tuple>

namespace ferry::cli {

void ignore_signals_meant_for_job() {
  for (const int number : {SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGSTKFLT, SIGXCPU,
                           SIGVTALRM, SIGPROF, SIGIO, SIGPWR})
    std::ignore = std::signal(number, SIG_IGN);
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number)
    std::ignore = std::signal(number, SIG_IGN);
}

}  // namespace ferry::cli
