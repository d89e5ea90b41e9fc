#include "cli/moves/interrupt_notice.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <string>

namespace ferry::cli {
namespace {

std::string notice;

void say_and_end(int number) {
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, notice.data(), notice.size());
  std::signal(number, SIG_DFL);
  std::raise(number);
}

}  // namespace

void explain_interrupts(std::string_view what, std::string_view job) {
  explain_interrupts_by(
      fmt::format("{0} continues without this command; `ferry status{1}` shows it, and "
                  "`ferry cancel{1}` calls it off",
                  what, job.empty() ? "" : fmt::format(" --job {}", job)));
}

void explain_interrupts_by(std::string_view text) {
  // On a terminal, the cursor stands after the line of progress and the "^C".
  notice = fmt::format("{}ferry: {}\n", isatty(STDERR_FILENO) == 1 ? "\n" : "", text);
  if (std::signal(SIGINT, say_and_end) == SIG_IGN) std::signal(SIGINT, SIG_IGN);
}

}  // namespace ferry::cli
