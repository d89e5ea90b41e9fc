#include "link/rdma/verbs_queue_pair.h"

#include <endian.h>
#include <unistd.h>

#include <bit>

#include "base/fd.h"
#include "base/random.h"
#include "base/timeouts/network.h"
#include "link/shared_memory.h"

namespace ferry::link::rdma {
namespace {

constexpr std::uint32_t packet_number_mask = (1 << 24) - 1;
constexpr std::uint8_t hops_max = 64;

// Soft-RoCE takes 7 to mean for ever.
constexpr std::uint8_t retries = 6;

// Credit rules out a write without a receive. 7 would retry for ever, and so turn a bug into a
// hang.
constexpr std::uint8_t receiver_not_ready_retries = 6;
constexpr std::uint8_t receiver_not_ready_timer = 12;  // 0.64 ms

// The card waits 4,096 ns times a power of two for each acknowledgement.
constexpr std::uint8_t timeout_exponent =
    std::bit_width<std::uint64_t>(timeouts::link_silence.count() / (retries + 1) / 4096) - 1;

// Data that travels inside the work request spares the card a read over PCIe. Cards differ in how
// much they allow.
constexpr std::array<std::uint32_t, 3> inline_sizes{128, 64, 0};

std::uint32_t bytes_of(ibv_mtu mtu) {
  return 128U << mtu;
}

// Each has a protection domain of its own, so the key of another ring is useless on it.
class VerbsQueuePair final : public QueuePair {
 public:
  VerbsQueuePair(const OpenPort& port, std::uint32_t connection)
      : port_(port), verbs_(port.verbs), id_(std::uint64_t{connection} << 32) {}

  Result<> create(std::uint32_t ring_bytes) {
    rings_.emplace(FERRY_TRY(SharedMemory::make_transient(2 * std::size_t{ring_bytes})));
    send_ring_ = rings_->bytes().first(ring_bytes);
    receive_ring_ = rings_->bytes().last(ring_bytes);
    domain_.reset(verbs_.alloc_pd(port_.completion_queue->context));
    if (!domain_) return fail_to_make("a protection domain", port_.port);
    FERRY_TRY(pin(send_region_, send_ring_, 0));
    FERRY_TRY(
        pin(receive_region_, receive_ring_, IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_REMOTE_WRITE));
    FERRY_TRY(create_queue_pair());
    return enter({.qp_state = IBV_QPS_INIT,
                  .qp_access_flags = IBV_ACCESS_REMOTE_WRITE,
                  .port_num = port_.port.number},
                 IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS);
  }

  Address address() const override {
    return {.port = {port_.port.gid, is_ethernet() ? std::uint16_t{0} : port_.attributes.lid},
            .mtu_bytes = bytes_of(port_.attributes.active_mtu),
            .queue_pair = queue_pair_->qp_num,
            .first_packet = first_packet_,
            .ring_address = reinterpret_cast<std::uintptr_t>(receive_ring_.data()),
            .ring_key = receive_region_->rkey,
            .ring_bytes = static_cast<std::uint32_t>(receive_ring_.size())};
  }

  Result<> connect(const Address& peer) override {
    if (is_ethernet() != (peer.port.lid == 0))
      return fail("{} and its peer are not both InfiniBand or both RoCE", port_.port.name());
    peer_ = peer;
    FERRY_TRY(enter({.qp_state = IBV_QPS_RTR,
                     .path_mtu = common_mtu(),
                     .rq_psn = peer.first_packet & packet_number_mask,
                     .dest_qp_num = peer.queue_pair,
                     .ah_attr = path_to_peer(),
                     .min_rnr_timer = receiver_not_ready_timer},
                    IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN |
                        IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER));
    return enter({.qp_state = IBV_QPS_RTS,
                  .sq_psn = first_packet_,
                  .timeout = timeout_exponent,
                  .retry_cnt = retries,
                  .rnr_retry = receiver_not_ready_retries},
                 IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY |
                     IBV_QP_MAX_QP_RD_ATOMIC);
  }

  MutableByteView send_ring() override { return send_ring_; }
  ByteView receive_ring() override { return receive_ring_; }

  bool post_write(const Write& write) override {
    ibv_sge source{reinterpret_cast<std::uintptr_t>(send_ring_.data() + write.offset), write.bytes,
                   send_region_->lkey};
    ibv_send_wr request{.wr_id = id_ | write.tag.value_or(0),
                        .sg_list = &source,
                        .num_sge = write.bytes > 0 ? 1 : 0,
                        .opcode = IBV_WR_RDMA_WRITE_WITH_IMM};
    if (write.tag) request.send_flags |= IBV_SEND_SIGNALED;
    if (write.bytes > 0 && write.bytes <= inline_bytes_) request.send_flags |= IBV_SEND_INLINE;
    request.imm_data = htobe32(write.immediate);
    request.wr.rdma = {peer_.ring_address + write.offset, peer_.ring_key};
    ibv_send_wr* rejected = nullptr;
    const int error = ibv_post_send(queue_pair_.get(), &request, &rejected);
    return error == 0 || (error == EACCES && ring_doorbell_by_ioctl());
  }

  // A receive has no buffer, so a peer cannot use it to place bytes.
  bool post_receives(std::uint32_t count) override {
    std::array<ibv_recv_wr, receive_queue_depth> requests;
    for (std::uint32_t index = 0; index < count; ++index)
      requests[index] = {.wr_id = id_, .next = index + 1 < count ? &requests[index + 1] : nullptr};
    ibv_recv_wr* rejected = nullptr;
    return count == 0 || ibv_post_recv(queue_pair_.get(), requests.data(), &rejected) == 0;
  }

 private:
  bool is_ethernet() const { return port_.attributes.link_layer == IBV_LINK_LAYER_ETHERNET; }

  // Soft-RoCE queues the request, and then rings its doorbell by a write() to the device. The
  // kernel allows that only to threads that share the opener's record of credentials, and after a
  // move each thread has its own. An empty post does the same by ioctl().
  bool ring_doorbell_by_ioctl() {
    ibv_send_wr* rejected = nullptr;
    return verbs_.post_send_in_kernel != nullptr &&
           verbs_.post_send_in_kernel(queue_pair_.get(), nullptr, &rejected) == 0;
  }

  Result<> pin(Owned<ibv_mr>& region, MutableByteView ring, int access) {
    region.reset(verbs_.reg_mr(domain_.get(), ring.data(), ring.size(), access));
    if (!region) return fail_to_make("a pinned ring", port_.port);
    return {};
  }

  Result<> create_queue_pair() {
    for (const std::uint32_t bytes : inline_sizes) {
      ibv_qp_init_attr wanted{.send_cq = port_.completion_queue,
                              .recv_cq = port_.completion_queue,
                              .cap = {send_queue_depth, receive_queue_depth, 1, 1, bytes},
                              .qp_type = IBV_QPT_RC};
      queue_pair_.reset(verbs_.create_qp(domain_.get(), &wanted));
      inline_bytes_ = bytes;
      if (queue_pair_) return {};
    }
    return fail_to_make("a queue pair", port_.port);
  }

  Result<> enter(ibv_qp_attr attributes, int given) {
    errno = verbs_.modify_qp(queue_pair_.get(), &attributes, IBV_QP_STATE | given);
    if (errno != 0) return fail_errno("cannot connect a queue pair on {}", port_.port.name());
    return {};
  }

  ibv_mtu common_mtu() const {
    ibv_mtu mtu = port_.attributes.active_mtu;
    while (mtu > IBV_MTU_256 && bytes_of(mtu) > peer_.mtu_bytes) mtu = ibv_mtu(mtu - 1);
    return mtu;
  }

  // Within an InfiniBand subnet the LID is enough, and packets are shorter without the GID.
  ibv_ah_attr path_to_peer() const {
    constexpr std::size_t subnet_bytes = 8;
    const bool is_global =
        is_ethernet() || (port_.attributes.flags & IBV_QPF_GRH_REQUIRED) != 0 ||
        std::memcmp(peer_.port.gid.data(), port_.port.gid.data(), subnet_bytes) != 0;
    ibv_ah_attr path{.grh = {.sgid_index = port_.port.gid_index,
                             .hop_limit = hops_max,
                             .traffic_class = port_.settings.traffic_class},
                     .dlid = peer_.port.lid,
                     .sl = port_.settings.service_level,
                     .is_global = is_global,
                     .port_num = port_.port.number};
    std::ranges::copy(peer_.port.gid, path.grh.dgid.raw);
    return path;
  }

  const OpenPort& port_;
  const Verbs& verbs_;
  const std::uint64_t id_;
  // Random, so that a late packet for an earlier queue pair of the same number is dropped.
  const std::uint32_t first_packet_ = random_number() & packet_number_mask;
  std::uint32_t inline_bytes_ = 0;
  Address peer_;

  // Each of these needs those above it.
  std::optional<SharedMemory> rings_;
  MutableByteView send_ring_;
  MutableByteView receive_ring_;
  Owned<ibv_pd> domain_{nullptr, verbs_.dealloc_pd};
  Owned<ibv_mr> send_region_{nullptr, verbs_.dereg_mr};
  Owned<ibv_mr> receive_region_{nullptr, verbs_.dereg_mr};
  Owned<ibv_qp> queue_pair_{nullptr, verbs_.destroy_qp};
};

}  // namespace

Result<std::unique_ptr<QueuePair>> make_verbs_queue_pair(const OpenPort& port,
                                                         std::uint32_t connection,
                                                         std::uint32_t ring_bytes) {
  auto queue_pair = std::make_unique<VerbsQueuePair>(port, connection);
  FERRY_TRY(queue_pair->create(ring_bytes));
  return queue_pair;
}

}  // namespace ferry::link::rdma
