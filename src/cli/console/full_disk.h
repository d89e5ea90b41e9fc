// What the launcher does while the disk of its output is full. It keeps the output and tries again,
// but not for ever.
#pragma once

#include <optional>

#include "base/time.h"

namespace ferry::cli {

class FullDisk {
 public:
  // A launcher that leaves lets the next one have the output. In a batch job that could end the
  // job, so there it drops what does not fit, as mpirun does.
  enum class Remedy : std::uint8_t { retry, leave, drop };

  Remedy note_refusal(Duration limit);
  void note_progress() { since_.reset(); }
  void hurry() { is_hurried_ = true; }  // somebody waits for the job to stop
  bool has_dropped() const { return has_dropped_; }

 private:
  std::optional<Instant> since_;
  bool is_hurried_ = false;
  bool has_dropped_ = false;  // from then on the job waits no more
};

}  // namespace ferry::cli
