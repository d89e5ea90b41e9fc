#include "base/codec.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Inner {
  std::optional<std::uint16_t> number;
  std::array<std::byte, 3> bytes{};
  bool operator==(const Inner&) const = default;
};

struct Outer {
  bool flag = false;
  std::string text;
  std::vector<Inner> inners;
  std::variant<Nothing, Inner> choice;
  std::optional<Inner> maybe;
  Duration wait{};
  std::vector<std::uint64_t> numbers;
  bool operator==(const Outer&) const = default;
};

Outer sample() {
  const Inner inner{7, {std::byte{1}}};
  return {true, "text", {inner, {}}, inner, inner, 3s, {1, ~0ULL}};
}

TEST(Codec, KeepsEveryField) {
  EXPECT_EQ(decode<Outer>(encode(sample())).value(), sample());
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = encode(sample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Outer>(ByteView(bytes).first(size))) << size;
  }
  bytes.push_back({});
  EXPECT_FALSE(decode<Outer>(bytes));
}

TEST(Codec, RejectsLengthsBeyondTheInput) {
  EXPECT_FALSE(decode<std::vector<Inner>>(encode(std::uint32_t{0xffff'ffff})));
}

TEST(Codec, RejectsUnknownKinds) {
  EXPECT_FALSE((decode<std::variant<Nothing, Inner>>(encode(std::uint8_t{2}))));
  EXPECT_FALSE(decode<bool>(encode(std::uint8_t{2})));
}

}  // namespace
}  // namespace ferry
