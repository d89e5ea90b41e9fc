// Visits the fields of a plain struct, so that the codec cannot forget one.
#pragma once

#include <cstddef>
#include <type_traits>

namespace ferry {
namespace detail {

struct AnyField {
  template <class T>
  operator T() const {
    __builtin_unreachable();  // never called, but clang needs a body for local types
  }
};

template <class T, class... Fields>
consteval std::size_t count_fields() {
  if constexpr (requires { T{Fields{}..., AnyField{}}; }) {
    return count_fields<T, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

}  // namespace detail

// Calls visit(field, field, ...). C++20 can only spell this out for each number of fields.
template <class T, class Visit>
void with_fields(T& object, Visit visit) {
  constexpr std::size_t count = detail::count_fields<std::remove_const_t<T>>();
  static_assert(count <= 26, "group some of the fields in a struct of their own");
#define FERRY_FIELDS(expected, ...)  \
  if constexpr (count == expected) { \
    auto& [__VA_ARGS__] = object;    \
    visit(__VA_ARGS__);              \
  }
  FERRY_FIELDS(1, a)
  FERRY_FIELDS(2, a, b)
  FERRY_FIELDS(3, a, b, c)
  FERRY_FIELDS(4, a, b, c, d)
  FERRY_FIELDS(5, a, b, c, d, e)
  FERRY_FIELDS(6, a, b, c, d, e, f)
  FERRY_FIELDS(7, a, b, c, d, e, f, g)
  FERRY_FIELDS(8, a, b, c, d, e, f, g, h)
  FERRY_FIELDS(9, a, b, c, d, e, f, g, h, i)
  FERRY_FIELDS(10, a, b, c, d, e, f, g, h, i, j)
  FERRY_FIELDS(11, a, b, c, d, e, f, g, h, i, j, k)
  FERRY_FIELDS(12, a, b, c, d, e, f, g, h, i, j, k, l)
  FERRY_FIELDS(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  FERRY_FIELDS(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  FERRY_FIELDS(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  FERRY_FIELDS(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
  FERRY_FIELDS(17, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q)
  FERRY_FIELDS(18, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)
  FERRY_FIELDS(19, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s)
  FERRY_FIELDS(20, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t)
  FERRY_FIELDS(21, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u)
  FERRY_FIELDS(22, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v)
  FERRY_FIELDS(23, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w)
  FERRY_FIELDS(24, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x)
  FERRY_FIELDS(25, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y)
  FERRY_FIELDS(26, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z)
#undef FERRY_FIELDS
}

}  // namespace ferry
