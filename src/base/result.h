// Failures that a user can cause or meet are values. Bugs are FERRY_CHECKs.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <tl/expected.hpp>

namespace ferry {

// These two are defined in refusal.h and loss.h, so that a new value rebuilds only its users.
enum class ErrorKind : std::uint8_t;
enum class Loss : std::uint8_t;

// The end of a move at which the cause of an error lies.
enum class Side : std::uint8_t { unknown, source, destination };

// The message is only for people. A decision reads the other fields.
struct Error {
  std::string message;     // lower case, no full stop; the value needed, the one found, and the fix
  int error_number = 0;    // errno, if a system call failed
  bool transient = false;  // the cause is expected to pass by itself
  ErrorKind kind{};
  std::optional<Loss> loss;  // whose name after --accept would let the move go on
  Side side = Side::unknown;

  bool operator==(const Error&) const = default;
};

template <class T = void>
using Result = tl::expected<T, Error>;

template <class... Args>
[[nodiscard]] tl::unexpected<Error> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Args>(args)...)});
}

// As fail(), for a cause that is expected to pass by itself, so that waiting makes sense.
template <class... Args>
[[nodiscard]] tl::unexpected<Error> fail_transient(fmt::format_string<Args...> format,
                                                   Args&&... args) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Args>(args)...), 0, true});
}

// As fail(), followed by what errno says.
template <class... Args>
[[nodiscard]] tl::unexpected<Error> fail_errno(fmt::format_string<Args...> format, Args&&... args) {
  const int number = errno;
  const std::string what = fmt::format(format, std::forward<Args>(args)...);
  return tl::unexpected(Error{fmt::format("{}: {}", what, std::strerror(number)), number});
}

namespace detail {
template <class T>
T value_of(Result<T>&& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}
}  // namespace detail

}  // namespace ferry

// Yields the value of a Result, or returns its error from the enclosing function.
#define FERRY_TRY(...)                                                           \
  ({                                                                             \
    auto ferry_result_ = (__VA_ARGS__);                                          \
    if (!ferry_result_) return tl::unexpected(std::move(ferry_result_.error())); \
    ::ferry::detail::value_of(std::move(ferry_result_));                         \
  })
