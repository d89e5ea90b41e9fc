// One endpoint of libfabric, with its buffers. It asks of a provider only reliable messages of
// 8 KiB, in any order, and offers every mode that one may need.
#pragma once

#include <rdma/fi_endpoint.h>

#include <map>

#include "link/fabric/library.h"
#include "link/rdma/device.h"
#include "link/shared_memory.h"

namespace ferry::link::fabric {

constexpr std::size_t packet_bytes = 8 * kibibyte;

class Endpoint {
 public:
  // `sender` is what send() was given.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_packet(ByteView packet) = 0;
    virtual void on_sent(std::uint32_t sender, const char* failure) = 0;
  };

  static Result<std::unique_ptr<Endpoint>> open(const Settings& settings);
  ~Endpoint();

  // The fields of the address that all its connections share.
  const rdma::Address& address() const { return address_; }
  bool has_place_for(const rdma::Address& peer) const;
  Result<fi_addr_t> find_peer(const rdma::Address& peer);  // only if it has a place

  // Copies the packet. Returns 0, -FI_EAGAIN if it must be offered again, or another error.
  int send(fi_addr_t peer, std::uint32_t sender, ByteView header, ByteView payload);
  const char* describe(int error) const { return library_->strerror(std::abs(error)); }

  // After an error the endpoint can only be destroyed.
  Result<> poll(Listener& listener);

 private:
  struct Buffer {
    fi_context2 context;  // the provider's, while it has the buffer
    std::uint32_t sender;
    alignas(64) std::array<std::byte, packet_bytes> packet;
  };

  struct Peer {
    std::uint64_t serial = 0;
    fi_addr_t number = FI_ADDR_NOTAVAIL;
  };

  static void close(fid& object);
  struct Close {
    void operator()(auto* object) const { close(object->fid); }
  };
  template <class Fid>
  using Owned = std::unique_ptr<Fid, Close>;

  explicit Endpoint(std::unique_ptr<Library> library) : library_(std::move(library)) {}

  Result<> check(std::string_view call, long result) const;
  Result<> find_provider(const Settings& settings);
  Result<> open_objects();
  Result<> make_buffers();
  bool has_mode(int memory_mode) const { return (info_->domain_attr->mr_mode & memory_mode) != 0; }
  Result<> register_region(MutableByteView buffers);
  void* region_descriptor() const { return region_ ? fi_mr_desc(region_.get()) : nullptr; }
  Result<> read_address();
  Result<> post_receives();
  void complete(Listener& listener, void* context, std::size_t bytes, const char* failure);

  // They are closed from the last to the first, but for a region that is bound to the endpoint.
  const std::unique_ptr<Library> library_;
  std::unique_ptr<fi_info, void (*)(fi_info*)> info_{nullptr, library_->freeinfo};
  std::optional<SharedMemory> memory_;
  Owned<fid_fabric> fabric_;
  Owned<fid_domain> domain_;
  Owned<fid_av> peers_;
  Owned<fid_cq> queue_;
  Owned<fid_mr> region_;
  Owned<fid_ep> endpoint_;

  std::span<Buffer> receives_;  // the buffers for sends follow them
  std::vector<Buffer*> unposted_receives_;
  std::vector<Buffer*> free_sends_;
  std::map<rdma::EndpointName, Peer> known_peers_;  // at most peers_max_
  std::size_t peers_max_ = 0;
  rdma::Address address_;
};

}  // namespace ferry::link::fabric
