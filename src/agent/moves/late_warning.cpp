#include "agent/moves/late_warning.h"

#include <fmt/format.h>

#include "base/warning_signals.h"

namespace ferry::agent {

void LateWarning::on_deadline(Duration deadline, bool is_asked) {
  const Instant now = Clock::now();
  lateness_.on_deadline(now + deadline, is_asked, now);
}

// A drain that has given up has said why.
void LateWarning::advance(Standing standing) {
  const int signal = context_.spec.auto_drain_config.late_signal;
  const bool is_late = lateness_.advance(standing, Clock::now());
  if (is_late && standing == Standing::held_up)
    warn("its ranks have found no way to leave", signal);
  if (is_late && standing == Standing::given_up && signal != 0) warn("it has ended", signal);
  if (lateness_.next_look() == never) return timer_.cancel();
  timer_.at(lateness_.next_look(), look_again_);
}

std::string LateWarning::warn(std::string reason, int signal) {
  if (signal != 0) {
    const bool is_first = lateness_.take_signal();
    reason += fmt::format("; all ranks {} SIG{}, and run on until then",
                          is_first ? "get" : "have had", name_of_signal(signal));
    if (is_first) tree_.signal_job(signal);
  }
  tree_.record(protocol::history::Note{protocol::history::Note::Kind::late, reason, true});
  return reason;
}

}  // namespace ferry::agent
