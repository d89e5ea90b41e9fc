// How one attempt to move one rank ended.
#pragma once

#include <string>

#include "base/time.h"
#include "protocol/ids.h"
#include "protocol/move/method.h"
#include "protocol/move_phase.h"

namespace ferry::protocol::move {

enum class Ending : std::uint8_t {
  committed,
  aborted,  // the rank runs on at the source
  refused,  // the rank stays at the source, and was never disturbed
  planned,  // a dry run found nothing in the way
};

constexpr std::string_view name_of(Ending ending) {
  constexpr std::array<std::string_view, 4> names = {"committed", "aborted", "refused", "planned"};
  const auto index = static_cast<std::size_t>(ending);
  return index < names.size() ? names[index] : "unknown";
}

// What might help after an attempt that failed.
enum class RetryPolicy : std::uint8_t {
  none,
  rank_exited,
  try_elsewhere,
  undrain,          // or try elsewhere
  free_slot,        // likewise
  make_room,        // in its memory; likewise
  mend_at_source,   // likewise, since another destination may need less from the source
  try_later,        // the destination or the network is not ready
  wait_for_turn,    // other moves have the memory that it needs at the source
  look_again,       // the rank's files were listed while it ran, so the list may have misled
  wait,             // the rank is in the middle of something that usually ends
  remove_obstacle,  // the rank holds something that cannot move, perhaps permanently
  with_others,      // the move was given up only because that of another rank failed
};

constexpr bool ends_attempts(RetryPolicy policy) {
  return policy < RetryPolicy::try_elsewhere;
}

constexpr bool excludes_destination(RetryPolicy policy) {
  return policy >= RetryPolicy::try_elsewhere && policy < RetryPolicy::try_later;
}

constexpr bool postpones(RetryPolicy retry_policy) {
  return retry_policy >= RetryPolicy::try_later;
}

struct Outcome {
  Rank rank = 0;
  NodeId source = 0;
  NodeId destination = 0;
  Epoch epoch = 0;  // the rank's epoch after the attempt
  Ending ending = Ending::refused;
  std::string reason;  // empty if the rank is known to run at the destination
  RetryPolicy retry_policy = RetryPolicy::none;
  MovePhase last_phase = MovePhase::prepare;  // the phase in which the attempt ended
  std::array<Duration, move_phase_names.size()> phase_times{};
  Duration frozen{};  // from the flush until the rank ran again
  std::uint64_t bytes = 0;
  std::uint32_t channels = 0;
  std::uint32_t control_messages = 0;
  std::string cause;    // who asked for the move
  std::string warning;  // about changes that cannot affect results

  Method method = Method::stop_and_copy;  // replay if a twin was started
  bool dirty_tracking = false;            // whether the pre-copy had dirty tracking
  std::uint64_t predicted_bytes = 0;  // that the twin had right, and that did not have to be sent
  std::string twin_failure;           // why a planned twin did not reach the place of the freeze
  bool pinned = false;                // as MoveOptions::pins

  bool arrived() const { return ending == Ending::committed && reason.empty(); }
};

}  // namespace ferry::protocol::move
