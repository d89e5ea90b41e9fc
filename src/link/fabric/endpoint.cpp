#include "link/fabric/endpoint.h"

#include <rdma/fi_cm.h>
#include <sys/resource.h>

#include <cstring>

#include "base/log.h"
#include "base/random.h"

namespace ferry::link::fabric {
namespace {

constexpr std::size_t receive_count = 128;
constexpr std::size_t send_count = 256;

// A peer has a new name after each of its moves. A provider may still be sending to the old one, so
// none is removed. The provider tcp keeps a socket for each, beside those of the links.
std::size_t peers_that_fit(const Settings& settings) {
  constexpr std::size_t peers_max = 16384;
  rlimit limit{};
  if (settings.core_provider() != "tcp" || getrlimit(RLIMIT_NOFILE, &limit) != 0) return peers_max;
  return std::min<std::size_t>(peers_max, limit.rlim_cur / 8);
}

// Equal on all nodes, unlike std::hash of two builds.
std::uint64_t fingerprint(ByteView bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::byte each : bytes)
    hash = (hash ^ std::to_integer<unsigned>(each)) * 0x100000001b3;
  return hash;
}

// As std::out_ptr of C++23.
template <class Owner>
struct Into {
  Owner& owner;
  typename Owner::pointer made = nullptr;
  ~Into() { owner.reset(made); }
  operator typename Owner::pointer *() { return &made; }  // NOLINT(google-explicit-constructor)
};

template <class Owner>
Into<Owner> into(Owner& owner) {
  return {owner};
}

}  // namespace

Result<std::unique_ptr<Endpoint>> Endpoint::open(const Settings& settings) {
  std::unique_ptr<Endpoint> endpoint(new Endpoint(FERRY_TRY(Library::load(settings))));
  FERRY_TRY(endpoint->find_provider(settings));
  FERRY_TRY(endpoint->open_objects());
  FERRY_TRY(endpoint->make_buffers());
  FERRY_TRY(endpoint->read_address());
  FERRY_TRY(endpoint->post_receives());
  endpoint->peers_max_ = peers_that_fit(settings);
  return endpoint;
}

// An endpoint does not close while a region is bound to it. Any other region must outlast the
// receives that the endpoint has in it.
Endpoint::~Endpoint() {
  if (region_ && has_mode(FI_MR_ENDPOINT)) region_.reset();
}

void Endpoint::close(fid& object) {
  const std::size_t kind = object.fclass;
  if (const int error = fi_close(&object); error != 0)
    say("libfabric has not closed an object of class {} (error {}), so this rank may not be able "
        "to move",
        kind, -error);
}

Result<> Endpoint::check(std::string_view call, long result) const {
  if (result >= 0) return {};
  return fail("{} failed on {}: {}", call, info_->fabric_attr->prov_name,
              describe(static_cast<int>(result)));
}

Result<> Endpoint::find_provider(const Settings& settings) {
  const decltype(info_) hints(library_->dupinfo(nullptr), library_->freeinfo);
  if (!hints) return fail("libfabric has no memory");
  hints->caps = FI_MSG | FI_REMOTE_COMM;  // for peers within the node, opx would map a file
  hints->mode = FI_CONTEXT | FI_CONTEXT2;
  hints->ep_attr->type = FI_EP_RDM;
  hints->ep_attr->max_msg_size = packet_bytes;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->domain_attr->data_progress = FI_PROGRESS_MANUAL;
  hints->domain_attr->resource_mgmt = FI_RM_ENABLED;
  hints->domain_attr->mr_mode =
      FI_MR_LOCAL | FI_MR_ENDPOINT | FI_MR_ALLOCATED | FI_MR_PROV_KEY | FI_MR_VIRT_ADDR;
  hints->fabric_attr->prov_name = strdup(settings.provider.c_str());
  const int result =
      library_->getinfo(FI_VERSION(1, 11), nullptr, nullptr, 0, hints.get(), into(info_));
  if (result == 0) return {};
  return fail("{} offers no provider {} here ({}); `fi_info -t FI_EP_RDM` lists those that it has",
              settings.library.native(), settings.provider, describe(result));
}

Result<> Endpoint::open_objects() {
  fi_av_attr table{.type = FI_AV_TABLE, .count = rdma::connections_max};
  fi_cq_attr entries{.size = 2 * (receive_count + send_count), .format = FI_CQ_FORMAT_MSG};
  FERRY_TRY(check("fi_fabric", library_->fabric(info_->fabric_attr, into(fabric_), nullptr)));
  FERRY_TRY(check("fi_domain", fi_domain(fabric_.get(), info_.get(), into(domain_), nullptr)));
  FERRY_TRY(check("fi_av_open", fi_av_open(domain_.get(), &table, into(peers_), nullptr)));
  FERRY_TRY(check("fi_cq_open", fi_cq_open(domain_.get(), &entries, into(queue_), nullptr)));
  FERRY_TRY(
      check("fi_endpoint", fi_endpoint(domain_.get(), info_.get(), into(endpoint_), nullptr)));
  FERRY_TRY(check("fi_ep_bind", fi_ep_bind(endpoint_.get(), &peers_->fid, 0)));
  FERRY_TRY(check("fi_ep_bind", fi_ep_bind(endpoint_.get(), &queue_->fid, FI_TRANSMIT | FI_RECV)));
  return check("fi_enable", fi_enable(endpoint_.get()));
}

Result<> Endpoint::register_region(MutableByteView buffers) {
  FERRY_TRY(check("fi_mr_reg", fi_mr_reg(domain_.get(), buffers.data(), buffers.size(),
                                         FI_SEND | FI_RECV, 0, 1, 0, into(region_), nullptr)));
  if (!has_mode(FI_MR_ENDPOINT)) return {};
  FERRY_TRY(check("fi_mr_bind", fi_mr_bind(region_.get(), &endpoint_->fid, 0)));
  return check("fi_mr_enable", fi_mr_enable(region_.get()));
}

Result<> Endpoint::make_buffers() {
  constexpr std::size_t count = receive_count + send_count;
  const MutableByteView all =
      memory_.emplace(FERRY_TRY(SharedMemory::make_transient(count * sizeof(Buffer)))).bytes();
  if (has_mode(FI_MR_LOCAL)) FERRY_TRY(register_region(all));
  const std::span buffers(reinterpret_cast<Buffer*>(all.data()), count);
  receives_ = buffers.first(receive_count);
  for (Buffer& buffer : receives_) unposted_receives_.push_back(&buffer);
  for (Buffer& buffer : buffers.last(send_count)) free_sends_.push_back(&buffer);
  return {};
}

Result<> Endpoint::read_address() {
  std::size_t bytes = address_.endpoint.size();
  FERRY_TRY(check("fi_getname", fi_getname(&endpoint_->fid, address_.endpoint.data(), &bytes)));
  address_.endpoint_serial = random_number();
  const std::uint64_t port = fingerprint(std::as_bytes(std::span(address_.endpoint)));
  std::memcpy(address_.port.gid.data(), &port, sizeof port);
  const std::string network =
      fmt::format("{} {} {} {}", info_->fabric_attr->prov_name, info_->addr_format,
                  info_->ep_attr->protocol, info_->ep_attr->protocol_version);
  address_.network = fingerprint(std::as_bytes(std::span(network)));
  return {};
}

// The provider would take a new endpoint for the dead one of its name, and go on where that ended.
bool Endpoint::has_place_for(const rdma::Address& peer) const {
  const auto known = known_peers_.find(peer.endpoint);
  if (known == known_peers_.end()) return known_peers_.size() < peers_max_;
  return known->second.serial == peer.endpoint_serial;
}

Result<fi_addr_t> Endpoint::find_peer(const rdma::Address& peer) {
  const auto known = known_peers_.find(peer.endpoint);
  if (known != known_peers_.end()) return known->second.number;
  fi_addr_t number = FI_ADDR_NOTAVAIL;
  if (fi_av_insert(peers_.get(), peer.endpoint.data(), 1, &number, 0, nullptr) != 1)
    return fail("{} does not take a peer's address", info_->fabric_attr->prov_name);
  known_peers_[peer.endpoint] = {peer.endpoint_serial, number};
  return number;
}

int Endpoint::send(fi_addr_t peer, std::uint32_t sender, ByteView header, ByteView payload) {
  if (free_sends_.empty()) return -FI_EAGAIN;
  Buffer& buffer = *free_sends_.back();
  buffer.sender = sender;
  std::ranges::copy(payload, std::ranges::copy(header, buffer.packet.begin()).out);
  const auto result = fi_send(endpoint_.get(), buffer.packet.data(), header.size() + payload.size(),
                              region_descriptor(), peer, &buffer);
  if (result == 0) free_sends_.pop_back();
  return static_cast<int>(result);
}

Result<> Endpoint::post_receives() {
  for (; !unposted_receives_.empty(); unposted_receives_.pop_back()) {
    Buffer& buffer = *unposted_receives_.back();
    const auto result = fi_recv(endpoint_.get(), buffer.packet.data(), packet_bytes,
                                region_descriptor(), FI_ADDR_UNSPEC, &buffer);
    if (result == -FI_EAGAIN) break;
    FERRY_TRY(check("fi_recv", result));
  }
  return {};
}

// A receive fails if its sender has gone in the middle. That concerns no other peer.
void Endpoint::complete(Listener& listener, void* context, std::size_t bytes, const char* failure) {
  auto* const buffer = static_cast<Buffer*>(context);
  if (buffer > &receives_.back()) {
    free_sends_.push_back(buffer);
    return listener.on_sent(buffer->sender, failure);
  }
  if (failure == nullptr)
    listener.on_packet(std::span(buffer->packet).first(std::min(bytes, packet_bytes)));
  unposted_receives_.push_back(buffer);
}

Result<> Endpoint::poll(Listener& listener) {
  std::array<fi_cq_msg_entry, 32> entries;
  const auto count = fi_cq_read(queue_.get(), entries.data(), entries.size());
  if (count == -FI_EAVAIL) {
    fi_cq_err_entry error{};
    const auto result = fi_cq_readerr(queue_.get(), &error, 0);
    if (result != -FI_EAGAIN) FERRY_TRY(check("fi_cq_readerr", result));
    if (error.op_context != nullptr) complete(listener, error.op_context, 0, describe(error.err));
  } else if (count != -FI_EAGAIN) {
    FERRY_TRY(check("fi_cq_read", count));
    for (const fi_cq_msg_entry& entry : std::span(entries).first(count))
      complete(listener, entry.op_context, entry.len, nullptr);
  }
  return post_receives();
}

}  // namespace ferry::link::fabric
