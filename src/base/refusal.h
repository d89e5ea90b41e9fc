// The typed side of an Error: what a caller may base a decision on.
#pragma once

#include <string_view>

#include "base/result.h"

namespace ferry {

// An error gets a kind of its own when some caller must treat it differently from all others.
enum class ErrorKind : std::uint8_t {
  other,
  hang,             // a call has not returned in time, most likely from a file system
  child_process,    // the obstacle is in a process of the rank that may end at any time
  stale_listing,    // the rank's files were listed while it ran, and may have changed since
  no_namespaces,    // the kernel denies those that a movable rank needs
  job_not_running,  // the job that was asked about has ended, or never began
  job_not_served,   // a node has an agent, which is not in the job that was asked about
  unanswered,       // an order was sent, and may be carried out, but no answer has come
  bad_usage,        // the command line names something that does not exist
  port_closed,      // a call was refused with a TCP reset; see net/callee_state.h
  wrong_key,        // the other end of a call has another key
};

template <class... Args>
[[nodiscard]] tl::unexpected<Error> fail_as(ErrorKind kind, fmt::format_string<Args...> format,
                                            Args&&... args) {
  return tl::unexpected(
      Error{.message = fmt::format(format, std::forward<Args>(args)...), .kind = kind});
}

template <class T>
bool failed_as(const Result<T>& result, ErrorKind kind) {
  return !result && result.error().kind == kind;
}

// Puts "CONTEXT: " before an error's message, and keeps its other fields.
template <class T>
Result<T> with_context(std::string_view context, Result<T> result) {
  if (!result) result.error().message = fmt::format("{}: {}", context, result.error().message);
  return result;
}

// Gives an error its side, unless it has one.
template <class T>
Result<T> on_side(Side side, Result<T> result) {
  if (!result && result.error().side == Side::unknown) result.error().side = side;
  return result;
}

}  // namespace ferry
