// The implementation of Endpoint: channels, links and mailbox under one lock. Whichever thread
// calls in does the work.
//
//   engine.cpp   the program's calls
//   waiting.cpp  polling, and what a thread does while nothing arrives
//   service.cpp  the thread that talks to the agent, and serves links while the program computes
//   unpolled_orders.cpp  that thread's part in one-sided calls
//   group_memory.cpp     asking the agent for memory that a group shares
//   collectives.cpp      asking it for boards, and the messages of collectives
#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "rank/collectives/collectives.h"
#include "rank/engine/agent_line.h"
#include "rank/engine/links.h"
#include "rank/engine/mailbox.h"
#include "rank/engine/wait_chain.h"
#include "rank/engine/wakeup.h"
#include "rank/heap.h"

namespace ferry::rank {

class Engine final : protocol::channel::Host {
 public:
  Engine(Rank rank, std::uint32_t size, Fd agent_socket, const protocol::channel::Limits& limits,
         RdmaOptions rdma = {});
  ~Engine() override;

  // As in Endpoint.
  Rank rank() const { return rank_; }
  std::uint32_t size() const { return size_; }
  void send(Lane lane, const Label& label, ByteView message, void* context);
  void inject(Lane lane, const Label& label, ByteView message);
  bool try_inject(Lane lane, const Label& label, ByteView message);
  void receive(Lane lane, const Pattern& pattern, MutableByteView buffer, void* context);
  bool cancel_receive(Lane lane, void* context);
  bool is_filling(void* context);
  std::optional<ProbeResult> peek(Lane lane, const Pattern& pattern, bool claim);
  void receive_claimed(void* claim, MutableByteView buffer, void* context);
  std::size_t poll(Lane lane, std::span<Completion> completions);
  static void keep_long_messages_eager();
  void note_kept(Rank sender, std::size_t bytes);
  void note_taken(Rank sender, std::size_t bytes);

  void wake_waiters();

  // Waits until no peer needs anything from this rank.
  void linger();

  // Waits until the message is sent to the agent. During a move, that happens only after the move.
  void report(const protocol::FromRank& message);

  // As in Endpoint.
  Result<> map_group_memory(const protocol::AskForGroupMemory& question, std::byte* place);
  collectives::Seat take_seat(std::uint64_t roster, std::uint32_t ranks);
  void forget_roster(std::uint64_t roster);
  std::optional<collectives::Outcome> advance(const collectives::Call& call);

  // False if the lock is never released, as when a signal handler has interrupted a call and does
  // not return.
  bool is_usable();

  bool is_service_thread() const { return std::this_thread::get_id() == service_.get_id(); }

  // Needs no lock.
  bool has_descriptor(int descriptor) const;

 private:
  using Envelope = protocol::channel::Envelope;
  using ReceiveTarget = protocol::channel::ReceiveTarget;

  // engine.cpp
  void tell_agent(const protocol::FromRank& message) override;
  std::size_t write(Rank peer, std::span<const ByteView> pieces) override;
  void close_link(Rank peer) override { links_.close(peer); }
  ByteView last_write(Rank peer) override { return links_.last_write(peer); }
  bool relays(Rank peer, std::size_t direct_links) const override {
    return links_.relays(peer, direct_links);
  }
  void call_by_relay(const protocol::Dial& dial) override { links_.relayed().call(dial); }
  void probe_by_relay(Rank peer) override { links_.relayed().probe(peer); }
  bool detour(const Bundles::Address& address, std::span<const ByteView> frame) override {
    return links_.bundles().take(address, frame);
  }
  void detour_was_late(Rank peer) override { links_.bundles().note_late(peer); }
  void bundle_arrived(ByteView bundle) override { links_.bundles().note_arrival(bundle); }
  ReceiveTarget arriving(const Envelope& envelope, std::size_t bytes) override;
  void offered(const Envelope& envelope, std::size_t bytes, std::uint64_t offer) override;
  void landed(void* token) override { mailbox_.landed(token); }
  void arrived_whole(const Envelope& envelope, ByteView message) override;
  void sent(std::uint8_t lane, void* context) override;
  bool crowded() const override { return backlog_.crowded(); }
  bool lets_long_messages_wait() const override { return !buffers_long_messages_; }
  bool is_ahead(Rank peer) const override { return backlog_.is_ahead(peer); }
  void send_to_peer(Lane lane, const Label& label, ByteView message, void* context);
  bool copy_out(Lane lane, const Label& label, ByteView message);
  void carry_out();

  // waiting.cpp
  bool progress();
  void follow_backlog();
  bool holds_senders_back() const;
  bool watch_rings();
  void end_call();
  void end_busy_call();
  void wait_a_little(Lock& lock);
  void rest(Lock& lock);
  void note_rest(Instant now);
  void follow_waits(Instant now, bool program_is_away);
  void relieve_senders(Instant now, bool for_orders = false);
  template <class Condition>
  void wait_until(Lock& lock, Condition is_over) {
    while (!is_over()) progress() ? end_busy_call() : wait_a_little(lock);
    end_busy_call();
  }

  // service.cpp
  void start_service();
  void serve();
  bool answer_agent();
  void flush_once_loans_have_ended();
  void resume();
  void send_counter_addresses();
  Instant next_housekeeping() const { return std::min(channels_.next_tick(), links_.next_tick()); }
  Duration pause_in_service(Instant now) const;
  void sleep_in_service(Lock& lock, bool program_is_here);

  // unpolled_orders.cpp
  void serve_unpolled_orders(Lock& lock);
  bool try_to_serve_order(Lock& lock, Instant now);

  // group_memory.cpp
  struct WantedMemory {
    const protocol::AskForGroupMemory& question;
    std::byte* place;
    std::optional<Result<>> outcome;
  };
  void take_group_memory(const protocol::GroupMemoryAnswer& answer, std::vector<Fd> descriptors);
  void ask_again_for_group_memory();

  // collectives.cpp
  class CollectiveLane final : public collectives::Carrier {
   public:
    explicit CollectiveLane(Engine& engine) : engine_(engine) {}
    void send(const Label& label, ByteView message, void* context) override;
    void receive(const Pattern& pattern, MutableByteView buffer, void* context) override;
    std::optional<ProbeResult> peek(const Pattern& pattern) override;
    std::size_t take_completions(std::span<Completion> completions) override;

   private:
    Engine& engine_;
  };
  void map_board(const protocol::SeatAnswer& answer, std::span<const Fd> descriptors);
  void leave_boards();

  const Rank rank_;
  const std::uint32_t size_;
  Mutex mutex_;
  Heap heap_;
  protocol::channel::Channels channels_;
  Backlog backlog_;
  WaitChain wait_chain_{heap_};
  std::uint32_t waits_ = 0;         // for messages, that have lasted a round
  std::uint32_t absences_ = 1;      // rises whenever the program has called MPI
  Rank awaited_sender_ = any_rank;  // by the latest of those waits, if its call has named one
  Instant wait_began_at_;
  Mailbox mailbox_;
  Links links_;
  AgentLine agent_;
  std::map<std::uint64_t, WantedMemory*> wanted_memory_;  // by id; one for each thread that waits
  std::pmr::map<std::uint64_t, std::optional<collectives::Seat>> wanted_seats_{&heap_};  // likewise
  CollectiveLane collective_lane_{*this};
  collectives::Collectives collectives_{collective_lane_, heap_};

  protocol::WaitingClock waiting_clock_;
  Wakeup program_wakeup_{Wakeup::Sleeper::program};
  std::uint32_t wake_ups_ = 0;  // calls of wake_waiters()
  unsigned calls_since_progress_ = 0;
  bool core_is_shared_ = false;
  static inline std::atomic<bool> buffers_long_messages_ = false;

  Wakeup service_wakeup_{Wakeup::Sleeper::service};
  Instant service_wakes_at_ = Instant::min();
  Instant program_last_away_ = Clock::now();
  Instant program_last_polled_;
  Instant orders_due_at_ = never;
  bool service_watches_links_ = false;
  bool program_called_ = false;    // since the service thread last looked
  bool program_was_busy_ = false;  // likewise
  bool program_polled_ = false;    // likewise, and on the lane that takes orders
  bool service_sleeps_ = false;    // until the program's long wait is over
  // Of windows' memory. They end before the channels are flushed.
  enum class Loans : std::uint8_t { allowed, ending, ended } loans_ = Loans::allowed;
  bool stopping_ = false;
  std::thread service_;
};

}  // namespace ferry::rank
