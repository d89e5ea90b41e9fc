#include "rank/collectives/arithmetic.h"

#include <xmmintrin.h>

#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <limits>

namespace ferry::rank::collectives {
namespace {

using window::Element;
using window::Operation;

template <class T>
using BitsOf = std::conditional_t<sizeof(T) == sizeof(std::uint32_t), std::uint32_t, std::uint64_t>;

template <class T>
T load(const std::byte* place) {
  T value;
  std::memcpy(&value, place, sizeof value);
  return value;
}

// With `both_ways`, it refuses a result that depends on which operand comes first.
template <class T, auto combine, bool both_ways>
bool combine_all(const std::byte* left, const std::byte* right, std::byte* out, std::size_t bytes) {
  BitsOf<T> differences = 0;
  for (std::size_t index = 0; index < bytes / sizeof(T); ++index) {
    const T first = load<T>(left + index * sizeof(T));
    const T second = load<T>(right + index * sizeof(T));
    const T result = combine(first, second);
    if constexpr (both_ways)
      differences |=
          std::bit_cast<BitsOf<T>>(result) ^ std::bit_cast<BitsOf<T>>(combine(second, first));
    std::memcpy(out + index * sizeof(T), &result, sizeof result);
  }
  return differences == 0;
}

// `mark` sets the top bit for a value that is refused. Unlike a comparison, that needs no recent
// CPU to be done for several values at once.
template <class Bits, auto mark>
bool has_none(ByteView result) {
  Bits marks = 0;
  for (std::size_t index = 0; index < result.size() / sizeof(Bits); ++index)
    marks |= mark(load<Bits>(result.data() + index * sizeof(Bits)));
  return std::countl_zero(marks) > 0;
}

template <class Real>
constexpr BitsOf<Real> magnitude_bits = ~BitsOf<Real>{0} >> 1;

template <class Real>
BitsOf<Real> mark_nan(BitsOf<Real> bits) {
  return std::bit_cast<BitsOf<Real>>(std::numeric_limits<Real>::infinity()) -
         (bits & magnitude_bits<Real>);
}

// Where subnormal numbers count as zeros, some instructions for a maximum flush them and some do
// not.
template <class Real>
BitsOf<Real> mark_nan_or_subnormal(BitsOf<Real> bits) {
  const BitsOf<Real> magnitude = bits & magnitude_bits<Real>;
  return mark_nan<Real>(bits) |
         ((magnitude - std::bit_cast<BitsOf<Real>>(std::numeric_limits<Real>::min())) & -magnitude);
}

bool accepts_all(ByteView /*result*/) {
  return true;
}

constexpr auto sum = [](auto left, auto right) { return left + right; };
constexpr auto larger = [](auto left, auto right) { return left > right ? left : right; };
constexpr auto smaller = [](auto left, auto right) { return left < right ? left : right; };

template <class Real>
constexpr Arithmetic real_sum{combine_all<Real, sum, false>, has_none<BitsOf<Real>, mark_nan<Real>>,
                              sizeof(Real), true};

template <class Real, auto choose>
constexpr Arithmetic real_choice{combine_all<Real, choose, true>,
                                 has_none<BitsOf<Real>, mark_nan_or_subnormal<Real>>, sizeof(Real),
                                 false};

template <class T, auto combine>
constexpr Arithmetic exact{combine_all<T, combine, false>, accepts_all, 0, false, true};

template <class Real>
const Arithmetic* for_real(Operation operation) {
  if (operation == Operation::max) return &real_choice<Real, larger>;
  if (operation == Operation::min) return &real_choice<Real, smaller>;
  return operation == Operation::sum ? &real_sum<Real> : nullptr;
}

// Some MPI libraries compare unsigned numbers as signed ones. So a top bit is kept, and refused.
template <class T, auto choose>
constexpr Arithmetic unsigned_choice{
    combine_all<
        T, [](T left, T right) { return choose(left, right) | ((left | right) & ~(~T{0} >> 1)); },
        false>,
    has_none<T, [](T bits) { return bits; }>, 0, false};

template <class T>
const Arithmetic* for_integer(Operation operation, bool is_signed) {
  switch (operation) {
    case Operation::max:
      return is_signed ? &exact<std::make_signed_t<T>, larger> : &unsigned_choice<T, larger>;
    case Operation::min:
      return is_signed ? &exact<std::make_signed_t<T>, smaller> : &unsigned_choice<T, smaller>;
    case Operation::sum:
      return &exact<T, sum>;
    case Operation::logical_and:
      return &exact<T, std::logical_and<T>{}>;
    case Operation::logical_or:
      return &exact<T, std::logical_or<T>{}>;
    case Operation::bitwise_and:
      return &exact<T, std::bit_and<T>{}>;
    case Operation::bitwise_or:
      return &exact<T, std::bit_or<T>{}>;
    case Operation::bitwise_xor:
      return &exact<T, std::bit_xor<T>{}>;
    default:
      return nullptr;
  }
}

// Partial results of this size stay in the cache.
constexpr std::size_t stretch_bytes = 4 * kibibyte;
constexpr std::size_t depth_max = 24;

// The engine's lock guards them.
alignas(64) constinit std::array<std::array<std::byte, stretch_bytes>, depth_max> partial_results{};

bool evaluate_stretch(const Arithmetic& arithmetic, const Tree& tree,
                      std::span<const std::byte* const> operands, std::size_t offset,
                      MutableByteView out) {
  std::array<const std::byte*, depth_max> stack;
  std::size_t depth = 0;
  bool is_sure = true;
  for (const int& entry : tree) {
    if (entry != combine_two) {
      stack[depth++] = operands[entry] + offset;
      continue;
    }
    --depth;
    std::byte* const result =
        &entry == &tree.back() ? out.data() : partial_results[depth - 1].data();
    is_sure &= arithmetic.combine(stack[depth - 1], stack[depth], result, out.size());
    stack[depth - 1] = result;
  }
  return is_sure && arithmetic.accepts(out);
}

// MXCSR has its flags, and above them its mode.
constexpr int flag_count = 6;
constexpr int mode_bit_count = 10;
constexpr Notes mode_bits = (1 << mode_bit_count) - 1;

}  // namespace

const Arithmetic* find_arithmetic(Operation operation, Element element) {
  if (element.kind == Element::Kind::complex && operation == Operation::sum)
    element = {Element::Kind::real, static_cast<std::uint8_t>(element.bytes / 2)};
  if (element.bytes != sizeof(float) && element.bytes != sizeof(double)) return nullptr;
  const bool is_wide = element.bytes == sizeof(double);
  if (element.kind == Element::Kind::real)
    return is_wide ? for_real<double>(operation) : for_real<float>(operation);
  const bool is_signed = element.kind == Element::Kind::signed_integer;
  if (!is_signed && element.kind != Element::Kind::unsigned_integer) return nullptr;
  return is_wide ? for_integer<std::uint64_t>(operation, is_signed)
                 : for_integer<std::uint32_t>(operation, is_signed);
}

// The MPI library repeats a call that has overflowed or would have trapped, so that the same ranks
// as ever learn of it.
Notes evaluate(const Arithmetic& arithmetic, const Tree& tree,
               std::span<const std::byte* const> operands, MutableByteView out) {
  if (tree.size() == 1) {
    copy_bytes({operands[tree.front()], out.size()}, out.data());
    return 0;
  }
  const unsigned before = _mm_getcsr();
  const unsigned trapped = ~before >> std::countr_zero<unsigned>(_MM_MASK_MASK) & _MM_EXCEPT_MASK;
  const unsigned watched = trapped | _MM_EXCEPT_INVALID | _MM_EXCEPT_OVERFLOW;
  const unsigned during = (before | _MM_MASK_MASK) & ~watched;
  if (during != before) _mm_setcsr(during);
  bool is_sure = true;
  for (std::size_t offset = 0; offset < out.size(); offset += stretch_bytes) {
    is_sure &= evaluate_stretch(arithmetic, tree, operands, offset,
                                out.subspan(offset, std::min(stretch_bytes, out.size() - offset)));
  }
  const unsigned after = _mm_getcsr();
  if (after != before) _mm_setcsr(before);
  return is_sure && (after & watched) == 0 ? 0 : note::for_library;
}

// The traps of invalid operations and of overflows make no difference to evaluate().
Notes note_float_mode() {
  const Notes mode =
      (_mm_getcsr() | _MM_MASK_INVALID | _MM_MASK_OVERFLOW | _MM_MASK_DIV_ZERO) >> flag_count;
  return (mode << mode_bit_count | (~mode & mode_bits)) << note::first_of_modes;
}

bool float_modes_differ(Notes notes) {
  notes >>= note::first_of_modes;
  return (notes >> mode_bit_count & notes & mode_bits) != 0;
}

}  // namespace ferry::rank::collectives
