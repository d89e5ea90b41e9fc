// The signals that were sent to the job. They are counted, so a repeated message delivers no signal
// twice, and a lost message loses no signal. Each launcher counts its own, since one that begins
// during a cut does not know all of its predecessor's.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/view.h"

namespace ferry::protocol::tree {

struct SignalLog {
  static constexpr std::size_t kept_max = 256;  // of each launcher
  static constexpr std::size_t launchers_max = 32;

  struct Series {
    Incarnation launcher = 0;
    std::uint64_t count = 0;
    std::vector<std::uint8_t> latest;
  };
  std::vector<Series> series;  // of the latest launchers that have sent any, in their order

  void append(Incarnation launcher, int number);
  bool merge(const SignalLog& other);  // returns whether that had news

  std::uint64_t count_of(Incarnation launcher) const;
  // The signals that `seen` lacks, but for a SIGSTOP or SIGCONT that would undo a later launcher's.
  std::vector<int> since(const SignalLog& seen) const;
  // The launcher that has stopped the ranks, as for Ctrl-Z, if none has continued them.
  std::optional<Incarnation> stopped_by() const;
};

}  // namespace ferry::protocol::tree
