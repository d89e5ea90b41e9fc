// Turns a fuzzer's bytes into values of any type that the codec takes. Random bytes seldom decode,
// and when they do their numbers name no rank or node; so these values are always well-formed, and
// their numbers mostly small.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "protocol/job_spec.h"

namespace ferry::fuzz {

class Input {
 public:
  Input(const std::uint8_t* data, std::size_t size) : provider_(data, size) {}

  bool empty() { return provider_.remaining_bytes() == 0; }
  std::uint32_t below(std::uint32_t end) { return provider_.ConsumeIntegralInRange(0U, end - 1); }
  std::string rest() { return provider_.ConsumeRemainingBytesAsString(); }
  Bytes bytes(std::size_t count_max) { return provider_.ConsumeBytes<std::byte>(count_max); }

  // Mostly short, but at times enough for any timeout.
  Duration pause() { return 1ms * (1 << below(18)); }

  template <class T>
  T draw() {
    T value{};
    fill(value);
    return value;
  }

  // Calls one of the functions.
  template <class... Steps>
  void choose(Steps... steps) {
    const std::uint32_t chosen = below(sizeof...(Steps));
    std::uint32_t index = 0;
    ((index++ == chosen ? (void)steps() : void()), ...);
  }

  // Cuts the bytes short, adds some, overwrites one, or leaves them whole.
  void damage(Bytes& bytes) {
    const std::size_t place = below(bytes.size() + 1);
    choose([] {}, [&] { bytes.resize(place); },
           [&] {
             std::ranges::copy(this->bytes(below(16)), std::inserter(bytes, bytes.begin() + place));
           },
           [&] {
             if (place < bytes.size()) bytes[place] = std::byte(below(256));
           });
  }

 private:
  std::uint64_t number() {
    const std::uint32_t kind = below(256);
    if (kind < 224) return kind % 8;
    return kind < 240 ? -std::uint64_t{240 - kind} : provider_.ConsumeIntegral<std::uint64_t>();
  }

  template <class T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = provider_.ConsumeBool();
    } else if constexpr (detail::Scalar<T>) {
      value = static_cast<T>(number());
    } else if constexpr (detail::Sequence<T>) {
      value.resize(below(5));
      for (auto& element : value) fill(element);
    } else {
      with_fields(value, [&](auto&... fields) { (fill(fields), ...); });
    }
  }

  template <class T, std::size_t count>
  void fill(std::array<T, count>& values) {
    for (T& value : values) fill(value);
  }

  template <class T>
  void fill(std::optional<T>& value) {
    value = draw<bool>() ? std::optional(draw<T>()) : std::nullopt;
  }

  template <class... Kinds>
  void fill(std::variant<Kinds...>& value) {
    choose([&] { fill(value.template emplace<Kinds>()); }...);
  }

  FuzzedDataProvider provider_;
};

// A value has one encoding: whatever decodes must encode to the same bytes again.
template <class T>
void try_to_decode(Input& input) {
  Bytes bytes = input.draw<bool>() ? input.bytes(SIZE_MAX) : encode(input.draw<T>());
  do {
    if (const Result<T> value = decode<T>(bytes)) FERRY_CHECK(encode(*value) == bytes);
    input.damage(bytes);
  } while (!input.empty());
}

template <class... Types>
void try_to_decode_one_of(Input& input) {
  input.choose([&] { try_to_decode<Types>(input); }...);
}

// So small that drawn numbers fall on both sides of its limits.
inline protocol::JobSpec small_job() {
  return {
      .nodes = std::vector<protocol::NodeSpec>(5), .first_nodes = {0, 0, 1, 2}, .node_timeout = 4s};
}

// Each target defines this.
void run(Input& input);

}  // namespace ferry::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ferry::fuzz::Input input(data, size);
  ferry::fuzz::run(input);
  return 0;
}
