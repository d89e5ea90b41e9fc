#include "rank/window/reduction.h"

#include <complex>
#include <cstring>

namespace ferry::rank::window {
namespace {

template <class Value, class Index>
struct [[gnu::packed]] Located {
  Value value;
  Index index;

  bool wins_tie_with(Located other) const { return value == other.value && index < other.index; }
};

template <class T>
void store(const T& value, std::byte* place) {
  std::memcpy(place, &value, sizeof value);
}

// The other 6 bytes of a long double are padding, which stays as it is.
void store(long double value, std::byte* place) {
  std::memcpy(place, &value, 10);
}

void store(const std::complex<long double>& value, std::byte* place) {
  store(value.real(), place);
  store(value.imag(), place + sizeof(long double));
}

void store(const Located<long double, int>& pair, std::byte* place) {
  store(pair.value, place);
  store(int{pair.index}, place + sizeof(long double));
}

template <class T, class Combine>
void reduce(ByteView operand, std::byte* target) {
  for (std::size_t at = 0; at + sizeof(T) <= operand.size(); at += sizeof(T)) {
    T old;
    T given;
    std::memcpy(&old, target + at, sizeof(T));
    std::memcpy(&given, operand.data() + at, sizeof(T));
    store(Combine()(old, given), target + at);
  }
}

template <class T, class Combine>
Reduction* reduction_by(Combine /*combine*/) {
  return reduce<T, Combine>;
}

#define FERRY_CASE(operation, expression) \
  case Operation::operation:              \
    return reduction_by<T>([](T old, T given) { return static_cast<T>(expression); })

template <class T>
Reduction* for_complex(Operation operation) {
  switch (operation) {
    FERRY_CASE(sum, old + given);
    FERRY_CASE(product, (old * given));
    default:
      return nullptr;
  }
}

template <class T>
Reduction* for_comparison(Operation operation) {
  switch (operation) {
    FERRY_CASE(max, old > given ? old : given);
    FERRY_CASE(min, old < given ? old : given);
    default:
      return nullptr;
  }
}

template <class T>
Reduction* for_real(Operation operation) {
  return operation <= Operation::min ? for_comparison<T>(operation) : for_complex<T>(operation);
}

// Sums and products wrap around, which only unsigned types may do.
template <class T>
Reduction* for_unsigned(Operation operation) {
  switch (operation) {
    FERRY_CASE(product, (std::common_type_t<T, unsigned>{old} * given));
    FERRY_CASE(logical_and, old != 0 && given != 0);
    FERRY_CASE(logical_or, old != 0 || given != 0);
    FERRY_CASE(logical_xor, (old != 0) != (given != 0));
    FERRY_CASE(bitwise_and, (old & given));
    FERRY_CASE(bitwise_or, old | given);
    FERRY_CASE(bitwise_xor, old ^ given);
    default:
      return for_real<T>(operation);
  }
}

// Fortran compilers differ in their value for true, so the result keeps the value that it is given.
template <class T>
Reduction* for_logical(Operation operation) {
  switch (operation) {
    FERRY_CASE(logical_and, given != 0 ? old : 0);
    FERRY_CASE(logical_or, old != 0 ? old : given);
    FERRY_CASE(logical_xor, old != 0 && given != 0 ? 0 : old | given);
    default:
      return for_unsigned<T>(operation);
  }
}

template <class Signed, class Unsigned>
Reduction* for_integer(Operation operation, Element::Kind kind) {
  if (kind == Element::Kind::logical) return for_logical<Unsigned>(operation);
  if (kind == Element::Kind::signed_integer && operation <= Operation::min)
    return for_comparison<Signed>(operation);
  return for_unsigned<Unsigned>(operation);
}

template <class Value, class Index = int>
Reduction* for_pair(Operation operation) {
  using T = Located<Value, Index>;
  switch (operation) {
    FERRY_CASE(max_location, given.value > old.value || given.wins_tie_with(old) ? given : old);
    FERRY_CASE(min_location, given.value < old.value || given.wins_tie_with(old) ? given : old);
    default:
      return nullptr;
  }
}

Reduction* for_any_integer(Operation operation, Element element) {
  switch (element.bytes) {
    case 1:
      return for_integer<std::int8_t, std::uint8_t>(operation, element.kind);
    case 2:
      return for_integer<std::int16_t, std::uint16_t>(operation, element.kind);
    case 4:
      return for_integer<std::int32_t, std::uint32_t>(operation, element.kind);
    case 8:
      return for_integer<std::int64_t, std::uint64_t>(operation, element.kind);
    case 16:
      return for_integer<__int128_t, __uint128_t>(operation, element.kind);
    default:
      return nullptr;
  }
}

constexpr int key(Element::Kind kind, int bytes) {
  return static_cast<int>(kind) << 8 | bytes;
}

}  // namespace

Reduction* find_reduction(Operation operation, Element element) {
  using enum Element::Kind;
  if (element.kind >= signed_integer && element.kind <= logical)
    return for_any_integer(operation, element);
  switch (key(element.kind, element.bytes)) {
#ifdef __FLT16_MAX__
    case key(real, 2):
      return for_real<_Float16>(operation);
#endif
    case key(real, 4):
      return for_real<float>(operation);
    case key(real, 8):
      return for_real<double>(operation);
    case key(real, 16):
      return for_real<__float128>(operation);
    case key(long_double, 16):
      return for_real<long double>(operation);
    case key(complex, 8):
      return for_complex<std::complex<float>>(operation);
    case key(complex, 16):
      return for_complex<std::complex<double>>(operation);
    case key(complex, 32):
      return for_complex<std::complex<__float128>>(operation);
    case key(long_double_complex, 32):
      return for_complex<std::complex<long double>>(operation);
    case key(integer_and_int, 6):
      return for_pair<std::int16_t>(operation);
    case key(integer_and_int, 8):
      return for_pair<std::int32_t>(operation);
    case key(integer_and_int, 12):
      return for_pair<std::int64_t>(operation);
    case key(real_and_int, 8):
      return for_pair<float>(operation);
    case key(real_and_int, 12):
      return for_pair<double>(operation);
    case key(real_and_real, 8):
      return for_pair<float, float>(operation);
    case key(real_and_real, 16):
      return for_pair<double, double>(operation);
    case key(long_double_and_int, 20):
      return for_pair<long double>(operation);
    default:
      return nullptr;
  }
}

}  // namespace ferry::rank::window
