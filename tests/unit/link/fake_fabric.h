// RDMA cards in memory. They are as strict as real ones: a write without a receive, a full queue or
// a write outside a ring is a bug, and stops the test.
#pragma once

#include <sys/eventfd.h>

#include <cstring>
#include <deque>
#include <map>
#include <mutex>

#include "base/check.h"
#include "base/fd.h"
#include "link/rdma/device.h"

namespace ferry::link::rdma {

class FakeFabric {
 public:
  // The state of one node, which a test may change between calls or through change().
  struct Card {
    bool is_up = true;
    bool drops_writes = false;  // a write to or from it fails, as after the card's retries
    bool has_double = false;    // another card has its address, and acknowledges the writes to it
    int calls_until_failure = -1;  // counts the calls that can fail
    std::size_t pinnable_bytes = SIZE_MAX;

    std::size_t pinned_bytes = 0;
    std::size_t queue_pairs = 0;
    std::size_t open_devices = 0;
    std::size_t record_doorbells = 0;
    std::size_t credit_doorbells = 0;
    std::size_t receive_doorbells = 0;
  };

  // If `is_slow`, a write waits for step(), and reads the send ring only then.
  explicit FakeFabric(bool is_slow = false) : is_slow_(is_slow) {}

  std::unique_ptr<Driver> driver(std::uint16_t node) {
    return std::make_unique<FakeDriver>(*this, node);
  }

  Card card(std::uint16_t node) {
    const std::lock_guard lock(mutex_);
    return cards_[node];
  }

  void change(std::uint16_t node, auto edit) {
    const std::lock_guard lock(mutex_);
    edit(cards_[node]);
    for (const auto& [device, its_node] : devices_) {
      if (!cards_[its_node].is_up) device->go_down();
    }
  }

  // Delivers one write of the queue pair that `choice` selects.
  void step(std::size_t choice) {
    const std::lock_guard lock(mutex_);
    if (!queue_pairs_.empty())
      std::next(queue_pairs_.begin(), std::ptrdiff_t(choice % queue_pairs_.size()))->second->step();
  }

 private:
  class FakeQueuePair;

  struct FakeDevice final : Device {
    FakeDevice(FakeFabric& its_fabric, std::uint16_t its_node)
        : fabric(its_fabric), node(its_node) {
      fabric.devices_[this] = node;
      ++card.open_devices;
    }
    ~FakeDevice() override {
      const std::lock_guard lock(fabric.mutex_);
      fabric.devices_.erase(this);
      --card.open_devices;
    }

    std::string name() const override { return fmt::format("fake{}:1", node); }

    Result<std::unique_ptr<QueuePair>> make_queue_pair(std::uint32_t connection,
                                                       std::uint32_t ring_bytes) override {
      const std::lock_guard lock(fabric.mutex_);
      if (card.pinned_bytes + 2 * ring_bytes > card.pinnable_bytes) return fail("cannot pin");
      if (call_fails()) return fail("no queue pair");
      return std::make_unique<FakeQueuePair>(*this, connection, ring_bytes);
    }

    std::size_t poll(std::span<Completion> found) override {
      const std::lock_guard lock(fabric.mutex_);
      std::size_t count = 0;
      for (; count < found.size() && !completions.empty(); completions.pop_front()) {
        const auto& [completion, queue_pair, writes] = completions.front();
        found[count++] = completion;
        if (fabric.queue_pairs_.contains(queue_pair))
          fabric.queue_pairs_[queue_pair]->free_send_queue(writes);
      }
      return count;
    }

    void request_event() override {
      const std::lock_guard lock(fabric.mutex_);
      is_armed = true;
    }

    std::array<int, 2> descriptors() const override { return {events.get(), failures.get()}; }

    Result<> take_events() override {
      eventfd_t count = 0;
      eventfd_read(events.get(), &count);
      if (eventfd_read(failures.get(), &count) == 0) return fail("{} is down", name());
      return {};
    }

    void complete(Completion completion, std::uint32_t queue_pair = 0, std::uint32_t writes = 0) {
      completions.emplace_back(completion, queue_pair, writes);
      FERRY_CHECK(completions.size() <= connections_max * (send_queue_depth + receive_queue_depth));
      if (std::exchange(is_armed, false)) eventfd_write(events.get(), 1);
    }

    void go_down() const { eventfd_write(failures.get(), 1); }
    bool call_fails() const {
      return card.calls_until_failure >= 0 && card.calls_until_failure-- == 0;
    }

    FakeFabric& fabric;
    const std::uint16_t node;
    Card& card = fabric.cards_[node];
    Fd events{eventfd(0, EFD_NONBLOCK)};
    Fd failures{eventfd(0, EFD_NONBLOCK)};
    bool is_armed = false;
    // With the queue pair, and the number of its writes that the completion covers.
    std::deque<std::tuple<Completion, std::uint32_t, std::uint32_t>> completions;
  };

  class FakeQueuePair final : public QueuePair {
   public:
    FakeQueuePair(FakeDevice& device, std::uint32_t connection, std::uint32_t ring_bytes)
        : device_(device), connection_(connection), send_(ring_bytes), receive_(ring_bytes) {
      fabric_.queue_pairs_[number_] = this;
      device_.card.pinned_bytes += 2 * send_.size();
      ++device_.card.queue_pairs;
    }
    ~FakeQueuePair() override {
      const std::lock_guard lock(fabric_.mutex_);
      fabric_.queue_pairs_.erase(number_);
      device_.card.pinned_bytes -= 2 * send_.size();
      --device_.card.queue_pairs;
    }

    Address address() const override {
      return {.port = {.lid = device_.node},
              .queue_pair = number_,
              .ring_bytes = static_cast<std::uint32_t>(receive_.size())};
    }

    Result<> connect(const Address& peer) override {
      const std::lock_guard lock(fabric_.mutex_);
      if (device_.call_fails()) return fail("cannot connect");
      peer_ = peer.queue_pair;
      return {};
    }

    MutableByteView send_ring() override { return send_; }
    ByteView receive_ring() override { return receive_; }

    bool post_write(const Write& write) override {
      const std::lock_guard lock(fabric_.mutex_);
      if (device_.call_fails()) return false;
      FERRY_CHECK(peer_ != 0 && ++queued_writes_ <= send_queue_depth);
      ++(write.bytes > 0 ? device_.card.record_doorbells : device_.card.credit_doorbells);
      in_flight_.push_back(write);
      if (!fabric_.is_slow_) step();
      return true;
    }

    bool post_receives(std::uint32_t count) override {
      const std::lock_guard lock(fabric_.mutex_);
      if (device_.call_fails()) return false;
      FERRY_CHECK((receives_ += count) <= receive_queue_depth);
      ++device_.card.receive_doorbells;
      return true;
    }

    void free_send_queue(std::uint32_t writes) { queued_writes_ -= writes; }

    // A write to a queue pair that is gone fails at once, which is the worst case for blaming.
    void step() {
      if (in_flight_.empty() || has_failed_) return;
      const Write write = in_flight_.front();
      in_flight_.pop_front();
      const auto peer = fabric_.queue_pairs_.find(peer_);
      has_failed_ = peer == fabric_.queue_pairs_.end() || !is_reachable() ||
                    !peer->second->is_reachable() || device_.call_fails();
      if (has_failed_) return device_.complete({Completion::Kind::failed, connection_, 0, "lost"});
      if (!peer->second->device_.card.has_double) peer->second->land(write, send_);
      ++uncovered_writes_;
      if (!write.tag) return;
      device_.complete({Completion::Kind::sent, connection_, *write.tag}, number_,
                       std::exchange(uncovered_writes_, 0));
    }

   private:
    bool is_reachable() const { return device_.card.is_up && !device_.card.drops_writes; }

    void land(const Write& write, ByteView source) {
      FERRY_CHECK(peer_ != 0 && receives_-- > 0);
      FERRY_CHECK(write.offset + write.bytes <= std::min(source.size(), receive_.size()));
      std::memcpy(&receive_[write.offset], &source[write.offset], write.bytes);
      device_.complete({Completion::Kind::arrived, connection_, write.immediate});
    }

    FakeDevice& device_;
    FakeFabric& fabric_ = device_.fabric;
    const std::uint32_t connection_;
    const std::uint32_t number_ = ++fabric_.last_number_;
    Bytes send_;
    Bytes receive_;
    std::uint32_t peer_ = 0;
    std::uint32_t receives_ = 0;
    std::uint32_t queued_writes_ = 0;  // until a completion that covers them has been polled
    std::uint32_t uncovered_writes_ = 0;
    std::deque<Write> in_flight_;
    bool has_failed_ = false;
  };

  struct FakeDriver final : Driver {
    FakeDriver(FakeFabric& its_fabric, std::uint16_t its_node)
        : fabric(its_fabric), node(its_node) {}

    Result<> find_port() override {
      if (!fabric.card(node).is_up) return fail("no port");
      return {};
    }

    Result<std::unique_ptr<Device>> open() override {
      FERRY_TRY(find_port());
      const std::lock_guard lock(fabric.mutex_);
      return std::make_unique<FakeDevice>(fabric, node);
    }

    FakeFabric& fabric;
    std::uint16_t node;
  };

  const bool is_slow_;
  std::mutex mutex_;
  std::map<std::uint16_t, Card> cards_;
  std::map<FakeDevice*, std::uint16_t> devices_;
  std::map<std::uint32_t, FakeQueuePair*> queue_pairs_;
  std::uint32_t last_number_ = 0;
};

}  // namespace ferry::link::rdma
