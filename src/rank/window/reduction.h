// MPI's predefined operations. Orders are carried out inside the MPI library's progress and under
// locks that other ranks wait for, where no call of that library is safe.
#pragma once

#include "base/bytes.h"

namespace ferry::rank::window {

// Numbered as in Open MPI's Fortran handles.
enum class Operation : std::uint8_t {
  max = 1,
  min,
  sum,
  product,
  logical_and,
  bitwise_and,
  logical_or,
  bitwise_or,
  logical_xor,
  bitwise_xor,
  max_location,
  min_location,
  replace,
  none,
};

// A predefined datatype, without its padding.
struct Element {
  enum class Kind : std::uint8_t {
    unknown,  // or a mix of datatypes
    signed_integer,
    unsigned_integer,
    logical,
    real,  // IEEE 754
    complex,
    long_double,
    long_double_complex,
    integer_and_int,
    real_and_int,
    real_and_real,
    long_double_and_int,
  };
  Kind kind = Kind::unknown;
  std::uint8_t bytes = 1;

  bool has_reals() const { return kind >= Kind::real; }
  bool operator==(const Element&) const = default;
};

// Combines each whole element of `operand` into `target`. Neither need be aligned.
using Reduction = void(ByteView operand, std::byte* target);

// Null if MPI does not define the operation for the element, and for `replace` and `none`.
Reduction* find_reduction(Operation operation, Element element);

}  // namespace ferry::rank::window
