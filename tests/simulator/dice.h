// The only source of chance in a run. The standard distributions differ between libraries.
#pragma once

#include <random>

#include "base/time.h"

namespace ferry::simulator {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : bits_(seed) {}

  std::uint32_t below(std::size_t limit) { return bits_() % limit; }
  std::uint32_t between(std::uint32_t least, std::uint32_t most) {
    return least + below(most - least + 1);
  }
  bool percent(std::uint32_t chance) { return below(100) < chance; }

  template <class T>
  T one_of(std::initializer_list<T> values) {
    return values.begin()[below(values.size())];
  }
  template <class T>
  T one_of(const std::vector<T>& values) {
    return values[below(values.size())];
  }

  // Each power of two is as likely as the next, because races come at every scale.
  Duration span(Duration least, Duration most) {
    const auto doublings = std::bit_width(static_cast<std::uint64_t>(most / least));
    const Duration floor = least * (std::int64_t{1} << below(doublings));
    return std::min(most, floor + Duration(bits_() % floor.count()));
  }

 private:
  std::mt19937_64 bits_;
};

}  // namespace ferry::simulator
