#include "rank/provider/info.h"

#include <rdma/fi_errno.h>

#include <cstdlib>
#include <cstring>
#include <limits>

#include "base/check.h"
#include "protocol/mpi_variables.h"
#include "rank/endpoint.h"

namespace ferry::rank::provider {
namespace {

constexpr std::uint64_t capabilities = FI_MSG | FI_TAGGED | FI_SEND | FI_RECV | FI_MULTI_RECV |
                                       FI_DIRECTED_RECV | FI_LOCAL_COMM | FI_REMOTE_COMM | FI_RMA |
                                       FI_READ | FI_WRITE | FI_REMOTE_READ | FI_REMOTE_WRITE;
constexpr std::size_t queue_entries = 1 << 20;  // a hint only: no operation is ever refused

// libfabric releases all of this with free(). A newer one than these headers reads its own, longer
// structs, in which zero means that a feature is absent. The longest of 2.8 has under 256 bytes.
template <class T>
T* released_by_libfabric(const T& value) {
  constexpr std::size_t later_fields_bytes = 1024;
  void* memory = std::calloc(1, sizeof value + later_fields_bytes);
  FERRY_CHECK(memory != nullptr);
  return new (memory) T(value);
}

// libfabric also asks on behalf of its own layers, which want other kinds of endpoint. If we
// agreed, MPI would get ferry wrapped in one of them.
bool can_satisfy(const fi_info& hints) {
  const fi_ep_type type = hints.ep_attr != nullptr ? hints.ep_attr->type : FI_EP_UNSPEC;
  return (type == FI_EP_RDM || type == FI_EP_UNSPEC) && (hints.caps & ~capabilities) == 0;
}

fi_tx_attr transmit_attributes(const fi_info& hints) {
  return {.caps = capabilities,
          .op_flags = hints.tx_attr != nullptr ? hints.tx_attr->op_flags : 0,
          .msg_order = FI_ORDER_SAS,
          .inject_size = 0,  // MPI repeats an inject until it is taken, even in MPI_Isend
          .size = queue_entries,
          .iov_limit = 1};
}

fi_rx_attr receive_attributes(const fi_info& hints) {
  return {.caps = capabilities,
          .op_flags = hints.rx_attr != nullptr ? hints.rx_attr->op_flags : 0,
          .msg_order = FI_ORDER_SAS,
          .size = queue_entries,
          .iov_limit = 1};
}

fi_ep_attr endpoint_attributes() {
  return {.type = FI_EP_RDM,
          .max_msg_size = std::numeric_limits<ssize_t>::max(),
          .mem_tag_format = ~untagged_bit,
          .tx_ctx_cnt = 1,
          .rx_ctx_cnt = 1};
}

fi_domain_attr domain_attributes(const fi_info& hints) {
  const fi_domain_attr wanted =
      hints.domain_attr != nullptr ? *hints.domain_attr : fi_domain_attr{};
  return {.name = strdup(protocol::provider_name),
          // Every level is supported, but MPICH requires the level that it asked for.
          .threading = wanted.threading == FI_THREAD_UNSPEC ? FI_THREAD_SAFE : wanted.threading,
          .control_progress = FI_PROGRESS_AUTO,
          .data_progress = FI_PROGRESS_MANUAL,
          .resource_mgmt = FI_RM_ENABLED,
          .av_type = wanted.av_type == FI_AV_TABLE ? FI_AV_TABLE : FI_AV_MAP,
          .mr_key_size = sizeof(std::uint64_t),
          .cq_data_size = sizeof(Label::data),
          .cq_cnt = 1,
          .ep_cnt = 1,
          .tx_ctx_cnt = 1,
          .rx_ctx_cnt = 1,
          .max_ep_tx_ctx = 1,
          .max_ep_rx_ctx = 1,
          .caps = FI_LOCAL_COMM | FI_REMOTE_COMM};
}

}  // namespace

int get_info(std::uint32_t /*version*/, const char* /*node*/, const char* /*service*/,
             std::uint64_t /*flags*/, const fi_info* hints, fi_info** info) noexcept {
  const fi_info wanted = hints != nullptr ? *hints : fi_info{};
  if (!can_satisfy(wanted)) return -FI_ENODATA;
  *info = released_by_libfabric(fi_info{
      .caps = capabilities,
      .tx_attr = released_by_libfabric(transmit_attributes(wanted)),
      .rx_attr = released_by_libfabric(receive_attributes(wanted)),
      .ep_attr = released_by_libfabric(endpoint_attributes()),
      .domain_attr = released_by_libfabric(domain_attributes(wanted)),
      .fabric_attr = released_by_libfabric(fi_fabric_attr{.name = strdup(protocol::provider_name)}),
  });
  return 0;
}

}  // namespace ferry::rank::provider
