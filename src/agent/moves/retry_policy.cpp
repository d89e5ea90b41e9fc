#include "agent/moves/retry_policy.h"

#include "base/refusal.h"

namespace ferry::agent {

protocol::move::RetryPolicy retry_policy_for(const Error& error, FailedIn place) {
  using enum protocol::move::RetryPolicy;
  // Another attempt would wait as long, unless it goes to another destination.
  if (error.kind == ErrorKind::hang) return place == FailedIn::destination ? try_elsewhere : none;
  switch (place) {
    case FailedIn::inspection:
      return error.transient ? wait : remove_obstacle;
    case FailedIn::inspection_without_mpi:
      return wait;  // those commands come and go
    case FailedIn::copy:
      return error.transient ? try_later : mend_at_source;
    default:
      if (error.transient) return try_later;
      return error.kind == ErrorKind::stale_listing ? look_again : try_elsewhere;
  }
}

}  // namespace ferry::agent
