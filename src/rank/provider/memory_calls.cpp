// libfabric's calls on remote memory, each spelt as a RemoteMemory::Question.
#include <rdma/fi_atomic.h>

#include <cstring>

#include "rank/provider/object.h"
#include "rank/provider/port.h"

namespace ferry::rank::provider {
namespace {

using std::size_t;
using std::uint64_t;
using Kind = RemoteMemory::Question::Kind;

ssize_t read(fid_ep* ep, void* buffer, size_t bytes, void* /*descriptor*/, fi_addr_t peer,
             uint64_t offset, uint64_t key, void* context) noexcept {
  return static_cast<Port*>(ep)->ask(peer, {Kind::read, key, offset, bytes}, {},
                                     {static_cast<std::byte*>(buffer), bytes}, context);
}

ssize_t write(fid_ep* ep, const void* buffer, size_t bytes, void* /*descriptor*/, fi_addr_t peer,
              uint64_t offset, uint64_t key, void* context) noexcept {
  return static_cast<Port*>(ep)->ask(peer, {Kind::write, key, offset, bytes},
                                     {static_cast<const std::byte*>(buffer), bytes}, {}, context);
}

std::optional<Kind> kind_of(fi_op operation) {
  if (operation == FI_SUM) return Kind::add;
  if (operation == FI_ATOMIC_WRITE) return Kind::swap;
  if (operation == FI_CSWAP) return Kind::compare_and_swap;
  return std::nullopt;
}

size_t bytes_of(fi_datatype type) {
  if (type == FI_INT32 || type == FI_UINT32) return sizeof(std::uint32_t);
  return type == FI_INT64 || type == FI_UINT64 ? sizeof(uint64_t) : 0;
}

ssize_t atomic(fid_ep* ep, const void* operand, size_t count, void* /*descriptor*/,
               const void* expected, void* /*expected_descriptor*/, void* result,
               void* /*result_descriptor*/, fi_addr_t peer, uint64_t offset, uint64_t key,
               fi_datatype type, fi_op operation, void* context) noexcept {
  const std::optional<Kind> kind = kind_of(operation);
  const size_t bytes = bytes_of(type);
  if (!kind || bytes == 0 || count != 1) return -FI_EOPNOTSUPP;
  RemoteMemory::Question question{*kind, key, offset, bytes};
  std::memcpy(&question.operand, operand, bytes);
  if (expected != nullptr) std::memcpy(&question.expected, expected, bytes);
  const MutableByteView answer(static_cast<std::byte*>(result), result != nullptr ? bytes : 0);
  return static_cast<Port*>(ep)->ask(peer, question, {}, answer, context);
}

fi_ops_rma transfer_calls() {
  auto table = unsupported_operations<fi_ops_rma>();
  table.read = read;
  table.write = write;
  table.readmsg = [](fid_ep* ep, const fi_msg_rma* message, uint64_t) -> ssize_t {
    if (message->iov_count != 1 || message->rma_iov_count != 1) return -FI_EINVAL;
    return read(ep, message->msg_iov->iov_base, message->msg_iov->iov_len, nullptr, message->addr,
                message->rma_iov->addr, message->rma_iov->key, message->context);
  };
  return table;
}

fi_ops_atomic atomic_calls() {
  auto table = unsupported_operations<fi_ops_atomic>();
  table.compwrite = atomic;
  table.readwrite = [](fid_ep* ep, const void* operand, size_t count, void*, auto... rest) {
    return atomic(ep, operand, count, nullptr, nullptr, nullptr, rest...);
  };
  table.write = [](fid_ep* ep, const void* operand, size_t count, void*, auto... rest) {
    return atomic(ep, operand, count, nullptr, nullptr, nullptr, nullptr, nullptr, rest...);
  };
  return table;
}

}  // namespace

void connect_memory_calls(Port& port) {
  static fi_ops_rma transfers = transfer_calls();
  static fi_ops_atomic atomics = atomic_calls();
  port.rma = &transfers;
  port.atomic = &atomics;
}

}  // namespace ferry::rank::provider
