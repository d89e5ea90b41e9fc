#include "image/properties/call_filter.h"

#include "image/borrow.h"
#include "image/keeper/owner_line.h"
#include "image/proc.h"
#include "image/trace/calls.h"

namespace ferry::image {

Result<> restore_call_filter(Tracee& restore_target, const Limits& limits) {
  const auto filter = keeper::CallFilter::from_limit(limits[RLIMIT_LOCKS].soft);
  if (!filter) return {};
  const int pid = restore_target.pid();
  const keeper::CallFilterCode code(*filter);
  Calls calls(restore_target);
  const sock_fprog program{code.size, reinterpret_cast<sock_filter*>(calls.place(code.steps))};
  calls.add("filter a static program's calls, which needs Linux 5.19", SYS_seccomp,
            SECCOMP_SET_MODE_FILTER, keeper::call_filter_flags, calls.place(program));
  const auto number = static_cast<int>(FERRY_TRY(calls.run()));
  const Fd listener = FERRY_TRY(borrow(FERRY_TRY(open_pidfd(pid)).get(), number));
  calls.add("close the filter's listener", SYS_close, number);
  FERRY_TRY(calls.run());
  const Fd line = FERRY_TRY(keeper::connect_to_service(seen_by(pid, keeper::process_service_path)));
  return keeper::hand_over(line, listener, *filter);
}

}  // namespace ferry::image
