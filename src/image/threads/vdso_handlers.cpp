#include "image/threads/vdso_handlers.h"

#include <algorithm>
#include <bit>

#include "image/trace/signal_frames.h"

namespace ferry::image {

Result<> check_no_handler_returns_to(const Ranges& lost_code, const RemoteMemory& memory,
                                     const std::vector<Range>& mapped,
                                     const std::vector<Thread>& threads,
                                     const SignalActions& actions) {
  const bool may_block_nothing = std::ranges::any_of(
      actions, [](const auto& action) { return (action[1] & SA_NODEFER) != 0; });
  for (const Thread& thread : threads) {
    const Address top = std::bit_cast<Registers>(thread.registers).rsp;
    const auto stack =
        std::ranges::find_if(mapped, [&](Range range) { return range.contains(top); });
    if (stack == mapped.end() || (thread.blocked_signals == 0 && !may_block_nothing)) continue;
    const auto is_lost = [&](SignalFrame frame) {
      return (may_block_nothing || (thread.blocked_signals & ~frame.blocked_signals) != 0) &&
             std::ranges::any_of(lost_code,
                                 [&](Range code) { return code.contains(frame.interrupted_at); });
    };
    if (has_signal_frame(memory, {top, stack->end() - top}, is_lost)) {
      return fail_transient(
          "thread {} may be in a signal handler that interrupted it reading the clock, and the "
          "destination has another kernel",
          thread.id);
    }
  }
  return {};
}

}  // namespace ferry::image
