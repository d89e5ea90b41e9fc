// A rank's open links: makes them from the agent's descriptors, and feeds them to the channels.
#pragma once

#include "link/link.h"
#include "protocol/channel/channels.h"
#include "rank/engine/batching.h"

namespace ferry::rank {

// How many links fit this process's limit on descriptors and still leave most to the program.
std::size_t links_that_fit();

class Links {
 public:
  Links(protocol::channel::Channels& channels, std::uint32_t size);
  ~Links();

  // For a link that the channels have taken. Only the rank that was called has a Welcome.
  void add(Rank peer, std::vector<Fd> descriptors, const std::optional<protocol::Welcome>& welcome);

  // Around each message that the program gives to the channels, which may then be held back.
  void begin_message(Rank peer, std::size_t bytes);
  void end_message(Rank peer);

  std::size_t write(Rank peer, std::span<const ByteView> pieces);
  const Batching& batching() const { return batching_; }

  // A link may be closed while it is being read, so it is released only later.
  void close(Rank peer);
  void release_closed() {
    if (!closed_.empty()) erase_closed();
  }

  // Reads and writes what can be, and returns whether there was any.
  bool progress();

  // Before a sleep on signal(). False if there is no need to sleep.
  bool arm();
  int signal() const { return epoll_.get(); }
  void look_at_all_sockets_next() { polls_without_epoll_ = polls_without_epoll_max; }

 private:
  // The sockets of rings say nothing that is urgent to a rank that is awake.
  static constexpr unsigned polls_without_epoll_max = 4096;

  // To ask a lone socket directly saves a system call for each message.
  bool reads_blindly() const { return tcp_links_ <= 1; }

  class Slot;
  Result<std::unique_ptr<link::Link>> make_link(std::vector<Fd> descriptors, bool called) const;
  void attend(Slot& slot);
  void attend_all();
  void dismiss_quiet_sockets();
  void release_held();
  void note_signalled_sockets();
  bool serve(Slot& slot, bool read_blindly);
  bool resume_writing(Slot& slot);
  void stop_holding(Slot& slot);
  void watch(Slot& slot, std::uint32_t events);
  [[gnu::cold]] void erase_closed();

  protocol::channel::Channels& channels_;
  Fd epoll_;
  std::vector<std::unique_ptr<Slot>> by_peer_;
  std::vector<std::unique_ptr<Slot>> closed_;
  std::vector<Slot*> attended_;  // a poll visits these; the others wait for epoll to speak up
  Batching batching_;
  std::size_t tcp_links_ = 0;
  std::size_t ring_links_ = 0;
  unsigned polls_without_epoll_ = 0;
};

}  // namespace ferry::rank
