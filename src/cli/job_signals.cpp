#include "cli/job_signals.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <tuple>
#include <vector>

namespace ferry::cli {
namespace {

std::vector<int> signals_meant_for_job() {
  std::vector<int> numbers{SIGHUP,  SIGQUIT,   SIGUSR1, SIGUSR2, SIGALRM, SIGSTKFLT,
                           SIGXCPU, SIGVTALRM, SIGPROF, SIGIO,   SIGPWR};
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) numbers.push_back(number);
  return numbers;
}

// The kernel queues a blocked signal even if it is ignored.
Fd block_agent_signals(bool hears_job_control) {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : signals_meant_for_job()) sigaddset(&set, number);
  for (const int number : {SIGINT, SIGTERM, SIGURG, SIGWINCH}) sigaddset(&set, number);
  if (hears_job_control) {
    for (const int number : {SIGTSTP, SIGCONT}) sigaddset(&set, number);
  }
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  return Fd(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC));
}

}  // namespace

void ignore_signals_meant_for_job() {
  for (const int number : signals_meant_for_job()) std::ignore = std::signal(number, SIG_IGN);
}

AgentSignals::AgentSignals(net::Loop& loop, bool hears_job_control, Handler handle)
    : signals_(block_agent_signals(hears_job_control)),
      watch_(loop, signals_.get()),
      handle_(std::move(handle)) {
  ignore_signals_meant_for_job();
  read_signals();
}

void AgentSignals::read_signals() {
  for (signalfd_siginfo signal{}; read(signals_.get(), &signal, sizeof signal) == sizeof signal;)
    handle_(static_cast<int>(signal.ssi_signo),
            signal.ssi_code == SI_USER ? static_cast<pid_t>(signal.ssi_pid) : -1);
  watch_.when_readable([this] { read_signals(); });
}

}  // namespace ferry::cli
