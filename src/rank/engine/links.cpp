#include "rank/engine/links.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/codec.h"
#include "base/log.h"
#include "base/own_call.h"
#include "base/timeouts/network.h"
#include "rank/engine/agent_line.h"
#include "rank/lent_memory.h"

namespace ferry::rank {
namespace {

// The first links, which usually lead to neighbours, get rings that hold messages of a few KiB. The
// many links of an all-to-all share one page for both directions.
constexpr std::size_t large_rings_max = 16;
constexpr std::size_t large_ring_bytes = 8 * kibibyte;

// A bell costs a message two more cache lines. A poll of this many rings costs less.
constexpr std::size_t rings_always_polled = 8;
// Beyond those, a ring is polled until it has been quiet for two periods of this many polls.
constexpr unsigned polls_in_period = 2048;

// `ulimit -f` also holds for the memory of a link, which has two rings.
std::size_t choose_ring_bytes(std::size_t ring_links) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (limit.rlim_cur >= 2 * large_ring_bytes)
    return ring_links < large_rings_max ? large_ring_bytes : link::ring_bytes_min;
  stop_process(fmt::format("a link within a node needs a `ulimit -f` of {} bytes, not {}; raise it",
                           2 * large_ring_bytes, limit.rlim_cur));
}

// Leaves most of the numbers that select() can handle to the program, where the limit allows.
Fd out_of_the_way(Fd socket) {
  if (socket.get() < FD_SETSIZE / 4 || socket.get() >= FD_SETSIZE) return socket;
  Fd moved(fcntl(socket.get(), F_DUPFD_CLOEXEC, FD_SETSIZE));
  return moved ? std::move(moved) : std::move(socket);
}

}  // namespace

// A third of the process's limit must hold the links, the relay's port, and the four descriptors of
// a call that is arriving. With enough peers, their calls can exceed the result by half.
std::size_t links_that_fit(std::uint32_t ranks) {
  constexpr std::size_t others = 5;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t room = std::max(limit.rlim_cur / 3, others) - others;
  return std::clamp<std::size_t>(ranks - 1 <= room ? room : room * 2 / 3, 4, 4096);
}

class Links::Slot final : public link::Sink {
 public:
  Slot(protocol::channel::Channels& channels, MutableByteView scratch, Rank peer_rank,
       std::unique_ptr<link::Link> made)
      : peer(peer_rank),
        link(std::move(made)),
        in_memory(link->in_memory()),
        channels_(channels),
        scratch_(scratch) {}

  void take(ByteView bytes) override {
    if (!closed) channels_.arrived(peer, bytes);
  }
  MutableByteView room() override {
    return closed ? MutableByteView() : channels_.receive_target_room(peer);
  }
  void filled(std::size_t bytes) override { channels_.arrived_in_place(peer, bytes); }
  MutableByteView scratch() override { return scratch_; }
  bool is_open() const override { return !closed; }

  bool is_ring() const { return in_memory && !is_rdma; }
  bool is_quiet() const { return !full && !signalled && link->is_quiet(); }

  const Rank peer;
  std::unique_ptr<link::Link> link;
  bool in_memory;
  bool is_rdma = false;      // implies in_memory
  bool awaits_rdma = false;  // it takes TCP because this rank had no room for a connection
  std::uint32_t watched_events = EPOLLIN;
  bool attended = false;
  std::uint8_t quiet_periods = 0;
  bool signalled = false;
  Burst burst;
  bool holds_this_message = false;
  bool held = false;  // the channel then treats the link as full
  bool full = false;
  bool closed = false;
  std::uint64_t loan_passed = 0;                   // its number
  std::unique_ptr<BorrowedMemory::Loan> borrowed;  // until the service thread accepts it

 private:
  protocol::channel::Channels& channels_;
  const MutableByteView scratch_;
};

Links::Links(protocol::channel::Channels& channels, Rank self, std::uint32_t size, RdmaOptions rdma,
             std::pmr::memory_resource& memory)
    : channels_(channels),
      self_(self),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      rdma_(std::move(rdma.driver), epoll_.get(),
            [&channels](std::string port, std::string fallback) {
              channels.tell_agent(protocol::RdmaState{std::move(port), std::move(fallback)});
            }),
      rdma_is_required_(rdma.is_required),
      offers_rdma_(size),
      by_peer_(size),
      bundles_(channels, batching_, self, size, memory),
      routes_(self, size, memory),
      relayed_(channels, routes_, size, memory),
      port_(relayed_, batching_, epoll_.get()) {
  FERRY_CHECK(epoll_);
}

Links::~Links() = default;

void Links::leave_node() {
  rdma_.close_device();
  port_.close();
  routes_.leave();
  bundles_.leave();
  inbox_.reset();
}

void Links::arrive_on_node() {
  release_closed();
  rdma_.arrive(rdma_is_required_);
  if (by_peer_.size() < protocol::relay::ranks_min || rdma_is_required_) return;
  port_.expect();
  channels_.tell_agent(protocol::AskForRelay{});
}

void Links::open_port(const protocol::RelayAnswer& answer, std::vector<Fd> descriptors) {
  routes_.arrive(answer.node, answer.ranks_on_node);
  constexpr std::size_t descriptors_of_port = 4;
  if (descriptors.size() > descriptors_of_port) {
    if (auto boxes = link::Boxes::map(descriptors.back().get()))
      bundles_.arrive(answer.node, std::move(*boxes));
  }
  auto made = make_link(std::move(descriptors), /*called=*/false);
  if (!made) log_debug("no link to the relay: {}", made.error().message);
  made ? port_.open(std::move(*made)) : port_.close();
}

// Links that can have RDMA are direct, however many they are.
bool Links::relays(Rank peer, std::size_t direct_links) const {
  const std::size_t enough = std::max(routes_.first_direct_links(), rdma_links_ + rdma_.room());
  return port_.is_usable() && routes_.relays(peer, direct_links >= enough);
}

void Links::review_routes() {
  for (const Rank peer : routes_.end_burst()) {
    if (!port_.is_usable() || !channels_.may_replace_link(peer)) continue;
    routes_.choose(peer, /*is_relayed=*/false);
    channels_.replace_link(peer);
  }
}

Result<std::unique_ptr<link::Link>> Links::make_link(std::vector<Fd> descriptors, bool called) {
  if (descriptors.empty()) return fail("no descriptor is free");
  Fd socket = out_of_the_way(std::move(descriptors[0]));
  if (descriptors.size() == 1) return link::make_tcp_link(std::move(socket));
  const int memory = descriptors[1].get();
  FERRY_TRY(link::size_rings(memory, choose_ring_bytes(ring_links_)));
  if (!inbox_) inbox_ = FERRY_TRY(link::Inbox::map(descriptors.at(2).get()));
  FERRY_CHECK(inbox_->is_in(descriptors.at(2).get()));  // or it would read another message's bytes
  auto peer_inbox = FERRY_TRY(link::Inbox::map(descriptors.at(3).get()));
  return link::make_ring_link(std::move(socket), memory,
                              {called, inbox_, std::move(peer_inbox), self_});
}

void Links::add(Rank peer, NodeId node, std::vector<Fd> descriptors,
                const std::optional<protocol::Welcome>& welcome) {
  relayed_.close(peer);
  routes_.note_link(peer, node, /*is_relayed=*/false);
  auto made = make_link(std::move(descriptors), welcome.has_value());
  if (!made) log_debug("no link to rank {}: {}", peer, made.error().message);
  if (!made || (welcome && !(*made)->write_preface(encode(*welcome)))) {
    return channels_.link_broke(peer);
  }
  Slot& slot =
      *(by_peer_[peer] = std::make_unique<Slot>(channels_, scratch_, peer, std::move(*made)));
  slot.awaits_rdma = !slot.in_memory && rdma_.room() == 0 && rdma_.may_get_room();
  if (!slot.in_memory && offers_rdma_[peer])
    slot.link = link::rdma::make_handshake(slot.link->take_socket(), rdma_);
  ++count_of(slot);
  if (slot.is_ring()) rings_.push_back(&slot);
  if (!slot.in_memory) bundles_.note_link(peer, node);
  attend(slot);
  epoll_event event{.events = slot.watched_events, .data = {.ptr = &slot}};
  if (own_call(SYS_epoll_ctl, epoll_.get(), EPOLL_CTL_ADD, slot.link->socket(), &event) != 0) {
    return channels_.link_broke(peer);
  }
  channels_.writable(peer);
}

std::size_t& Links::count_of(const Slot& slot) {
  if (slot.is_rdma) return rdma_links_;
  return slot.in_memory ? ring_links_ : tcp_links_;
}

// The handshake is over.
void Links::replace_link(Slot& slot) {
  --count_of(slot);
  slot.link = slot.link->take_successor();
  slot.is_rdma = slot.in_memory = slot.link->in_memory();
  ++count_of(slot);
  if (slot.is_rdma) bundles_.forget_link(slot.peer);
  if (slot.is_rdma && tcp_links_ == 1) attend_all();
  if (slot.full) resume_writing(slot);
}

void Links::tick(Instant now) {
  relayed_.tick(now);
  if (now < next_probe_) return;
  next_probe_ = now + timeouts::channel_probe;
  // NOLINTNEXTLINE(modernize-loop-convert): breaking one link may add others
  for (std::size_t index = 0; index < attended_.size(); ++index) {
    Slot& slot = *attended_[index];
    if (slot.is_rdma && !slot.closed) slot.link->tick();
    if (slot.full && !slot.closed && !slot.link->probe()) channels_.link_broke(slot.peer);
  }
  if (now < next_rdma_retry_) return;
  next_rdma_retry_ = now + timeouts::rdma_retry;
  retry_rdma();
}

// A link that is in use never ends by itself, so it would stay on TCP.
void Links::retry_rdma() {
  const bool retries_all = rdma_.retry();
  std::size_t room = rdma_.room();
  for (Rank peer = 0; peer < by_peer_.size() && room > 0; ++peer) {
    const Slot* const slot = by_peer_[peer].get();
    if (slot == nullptr || slot->in_memory || !(retries_all || slot->awaits_rdma)) continue;
    channels_.link_broke(peer);
    --room;
  }
}

void Links::begin_message(Rank peer, std::size_t bytes) {
  batching_.note_message(bytes);
  Slot* const slot = by_peer_[peer].get();
  if (slot != nullptr && slot->in_memory) return;
  if (port_.is_usable() && (slot != nullptr || relayed_.is_open(peer))) {
    routes_.note_message(peer, bytes);
    if (slot == nullptr) port_.begin_message(bytes);
  }
  if (slot == nullptr || bundles_.begin_message(peer, bytes)) return;
  attend(*slot);
  slot->holds_this_message = slot->burst.add(bytes) && batching_.may_hold(Clock::now());
}

void Links::end_message(Rank peer) {
  Slot* const slot = by_peer_[peer].get();
  if (slot == nullptr) {
    send_packets();
  } else if (!std::exchange(slot->holds_this_message, false) && slot->held) {
    resume_writing(*slot);
  }
  bundles_.end_message();
}

std::size_t Links::write(Rank peer, std::span<const ByteView> pieces) {
  if (!by_peer_[peer]) return relayed_.write(peer, pieces);
  Slot& slot = *by_peer_[peer];
  slot.held = slot.holds_this_message;
  if (slot.held) batching_.held(Clock::now());
  const std::size_t written = slot.held ? 0 : slot.link->write(pieces);
  slot.full = written < total_bytes(pieces);
  if (slot.full || slot.in_memory) attend(slot);
  return written;
}

ByteView Links::last_write(Rank peer) const {
  return rdma_links_ > 0 && by_peer_[peer] ? by_peer_[peer]->link->last_write() : ByteView();
}

void Links::stop_holding(Slot& slot) {
  if (std::exchange(slot.held, false)) batching_.released(Clock::now());
}

void Links::close(Rank peer) {
  if (!by_peer_[peer]) return relayed_.close(peer);
  Slot& slot = *closed_.emplace_back(std::move(by_peer_[peer]));
  stop_holding(slot);
  bundles_.forget_link(peer);
  slot.closed = true;
}

void Links::erase_closed() {
  const bool without_epoll = reads_without_epoll();
  for (auto* slots : {&attended_, &rings_})
    std::erase_if(*slots, [](const Slot* slot) { return slot->closed; });
  for (const auto& slot : closed_) {
    // Closing would not do this while another process has a copy of the socket.
    own_call(SYS_epoll_ctl, epoll_.get(), EPOLL_CTL_DEL, slot->link->socket(), nullptr);
    --count_of(*slot);
  }
  closed_.clear();
  if (reads_without_epoll() && !without_epoll) attend_all();
}

void Links::attend(Slot& slot) {
  slot.quiet_periods = 0;
  if (!std::exchange(slot.attended, true)) attended_.push_back(&slot);
}

void Links::attend_all() {
  for (const auto& slot : by_peer_) {
    if (slot) attend(*slot);
  }
}

void Links::dismiss_quiet_sockets() {
  std::erase_if(attended_, [](Slot* slot) {
    slot->attended = slot->in_memory || slot->full;
    return !slot->attended;
  });
}

// A ring is armed one period before it is dismissed, since a write at that very moment may miss the
// wish for a bell.
void Links::dismiss_quiet_rings() {
  polls_in_period_ = 0;
  std::erase_if(attended_, [](Slot* slot) {
    if (!slot->is_ring() || slot->full || slot->quiet_periods++ == 0) return false;
    if (slot->link->arm(false) == 0) slot->quiet_periods = 0;
    slot->attended = slot->quiet_periods < 3;
    return !slot->attended;
  });
}

// A bell is shared by all ranks whose numbers leave the same remainder.
void Links::answer_bell(std::uint32_t bell) {
  for (std::size_t peer = bell; peer < by_peer_.size(); peer += link::Inbox::bell_count) {
    if (by_peer_[peer]) attend(*by_peer_[peer]);
  }
}

bool Links::progress() {
  bool any = batching_.holding();
  if (any) release_held();
  bundles_.end_burst();
  if (routes_.has_burst()) review_routes();
  const bool without_epoll = reads_without_epoll();
  if (!without_epoll || ++polls_without_epoll_ > polls_without_epoll_max)
    any |= note_signalled_sockets();
  rdma_.poll();
  if (inbox_) inbox_->answer_bells([this](std::uint32_t bell) { answer_bell(bell); });
  // NOLINTNEXTLINE(modernize-loop-convert): serving one link may add others
  for (std::size_t index = 0; index < attended_.size(); ++index) {
    Slot& slot = *attended_[index];
    if (!slot.is_quiet()) any |= !slot.closed && serve(slot, without_epoll);
  }
  if (port_.is_usable() && !port_.is_quiet()) any |= port_.progress();
  any = bundles_.pass_on() || any || bundles_.help();
  if (!without_epoll) dismiss_quiet_sockets();
  if (ring_links_ > rings_always_polled && ++polls_in_period_ >= polls_in_period)
    dismiss_quiet_rings();
  return any;
}

// This runs before anything is read, because peers are waiting for these messages.
void Links::release_held() {
  port_.release();
  // NOLINTNEXTLINE(modernize-loop-convert): as above
  for (std::size_t index = 0; index < attended_.size(); ++index) {
    if (attended_[index]->held) resume_writing(*attended_[index]);
  }
}

// Returns whether it has taken the RDMA device's event. A thread that sleeps must then wake, to
// request another.
bool Links::note_signalled_sockets() {
  bool took_event = false;
  polls_without_epoll_ = 0;
  std::array<epoll_event, 64> events;
  const long count = own_call(SYS_epoll_wait, epoll_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events.data(), std::max(count, 0L))) {
    if (event.data.ptr == &port_) {
      port_.note_signal();
    } else if (Slot* const slot = static_cast<Slot*>(event.data.ptr)) {
      slot->signalled = true;
      attend(*slot);
    } else {
      took_event = true;
    }
  }
  return took_event && rdma_.take_events();
}

bool Links::serve(Slot& slot, bool without_epoll) {
  slot.burst.end();
  const bool wrote = slot.full && resume_writing(slot);
  if (slot.closed) return true;
  const bool signalled = std::exchange(slot.signalled, false);
  const link::ReadResult read_result = signalled || slot.in_memory || without_epoll
                                           ? slot.link->read(slot, signalled)
                                           : link::ReadResult::nothing;
  if (signalled && slot.link->passed_descriptors)  // many links' pairs would fill the table
    slot.borrowed = BorrowedMemory::map(*std::exchange(slot.link->passed_descriptors, {}));
  if (read_result == link::ReadResult::nothing) return wrote;
  slot.quiet_periods = 0;
  if (read_result == link::ReadResult::ended && !slot.closed) channels_.link_broke(slot.peer);
  if (read_result == link::ReadResult::replaced) replace_link(slot);
  return true;
}

bool Links::resume_writing(Slot& slot) {
  if (!slot.held && !slot.link->has_room()) return false;
  stop_holding(slot);
  slot.full = false;
  watch(slot, EPOLLIN);
  channels_.writable(slot.peer);
  return true;
}

void Links::exchange_loans() {
  BorrowedMemory::drop_closed();
  const LentMemory::Loan* const loan =
      ring_links_ > 0 ? LentMemory::instance().open_gate() : nullptr;
  for (Slot* const slot : rings_) {
    if (slot->closed) continue;
    if (loan != nullptr && slot->loan_passed != loan->number &&
        slot->link->pass_descriptors({loan->gate.get(), loan->memory.get()}))
      slot->loan_passed = loan->number;
    if (slot->borrowed) BorrowedMemory::try_accept(slot->peer, slot->borrowed, by_peer_.size());
  }
}

bool Links::arm() {
  look_at_all_sockets_next();
  if (inbox_ && !inbox_->prepare_sleep()) return false;
  return rdma_.arm() && port_.arm() && std::ranges::all_of(attended_, [this](Slot* slot) {
           const std::uint32_t events = slot->link->arm(slot->full);
           if (events != 0) watch(*slot, events);
           return events != 0;
         });
}

void Links::watch(Slot& slot, std::uint32_t events) {
  if (std::exchange(slot.watched_events, events) == events) return;
  epoll_event event{.events = events, .data = {.ptr = &slot}};
  own_call(SYS_epoll_ctl, epoll_.get(), EPOLL_CTL_MOD, slot.link->socket(), &event);
}

}  // namespace ferry::rank
