// How a state part takes charge of a descriptor or a mapping. See state_part.h.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace ferry::image {

// Bytes that only the state part of that name can read.
struct Section {
  std::string part;
  Bytes bytes;

  bool operator==(const Section&) const = default;
};

struct Claim {
  enum class Kind : std::uint8_t { none, left_out, taken };

  // The image does not have it: the rank gives it up before the freeze, or the part restores it.
  static Claim leave_out() { return {Kind::left_out}; }

  // The destination's part gets `state`, and opens the file that takes its place.
  static Claim take(Bytes state) { return {Kind::taken, {.bytes = std::move(state)}}; }

  Kind kind = Kind::none;
  Section section;
};

}  // namespace ferry::image
