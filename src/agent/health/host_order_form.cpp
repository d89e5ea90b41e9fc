#include "agent/health/host_order_form.h"

namespace ferry::agent {
namespace {

constexpr std::byte plain_drain_mark{0x80};  // no HostOrder begins with it

struct PlainDrain {
  std::byte mark = plain_drain_mark;
  bool wait = true;
  bool dry_run = false;
  std::optional<Duration> timeout;
  std::optional<Duration> deadline;
  std::string cause;
};

move::DrainOrder in_full(const PlainDrain& plain) {
  return {{.timeout = plain.timeout,
           .dry_run = plain.dry_run,
           .cause = plain.cause,
           .deadline = plain.deadline},
          plain.wait};
}

}  // namespace

Bytes encode_host_order(const HostOrder& order) {
  const auto* drain = std::get_if<move::DrainOrder>(&order);
  if (drain == nullptr) return encode(order);
  const move::MoveOptions& options = drain->move_options;
  const PlainDrain plain{plain_drain_mark, drain->wait,      options.dry_run,
                         options.timeout,  options.deadline, options.cause};
  return encode(in_full(plain)) == encode(*drain) ? encode(plain) : encode(order);
}

Result<HostOrder> decode_host_order(ByteView bytes) {
  if (bytes.empty() || bytes.front() != plain_drain_mark) return decode<HostOrder>(bytes);
  const PlainDrain plain = FERRY_TRY(decode<PlainDrain>(bytes));
  return in_full(plain);
}

}  // namespace ferry::agent
