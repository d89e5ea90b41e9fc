// The signals that were sent to the job. They are counted, so a repeated message delivers no signal
// twice, and a lost message loses no signal.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace ferry::protocol::tree {

struct SignalLog {
  static constexpr std::size_t kept_max = 256;

  std::uint64_t count = 0;
  std::vector<std::uint8_t> latest;

  void append(int number) {
    if (latest.size() >= kept_max) latest.erase(latest.begin());
    latest.push_back(static_cast<std::uint8_t>(number));
    ++count;
  }

  SignalLog without_last(std::size_t unsent) const {
    const std::size_t dropped = std::min(unsent, latest.size());
    return {count - dropped, {latest.begin(), latest.end() - static_cast<std::ptrdiff_t>(dropped)}};
  }

  // The signals after the first `seen` signals.
  std::vector<int> since(std::uint64_t seen) const {
    const auto unseen = std::min<std::uint64_t>(count - std::min(seen, count), latest.size());
    return {latest.end() - static_cast<std::ptrdiff_t>(unseen), latest.end()};
  }
};

}  // namespace ferry::protocol::tree
