// A rank's open links: makes them from the agent's descriptors, and feeds them to the channels.
#pragma once

#include "link/inbox.h"
#include "link/link.h"
#include "link/rdma/transport.h"
#include "protocol/channel/channels.h"
#include "rank/engine/bundles.h"
#include "rank/engine/relay_port.h"

namespace ferry::rank {

// How many links fit this process's limit on descriptors and still leave most to the program.
std::size_t links_that_fit(std::uint32_t ranks);

struct RdmaOptions {
  std::unique_ptr<link::rdma::Driver> driver;  // null: all links between nodes are TCP
  bool is_required = false;                    // then a node without a port is reported
};

class Links {
 public:
  Links(protocol::channel::Channels& channels, Rank self, std::uint32_t size, RdmaOptions rdma,
        std::pmr::memory_resource& memory);
  ~Links();

  // No link may be open. Call the first before Flushed is sent, and the second at the start and at
  // the Resume that follows.
  void leave_node();
  void arrive_on_node();

  // Call this for each dial, and pass the result on in its Greeting.
  bool offer_rdma(Rank peer) { return offers_rdma_[peer] = rdma_.room() > 0; }
  void tick(Instant now);
  Instant next_tick() const { return std::min(batching_.release_by(), relayed_.next_tick()); }

  void open_port(const protocol::RelayAnswer& answer, std::vector<Fd> descriptors);
  bool relays(Rank peer, std::size_t direct_links) const;
  protocol::relay::Links& relayed() { return relayed_; }
  Bundles& bundles() { return bundles_; }
  void send_packets() { port_.send_unless_held(); }

  // Adds a link that the channels have accepted. Only the rank that was called has a Welcome.
  void add(Rank peer, NodeId node, std::vector<Fd> descriptors,
           const std::optional<protocol::Welcome>& welcome);
  void note_call(const protocol::Incoming& accepted) {
    offers_rdma_[accepted.peer] = accepted.greeting.offers_rdma;
  }

  // Call these around each message that the program gives to the channels. The message may be held
  // back.
  void begin_message(Rank peer, std::size_t bytes);
  void end_message(Rank peer);

  std::size_t write(Rank peer, std::span<const ByteView> pieces);
  ByteView last_write(Rank peer) const;
  const Batching& batching() const { return batching_; }

  // A link may be closed while it is being read, so it is released only later.
  void close(Rank peer);
  void release_closed() {
    if (!closed_.empty()) erase_closed();
  }

  // Reads and writes as much as possible, and returns whether any bytes were transferred.
  bool progress();

  // Lends this rank's windows to the peers on its node, and borrows theirs.
  void exchange_loans();

  bool has_tcp() const { return tcp_links_ > 0; }

  // Call this before a sleep on signal(). Returns false if there is no need to sleep.
  bool arm();
  int signal() const { return epoll_.get(); }
  void look_at_all_sockets_next() { polls_without_epoll_ = polls_without_epoll_max; }

 private:
  // The sockets of ring links carry nothing that is urgent for a rank that is awake.
  static constexpr unsigned polls_without_epoll_max = 32768;

  // With a single TCP socket, reading it without epoll saves a system call for each message.
  bool reads_without_epoll() const { return tcp_links_ <= 1; }

  class Slot;
  Result<std::unique_ptr<link::Link>> make_link(std::vector<Fd> descriptors, bool called);
  std::size_t& count_of(const Slot& slot);
  [[gnu::cold]] void replace_link(Slot& slot);
  void retry_rdma();
  void attend(Slot& slot);
  void attend_all();
  void dismiss_quiet_sockets();
  [[gnu::cold]] void dismiss_quiet_rings();
  void answer_bell(std::uint32_t bell);
  void release_held();
  void review_routes();
  bool note_signalled_sockets();
  bool serve(Slot& slot, bool without_epoll);
  bool resume_writing(Slot& slot);
  void stop_holding(Slot& slot);
  void watch(Slot& slot, std::uint32_t events);
  [[gnu::cold]] void erase_closed();

  protocol::channel::Channels& channels_;
  const Rank self_;
  Fd epoll_;
  std::shared_ptr<link::Inbox> inbox_;  // from the first ring on this node
  link::rdma::Transport rdma_;
  const bool rdma_is_required_;
  std::vector<bool> offers_rdma_;  // for each peer, in the Greeting of the channel's generation
  Instant next_probe_;
  Instant next_rdma_retry_;
  std::vector<std::unique_ptr<Slot>> by_peer_;
  std::vector<std::unique_ptr<Slot>> closed_;
  std::vector<Slot*>
      attended_;  // each poll visits these; the others wait for an epoll event or a bell
  std::vector<Slot*> rings_;
  Batching batching_;
  Bundles bundles_;
  protocol::relay::Routes routes_;
  protocol::relay::Links relayed_;
  std::size_t tcp_links_ = 0;
  std::size_t ring_links_ = 0;
  std::size_t rdma_links_ = 0;
  unsigned polls_without_epoll_ = 0;
  unsigned polls_in_period_ = 0;
  RelayPort port_;
  std::array<std::byte, link::Sink::scratch_bytes> scratch_;  // for one link at a time
};

}  // namespace ferry::rank
