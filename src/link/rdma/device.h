// What the RDMA link needs from a card. verbs.cpp implements it on libibverbs, link/fabric on
// libfabric, and the tests in memory.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"

namespace ferry::link::rdma {

// The bounds of one rank. A device sizes its queues by them.
constexpr std::size_t connections_max = 256;
constexpr std::uint32_t send_queue_depth = 32;
constexpr std::uint32_t receive_queue_depth = 88;

// The first connections, which usually lead to neighbours, get rings that hold a whole halo.
constexpr std::size_t large_rings_max = 32;
constexpr std::uint32_t large_ring_bytes = 256 * kibibyte;
constexpr std::uint32_t small_ring_bytes = 32 * kibibyte;

// Two rings for each connection, and an allowance for the driver's own queues.
constexpr std::size_t pinned_bytes_max =
    2 * (large_rings_max * large_ring_bytes +
         (connections_max - large_rings_max) * small_ring_bytes) +
    10 * mebibyte;

// Names a port of a card in the fabric.
struct PortAddress {
  std::array<std::uint8_t, 16> gid{};
  std::uint16_t lid = 0;  // 0 on Ethernet
  auto operator<=>(const PortAddress&) const = default;
};

using EndpointName = std::array<std::uint8_t, 128>;

// All that a peer needs to connect to a queue pair and write into its ring.
struct Address {
  PortAddress port;
  std::uint32_t mtu_bytes = 0;
  std::uint32_t queue_pair = 0;
  std::uint32_t first_packet = 0;
  std::uint64_t ring_address = 0;
  std::uint32_t ring_key = 0;
  std::uint32_t ring_bytes = 0;
  std::uint64_t network = 0;          // two ends can talk only if it is equal; 0 for verbs
  EndpointName endpoint{};            // only for libfabric
  std::uint64_t endpoint_serial = 0;  // random, since a name can be used again
};

// Copies a part of the send ring to the same offset in the peer's receive ring. The peer gets a
// completion with `immediate` once all of it has landed, and that uses up one of its receives.
struct Write {
  std::uint32_t offset = 0;
  std::uint32_t bytes = 0;
  std::uint32_t immediate = 0;
  std::optional<std::uint32_t> tag;  // asks for a completion, which covers all earlier writes too
};

struct Completion {
  enum class Kind : std::uint8_t { arrived, sent, failed };
  Kind kind = Kind::failed;
  std::uint32_t connection = 0;
  std::uint32_t value = 0;  // the immediate data of an arrival, or the tag of a write
  const char* failure = nullptr;
};

// One end of a reliable connection, with its two pinned rings. The peer can write to the receive
// ring and to nothing else. Nothing lands there once the queue pair is destroyed.
class QueuePair {
 public:
  virtual ~QueuePair() = default;
  virtual Address address() const = 0;
  virtual Result<> connect(const Address& peer) = 0;
  virtual MutableByteView send_ring() = 0;
  virtual ByteView receive_ring() = 0;

  // Each rings one doorbell, and returns whether the card took the request.
  virtual bool post_write(const Write& write) = 0;
  virtual bool post_receives(std::uint32_t count) = 0;
};

// An open port, with one completion queue. It must outlive its queue pairs.
class Device {
 public:
  virtual ~Device() = default;
  virtual std::string name() const = 0;
  virtual Result<std::unique_ptr<QueuePair>> make_queue_pair(std::uint32_t connection,
                                                             std::uint32_t ring_bytes) = 0;

  // If not, the link takes TCP, and nothing has failed.
  virtual bool has_place_for(const Address& /*peer*/) const { return true; }

  // Returns how many it has filled.
  virtual std::size_t poll(std::span<Completion> completions) = 0;

  // Makes one of the descriptors readable at the next completion. A failure of the device does that
  // unasked. An unused descriptor is -1.
  virtual void request_event() = 0;
  virtual std::array<int, 2> descriptors() const = 0;

  // If true, a requested event comes after a short time, whether or not anything has completed.
  virtual bool has_timed_events() const { return false; }

  // Empties the descriptors. An error means that the device can no longer be used.
  virtual Result<> take_events() = 0;
};

// Finds and opens the port of the node on which the process runs now.
class Driver {
 public:
  virtual ~Driver() = default;
  virtual Result<> find_port() = 0;
  virtual Result<std::unique_ptr<Device>> open() = 0;
};

}  // namespace ferry::link::rdma
