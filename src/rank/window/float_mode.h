// A reduction of reals runs with its origin's rounding, flushing to zero and traps, whichever
// thread carries it out, and leaves no flag in that thread. Otherwise its effects would depend on
// placement.
#pragma once

#include <xmmintrin.h>

#include <array>
#include <cstdint>

namespace ferry::rank::window {

constexpr std::uint32_t mxcsr_control_bits = 0xffc0;

// The x87 control word, above the control bits of MXCSR.
inline std::uint32_t read_float_mode() {
  std::uint16_t x87_control = 0;
  asm volatile("fnstcw %0" : "=m"(x87_control));
  return std::uint32_t{x87_control} << 16 | (_mm_getcsr() & mxcsr_control_bits);
}

class InFloatMode {
 public:
  // Changing the x87 unit's state is slow, and only reals of 16 bytes use it.
  InFloatMode(std::uint32_t mode, bool uses_x87) : uses_x87_(uses_x87) {
    if ((mode ^ mxcsr_) & mxcsr_control_bits) _mm_setcsr(mode & mxcsr_control_bits);
    const auto x87_control = static_cast<std::uint16_t>(mode >> 16);
    if (uses_x87) asm volatile("fnstenv %0; fnclex; fldcw %1" : "=m"(x87_) : "m"(x87_control));
  }
  InFloatMode(const InFloatMode&) = delete;
  ~InFloatMode() {
    if (uses_x87_) asm volatile("fldenv %0" : : "m"(x87_));
    if (_mm_getcsr() != mxcsr_) _mm_setcsr(mxcsr_);
  }

 private:
  std::uint32_t mxcsr_ = _mm_getcsr();
  bool uses_x87_;
  std::array<std::uint32_t, 7> x87_{};
};

}  // namespace ferry::rank::window
