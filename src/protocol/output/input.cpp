#include "protocol/output/input.h"

#include <utility>

namespace ferry::protocol::output {

std::optional<InputWanted> Inlet::request() const {
  if (ended || unread.size() >= capacity_bytes) return std::nullopt;
  return InputWanted{.launcher = launcher, .received = received};
}

bool Inlet::take(const Input& input) {
  const std::uint64_t expected = input.launcher == launcher ? received : 0;
  if (!request() || input.launcher < launcher || input.offset != expected) return false;
  launcher = input.launcher;
  received = expected + input.bytes.size();
  unread.insert(unread.end(), input.bytes.begin(), input.bytes.end());
  ended = input.bytes.empty();
  return true;
}

void Feeder::take(InputWanted wanted) {
  const std::uint64_t received = wanted.launcher == launcher_ ? wanted.received : 0;
  if (chunk_ && !chunk_->empty() && received == offset_ + chunk_->size()) {
    offset_ = received;
    chunk_.reset();
  }
  if (wanted.launcher <= launcher_ && received == offset_) asker_ = std::move(wanted.route);
}

std::optional<Input> Feeder::next_input() {
  if (!asker_ || !chunk_) return std::nullopt;
  return Input{*std::exchange(asker_, std::nullopt), launcher_, offset_, *chunk_};
}

}  // namespace ferry::protocol::output
