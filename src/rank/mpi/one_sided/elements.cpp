#include "rank/mpi/one_sided/elements.h"

#include <array>

namespace ferry::rank::mpi::one_sided {
namespace {

using enum window::Element::Kind;

// The first part that a name holds decides.
constexpr std::array<std::pair<std::string_view, window::Element::Kind>, 30> parts_of_names{{
    {"2COMPLEX", unknown},
    {"2DOUBLE_COMPLEX", unknown},
    {"SHORT_FLOAT", unknown},
    {"BFLOAT", unknown},
    {"LONG_DOUBLE_COMPLEX", long_double_complex},
    {"COMPLEX", complex},
    {"LONG_DOUBLE_INT", long_double_and_int},
    {"LONG_DOUBLE", long_double},
    {"DOUBLE_INT", real_and_int},
    {"FLOAT_INT", real_and_int},
    {"2REAL", real_and_real},
    {"2DOUBLE", real_and_real},
    {"2INT", integer_and_int},
    {"MPI_SHORT_INT", integer_and_int},
    {"MPI_LONG_INT", integer_and_int},
    {"DOUBLE", real},
    {"FLOAT", real},
    {"REAL", real},
    {"LOGICAL", logical},
    {"BOOL", logical},
    {"UNSIGNED", unsigned_integer},
    {"UINT", unsigned_integer},
    {"BYTE", unsigned_integer},
    {"INT", signed_integer},
    {"LONG", signed_integer},
    {"SHORT", signed_integer},
    {"CHARACTER", unsigned_integer},
    {"CHAR", signed_integer},
    {"OFFSET", signed_integer},
    {"COUNT", signed_integer},
}};

}  // namespace

window::Element::Kind kind_of_datatype(std::string_view name) {
  for (const auto& [part, kind] : parts_of_names) {
    if (name.starts_with("MPI") && name.find(part) != name.npos) return kind;
  }
  return unknown;
}

}  // namespace ferry::rank::mpi::one_sided
