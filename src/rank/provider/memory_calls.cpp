// libfabric's calls on remote memory.
#include <rdma/fi_rma.h>

#include "rank/provider/object.h"
#include "rank/provider/port.h"

namespace ferry::rank::provider {
namespace {

using std::size_t;
using std::uint64_t;

ssize_t read(fid_ep* ep, void* buffer, size_t bytes, void* /*descriptor*/, fi_addr_t peer,
             uint64_t offset, uint64_t key, void* context) noexcept {
  return static_cast<Port*>(ep)->read(peer, key, offset, {static_cast<std::byte*>(buffer), bytes},
                                      context);
}

fi_ops_rma transfer_calls() {
  auto table = unsupported_operations<fi_ops_rma>();
  table.read = read;
  table.readmsg = [](fid_ep* ep, const fi_msg_rma* message, uint64_t) -> ssize_t {
    if (message->iov_count != 1 || message->rma_iov_count != 1) return -FI_EINVAL;
    return read(ep, message->msg_iov->iov_base, message->msg_iov->iov_len, nullptr, message->addr,
                message->rma_iov->addr, message->rma_iov->key, message->context);
  };
  return table;
}

}  // namespace

void connect_memory_calls(Port& port) {
  static fi_ops_rma transfers = transfer_calls();
  port.rma = &transfers;
}

}  // namespace ferry::rank::provider
