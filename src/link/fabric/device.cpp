// A write becomes numbered packets. The receiver copies each into its ring as it comes, and reports
// the writes in their order.
#include "link/fabric/device.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <cstring>
#include <deque>
#include <set>

#include "base/random.h"
#include "base/timeouts/fabric.h"
#include "link/fabric/endpoint.h"
#include "link/rdma/verbs.h"
#include "link/rdma/window.h"

namespace ferry::link::fabric {
namespace {

using rdma::Completion;

struct Header {
  std::uint64_t key = 0;  // random for each connection, so a packet of an earlier one is dropped
  std::uint32_t connection = 0;
  std::uint32_t sequence = 0;
  std::uint32_t offset = 0;     // in the ring
  std::uint32_t immediate = 0;  // of the write
  std::uint64_t ends_write = 0;
};

constexpr std::uint32_t payload_max = packet_bytes - sizeof(Header);

// The window allows a packet for each slot, and two with only credit.
constexpr std::uint32_t unreported_packets_max = 2 * rdma::slot_count;
static_assert(rdma::large_ring_bytes / rdma::slot_count <= payload_max);

// So a peer that is stopped or gone holds few of the endpoint's buffers.
constexpr std::uint32_t open_sends_max = 16;

class Pair;

// What the pairs of a device share.
struct Port {
  std::unique_ptr<Endpoint> endpoint;
  std::map<std::uint32_t, Pair*> pairs;
  std::set<std::uint32_t> backlogged;  // pairs with writes that the endpoint has yet to take
  std::deque<Completion> completions;  // bounded by the windows
};

class Pair final : public rdma::QueuePair {
 public:
  Pair(Port& port, std::uint32_t id, SharedMemory rings)
      : port_(port), id_(id), rings_(std::move(rings)) {
    port_.pairs[id_] = this;
  }
  ~Pair() override {
    port_.pairs.erase(id_);
    port_.backlogged.erase(id_);
  }

  rdma::Address address() const override {
    rdma::Address address = port_.endpoint->address();
    address.queue_pair = id_;
    address.ring_address = key_;
    address.ring_bytes = ring_bytes();
    return address;
  }

  Result<> connect(const rdma::Address& peer) override {
    peer_ = FERRY_TRY(port_.endpoint->find_peer(peer));
    next_ = {.key = peer.ring_address, .connection = peer.queue_pair};
    return {};
  }

  MutableByteView send_ring() override { return rings_.bytes().first(ring_bytes()); }
  ByteView receive_ring() override { return rings_.bytes().last(ring_bytes()); }
  bool post_receives(std::uint32_t /*count*/) override { return true; }

  bool post_write(const rdma::Write& write) override {
    unsent_.push_back(write);
    if (!send_unsent()) port_.backlogged.insert(id_);
    return true;
  }

  // Returns whether nothing is left. A provider may refuse one peer for long, while it connects.
  bool send_unsent() {
    while (!unsent_.empty() && open_sends_ < open_sends_max) {
      const int result = send_packet(unsent_.front());
      if (result == -FI_EAGAIN) break;
      if (result != 0) fail_with(port_.endpoint->describe(result));
    }
    return unsent_.empty();
  }

  void on_sent(const char* failure) {
    --open_sends_;
    if (failure != nullptr) fail_with(failure);
  }

  void on_packet(const Header& header, ByteView payload) {
    if (header.key != key_ || header.sequence - expected_ >= unreported_packets_max ||
        header.offset + payload.size() > ring_bytes())
      return;
    std::ranges::copy(payload, rings_.bytes().last(ring_bytes()).begin() + header.offset);
    early_[header.sequence % early_.size()] = header;
    for (; const auto next = std::exchange(early_[expected_ % early_.size()], {}); ++expected_) {
      if (next->ends_write != 0) report(Completion::Kind::arrived, next->immediate);
    }
  }

 private:
  std::size_t ring_bytes() const { return rings_.bytes().size() / 2; }

  // The endpoint copies a packet, so the ring is free as soon as it has taken the last one.
  int send_packet(rdma::Write& write) {
    const ByteView payload = send_ring().subspan(write.offset, std::min(write.bytes, payload_max));
    next_.offset = write.offset;
    next_.immediate = write.immediate;
    next_.ends_write = payload.size() == write.bytes ? 1 : 0;
    const int result =
        port_.endpoint->send(peer_, id_, std::as_bytes(std::span(&next_, 1)), payload);
    if (result != 0) return result;
    ++next_.sequence;
    ++open_sends_;
    write.offset += payload.size();
    write.bytes -= payload.size();
    if (write.bytes > 0) return 0;
    if (write.tag) report(Completion::Kind::sent, *write.tag);
    unsent_.pop_front();
    return 0;
  }

  void report(Completion::Kind kind, std::uint32_t value) {
    port_.completions.push_back({kind, id_, value});
  }

  // The sequence gets a gap, so the peer takes nothing that is written later.
  void fail_with(const char* failure) {
    unsent_.clear();
    ++next_.sequence;
    port_.completions.push_back({Completion::Kind::failed, id_, 0, failure});
  }

  Port& port_;
  const std::uint32_t id_;
  const SharedMemory rings_;
  const std::uint64_t key_ = random_number();

  fi_addr_t peer_ = FI_ADDR_NOTAVAIL;
  Header next_;                     // of the next packet to send
  std::deque<rdma::Write> unsent_;  // at most send_queue_depth
  std::uint32_t open_sends_ = 0;

  std::uint32_t expected_ = 0;  // all packets before this one have arrived
  std::array<std::optional<Header>, unreported_packets_max> early_;
};

class FabricDevice final : public rdma::Device, Endpoint::Listener {
 public:
  FabricDevice(std::string name, std::unique_ptr<Endpoint> endpoint, Fd timer)
      : name_(std::move(name)), port_{std::move(endpoint)}, timer_(std::move(timer)) {}

  std::string name() const override { return name_; }

  Result<std::unique_ptr<rdma::QueuePair>> make_queue_pair(std::uint32_t connection,
                                                           std::uint32_t ring_bytes) override {
    return std::make_unique<Pair>(
        port_, connection, FERRY_TRY(SharedMemory::make_transient(2 * std::size_t{ring_bytes})));
  }

  bool has_place_for(const rdma::Address& peer) const override {
    return port_.endpoint->has_place_for(peer);
  }

  std::size_t poll(std::span<Completion> completions) override {
    if (health_) advance();
    std::size_t count = 0;
    for (; count < completions.size() && !port_.completions.empty(); port_.completions.pop_front())
      completions[count++] = port_.completions.front();
    return count;
  }

  void request_event() override {
    const itimerspec once{
        .it_value = {0, std::chrono::nanoseconds(timeouts::fabric_sleep).count()}};
    timerfd_settime(timer_.get(), 0, &once, nullptr);
  }

  bool has_timed_events() const override { return true; }
  std::array<int, 2> descriptors() const override { return {timer_.get(), -1}; }

  Result<> take_events() override {
    std::uint64_t expirations = 0;
    std::ignore = read(timer_.get(), &expirations, sizeof expirations);
    return health_;
  }

 private:
  void advance() {
    health_ = port_.endpoint->poll(*this);
    if (!health_) return request_event();
    std::erase_if(port_.backlogged,
                  [&](std::uint32_t id) { return port_.pairs.at(id)->send_unsent(); });
  }

  void on_packet(ByteView packet) override {
    Header header;
    if (packet.size() < sizeof header) return;
    std::memcpy(&header, packet.data(), sizeof header);
    const auto pair = port_.pairs.find(header.connection);
    if (pair != port_.pairs.end()) pair->second->on_packet(header, packet.subspan(sizeof header));
  }

  void on_sent(std::uint32_t sender, const char* failure) override {
    const auto pair = port_.pairs.find(sender);
    if (pair != port_.pairs.end()) pair->second->on_sent(failure);
  }

  const std::string name_;
  Port port_;
  const Fd timer_;
  Result<> health_;
};

class FabricDriver final : public rdma::Driver {
 public:
  FabricDriver(FindVariable find_variable, bool is_required)
      : find_variable_(std::move(find_variable)), is_required_(is_required) {}

  // A refused provider or a missing library shows when a link needs them, and is then reported.
  Result<> find_port() override {
    settings_ = choose_settings(find_variable_, is_required_);
    if (!settings_ && settings_.error().error_number == ENODEV)
      return tl::unexpected(settings_.error());
    return {};
  }

  Result<std::unique_ptr<rdma::Device>> open() override {
    const Settings settings = FERRY_TRY(settings_);
    Fd timer(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
    if (!timer) return fail_errno("cannot make a timer");
    return std::make_unique<FabricDevice>(settings.provider, FERRY_TRY(Endpoint::open(settings)),
                                          std::move(timer));
  }

 private:
  const FindVariable find_variable_;
  const bool is_required_;
  Result<Settings> settings_;
};

}  // namespace

// `auto` does not look for a card of Slingshot, EFA or Omni-Path, though it would save their sites
// an option. No such card has run this link, and a provider that crashes would end a job that runs
// on TCP. Let it look once a site has run `ferry check` and drains there (journal/fabric-link.md).
bool uses_fabric(std::string_view link, const FindVariable& find_variable) {
  const bool names_provider = *(find_variable(provider_variable) ?: "") != 0;
  return link == "fabric" || (link == "auto" && names_provider);
}

std::unique_ptr<rdma::Driver> choose_driver(std::string_view link, FindVariable find_variable) {
  if (uses_fabric(link, find_variable))
    return std::make_unique<FabricDriver>(std::move(find_variable), link == "fabric");
  return rdma::make_verbs_driver(rdma::read_settings(find_variable));
}

}  // namespace ferry::link::fabric
