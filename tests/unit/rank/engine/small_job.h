// Several engines in one process, on real sockets and rings, with one thread for all their agents.
#pragma once

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <functional>
#include <list>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "rank/engine/engine.h"
#include "unit/link/fake_fabric.h"

namespace ferry::rank {

enum class Wire : std::uint8_t { sockets, wakeups, rdma };

class SmallJob {
 public:
  SmallJob(std::uint32_t size, Wire wire, const protocol::channel::Limits& limits = {})
      : wire_(wire), voter_ids_(size) {
    for (Rank rank = 0; rank < size; ++rank) {
      auto [ours, theirs] = make_socket_pair(SOCK_SEQPACKET).value();
      set_nonblocking(ours.get());
      voter_ids_[rank].line = std::move(ours);
      FERRY_CHECK(link::Inbox::size(voter_ids_[rank].inbox.get()).has_value());
      RdmaOptions rdma{wire == Wire::rdma ? fabric_.driver(rank) : nullptr};
      voter_ids_[rank].engine =
          std::make_unique<Engine>(rank, size, std::move(theirs), limits, std::move(rdma));
    }
    agents_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) serve();
    });
  }

  Engine& operator[](Rank rank) { return *voter_ids_[rank].engine; }

  // Each rank has the card of its number.
  link::rdma::FakeFabric& fabric() { return fabric_; }

  std::size_t fallbacks() const { return fallbacks_; }

  // Runs a thread for each rank, and waits for all.
  void run(const std::function<void(Engine&)>& program) {
    std::vector<std::jthread> threads;
    for (VoterId& voter_id : voter_ids_) threads.emplace_back(program, std::ref(*voter_id.engine));
  }

  void break_all_links() {
    const std::lock_guard lock(mutex_);
    for (const Fd& socket : std::exchange(spare_ends_, {})) shutdown(socket.get(), SHUT_RDWR);
  }

  protocol::Flushed flush(Rank rank) {
    std::unique_lock lock(mutex_);
    voter_ids_[rank].held = true;
    tell(rank, protocol::Flush{});
    while (!voter_ids_[rank].flushed) {
      lock.unlock();
      std::this_thread::sleep_for(100us);
      lock.lock();
    }
    return *voter_ids_[rank].flushed;
  }

  void resume(Rank rank) {
    const std::lock_guard lock(mutex_);
    voter_ids_[rank].held = false;
    voter_ids_[rank].flushed.reset();
    tell(rank, protocol::Resume{});
  }

  std::atomic<std::uint64_t> room_bytes = 4096 * mebibyte;  // for a crowded rank

 private:
  struct VoterId {
    Fd line;
    Fd inbox{memfd_create("inbox", MFD_CLOEXEC)};
    std::unique_ptr<Engine> engine;
    bool held = false;
    std::optional<protocol::Flushed> flushed;
  };

  struct Call {
    Rank caller;
    protocol::Dial dial;
    std::vector<Fd> descriptors;  // the caller's; none while the call is parked
  };

  void tell(Rank rank, const protocol::ToRank& message, const std::vector<Fd>& descriptors = {}) {
    std::vector<int> numbers;
    for (const Fd& descriptor : descriptors) numbers.push_back(descriptor.get());
    while (
        !*send_packet(voter_ids_[rank].line.get(), encode(protocol::Addressed{message}), numbers))
      sched_yield();
  }

  void serve() {
    std::this_thread::sleep_for(100us);
    const std::lock_guard lock(mutex_);
    for (Rank rank = 0; rank < voter_ids_.size(); ++rank) {
      while (const auto packet = *receive_packet(voter_ids_[rank].line.get()))
        hear(rank, packet->bytes);
    }
    calls_.remove_if([this](Call& call) { return voter_ids_[call.caller].held || advance(call); });
  }

  void hear(Rank rank, ByteView bytes) {
    FERRY_CHECK(!voter_ids_[rank].flushed);
    const auto message = decode<protocol::FromRank>(bytes);
    std::visit(
        Overloaded{[&](const protocol::Dial& dial) { calls_.push_back({rank, dial}); },
                   [&](const protocol::Flushed& flushed) { voter_ids_[rank].flushed = flushed; },
                   [&](const protocol::RdmaState& rdma) { fallbacks_ += !rdma.fallback.empty(); },
                   [&](protocol::FreezeQuestion) {
                     tell(rank, protocol::FreezeAnswer{.room_bytes = room_bytes});
                   },
                   [](const protocol::Abort& abort) { FERRY_CHECK(abort.reason.empty()); },
                   [](const auto&) {}},
        message.value());
  }

  // Returns whether the call is over.
  bool advance(Call& call) {
    const auto [peer, greeting] = call.dial;
    if (call.descriptors.empty()) {
      if (!voter_ids_[peer].held) ring_up(call);
      return false;
    }
    Bytes reply = encode(protocol::Welcome{});
    const ssize_t size = read(call.descriptors[0].get(), reply.data(), reply.size());
    if (size < 0 && errno == EAGAIN) return false;
    if (size <= 0) {
      tell(call.caller, protocol::DialFailed{peer, greeting.generation});
      return true;
    }
    const std::uint64_t received = decode<protocol::Welcome>(reply)->received;
    tell(call.caller, protocol::Connected{peer, greeting.generation, received}, call.descriptors);
    spare_ends_.push_back(std::move(call.descriptors[0]));
    if (spare_ends_.size() > 64) spare_ends_.pop_front();
    return true;
  }

  void ring_up(Call& call) {
    auto [near, far] = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
    std::vector<Fd> theirs;
    theirs.push_back(std::move(far));
    call.descriptors.push_back(std::move(near));
    if (wire_ == Wire::wakeups) {
      theirs.emplace_back(memfd_create("ring", MFD_CLOEXEC));
      call.descriptors.emplace_back(dup(theirs.back().get()));
      for (const Rank owner : {call.dial.peer, call.caller})
        theirs.emplace_back(dup(voter_ids_[owner].inbox.get()));
      for (const Rank owner : {call.caller, call.dial.peer})
        call.descriptors.emplace_back(dup(voter_ids_[owner].inbox.get()));
    }
    tell(call.dial.peer, protocol::Incoming{call.caller, call.dial.greeting}, theirs);
  }

  const Wire wire_;
  link::rdma::FakeFabric fabric_;
  std::atomic<std::size_t> fallbacks_ = 0;
  std::mutex mutex_;
  std::vector<VoterId> voter_ids_;
  std::list<Call> calls_;
  std::deque<Fd> spare_ends_;
  std::jthread agents_;
};

}  // namespace ferry::rank
