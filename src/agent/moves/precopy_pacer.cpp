#include "agent/moves/precopy_pacer.h"

#include <utility>

#include "base/timeouts/moves.h"
#include "protocol/move/precopy_time.h"

namespace ferry::agent {

void PrecopyPacer::begin_write(Instant now) {
  if (writers_++ == 0) busy_since_ = now;
}

void PrecopyPacer::end_write(std::uint64_t bytes, Instant now) {
  --writers_;
  const Duration busy = now - std::exchange(busy_since_, now);
  if (now < next_probe_) return;
  if (probe_.filled < timeouts::bandwidth_probe_warm_up) {
    probe_.filled += busy;
    return;
  }
  probe_.measured += busy;
  probe_.bytes += bytes;
  if (probe_.measured < timeouts::bandwidth_probe_length) return;
  rate_ =
      static_cast<std::uint64_t>(protocol::move::precopy_share_of_link *
                                 static_cast<double>(probe_.bytes) / to_seconds(probe_.measured));
  next_probe_ = now + timeouts::bandwidth_probe_interval;
  probe_ = {};
}

}  // namespace ferry::agent
