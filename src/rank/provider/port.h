// What libfabric calls an endpoint: its sends and receives, passed on to the rank's one Endpoint.
#pragma once

#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>

#include <atomic>

#include "rank/provider/address_vector.h"
#include "rank/provider/completion_queue.h"

namespace ferry::rank::provider {

class Port : public fid_ep {
 public:
  using Handle = fid_ep;

  // All of libfabric's many calls come down to this, with the tag as it is on the lane.
  template <class Buffer>
  struct Operation {
    Buffer buffer;
    fi_addr_t peer = FI_ADDR_UNSPEC;
    std::uint64_t tag = 0;
    std::uint64_t ignored_tag_bits = 0;
    std::uint64_t data = 0;
    void* context = nullptr;
    std::uint64_t flags = FI_COMPLETION;
  };
  using Send = Operation<ByteView>;
  using Receive = Operation<MutableByteView>;

  static int open(fid_domain* domain, fi_info* info, fid_ep** ep, void* context) noexcept;
  ~Port();

  static inline std::atomic<unsigned> times_opened = 0;
  static inline thread_local std::optional<Pattern> last_peek;

  int bind(::fid* other, std::uint64_t flags);
  ssize_t send(const Send& operation);
  ssize_t receive(const Receive& operation);
  ssize_t read(fi_addr_t peer, std::uint64_t key, std::uint64_t offset, MutableByteView buffer,
               void* context);
  ssize_t cancel(void* context);
  int set_option(int level, int name, const void* value, std::size_t bytes);

 private:
  ssize_t send_or_copy(const Label& label, ByteView message, void* context);
  void peek(const Pattern& pattern, const Receive& operation);

  Endpoint& endpoint_ = Endpoint::instance();
  AddressVector* addresses_ = nullptr;
  CompletionQueue* queue_ = nullptr;
  bool selective_completion_ = false;
};

// These fill in the port's tables of functions.
void connect_message_calls(Port& port);
void connect_memory_calls(Port& port);

}  // namespace ferry::rank::provider
