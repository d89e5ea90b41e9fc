// libibverbs, loaded when a port is first found. The calls on a message's path are inline in its
// header, and need no symbol.
#pragma once

#include <infiniband/verbs.h>

#include <memory>

#include "base/result.h"

// The header lays macros over these, which would call the library by name.
#undef ibv_query_port
#undef ibv_reg_mr

// clang-format off
#define FERRY_VERBS_CALLS(each)                                                                  \
  each(get_device_list) each(free_device_list) each(get_device_guid) each(fork_init)             \
  each(open_device) each(close_device) each(query_port)                       \
  each(get_async_event) each(ack_async_event) each(event_type_str) each(wc_status_str)           \
  each(create_comp_channel) each(destroy_comp_channel) each(get_cq_event) each(ack_cq_events)    \
  each(create_cq) each(destroy_cq) each(alloc_pd) each(dealloc_pd) each(reg_mr) each(dereg_mr)   \
  each(create_qp) each(modify_qp) each(destroy_qp)
// clang-format on

namespace ferry::link::rdma {

struct Verbs {
// NOLINTNEXTLINE(bugprone-macro-parentheses): the argument is the name of a member
#define FERRY_DECLARE(name) decltype(&ibv_##name) name = nullptr;
  FERRY_VERBS_CALLS(FERRY_DECLARE)
#undef FERRY_DECLARE

  // Posts through the kernel. The library offers it to its drivers, so it may be null.
  int (*post_send_in_kernel)(ibv_qp*, ibv_send_wr*, ibv_send_wr**) = nullptr;
};

// Owns an object of the library.
template <class Object>
using Owned = std::unique_ptr<Object, int (*)(Object*)>;

// Loads the library and its drivers, unless that is done. Only one thread at a time may call these.
Result<const Verbs*> load_verbs();
void forget_devices(const Verbs& verbs);
Result<Owned<ibv_context>> open_context(const Verbs& verbs, const std::string& device);

}  // namespace ferry::link::rdma
