// A byte pipe on one queue pair: moves bytes through its rings as the Window allows.
#pragma once

#include "link/link.h"
#include "link/rdma/window.h"

namespace ferry::link::rdma {

class Connection {
 public:
  explicit Connection(std::unique_ptr<QueuePair> queue_pair);

  Address address() const { return queue_pair_->address(); }
  const PortAddress& peer() const { return peer_; }

  // Both ends use as much of their rings as the smaller one has.
  Result<> connect(const Address& peer);

  // As in Link.
  std::size_t write(std::span<const ByteView> pieces);
  ByteView last_write() const { return last_write_; }
  bool has_room() const { return failure_ == nullptr && window_.room().bytes > 0; }

  // Returns whether there was anything to read.
  bool read(Sink& sink);
  bool has_input() const { return window_.next_record().bytes > 0; }

  // How many writes since connect(): this end's, and those of the peer that have arrived.
  std::uint64_t writes() const { return writes_; }
  std::uint64_t arrivals() const { return arrivals_; }

  void on_completion(const Completion& completion);

  // The first failure, or null. Nothing is written after it. What had arrived can still be read.
  const char* failure() const { return failure_; }
  void fail_with(const char* failure);

 private:
  void post(const Write& write);
  void on_arrival(std::uint32_t immediate);

  const std::unique_ptr<QueuePair> queue_pair_;
  const MutableByteView send_ring_;
  const ByteView receive_ring_;
  Window window_;
  PortAddress peer_;
  ByteView last_write_;
  std::uint32_t used_receives_ = 0;  // less than receive_batch
  std::uint64_t writes_ = 0;
  std::uint64_t arrivals_ = 0;
  const char* failure_ = nullptr;
};

}  // namespace ferry::link::rdma
