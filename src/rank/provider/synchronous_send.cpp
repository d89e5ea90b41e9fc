#include "rank/provider/synchronous_send.h"

#include <utility>

#include "rank/provider/info.h"

namespace ferry::rank::provider {
namespace {

// The libraries mark the kind of a message above these.
constexpr std::uint64_t envelope_bits = (std::uint64_t{1} << 48) - 1;

// Set in the address of a SynchronousSend. The libraries' own contexts are aligned.
constexpr std::uintptr_t own_context_bit = 1;

}  // namespace

// The library's own acknowledgement still comes, and is dropped.
bool SynchronousSend::try_to_withdraw_receive(const Label& label) {
  Endpoint& endpoint = Endpoint::instance();
  const auto& [pattern, context] = last_receive;
  const std::uint64_t difference = pattern.tag ^ label.tag;
  if (pattern.source != label.peer || difference == 0 || (difference & envelope_bits) != 0 ||
      (difference & untagged_bit) != 0 || !endpoint.cancel_receive(Lane::tagged, context)) {
    last_receive = {};
    return false;
  }
  endpoint.receive(Lane::tagged, pattern, {}, nullptr);
  return true;
}

void SynchronousSend::start(Label label, ByteView message, bool needs_copy, void* context) {
  const Receive receive = std::exchange(last_receive, {});
  auto* const send =
      new SynchronousSend{{label.peer, receive.pattern.tag}, receive.context, context};
  if (needs_copy) message = send->copy = Bytes(message.begin(), message.end());
  label.awaits_receive = true;
  Endpoint::instance().send(Lane::tagged, label, message,
                            reinterpret_cast<std::byte*>(send) + own_context_bit);
}

std::unique_ptr<SynchronousSend> SynchronousSend::ended_by(const Completion& completion) {
  const auto address = reinterpret_cast<std::uintptr_t>(completion.context);
  if (completion.kind != Completion::Kind::sent || (address & own_context_bit) == 0) return nullptr;
  return std::unique_ptr<SynchronousSend>(
      reinterpret_cast<SynchronousSend*>(address - own_context_bit));
}

}  // namespace ferry::rank::provider
