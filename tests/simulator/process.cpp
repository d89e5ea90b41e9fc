#include "simulator/process.h"

#include "base/overloaded.h"

namespace ferry::simulator {

using namespace protocol;

namespace {

constexpr Duration local_latency = 20us;  // constant, so that order is kept

}  // namespace

void Process::start(HostResources host_resources) {
  host_resources_ = std::move(host_resources);
  later(stage_.dice.span(1ms, 200ms), [this] {
    tell_agent(Initialized{});
    send_next();
  });
}

void Process::later(Duration delay, Task task) {
  actor_->after(delay, [this, task = std::move(task)] {
    channels_.tick(stage_.now());
    task();
    after_event();
  });
}

void Process::after_event() {
  if (stage_.dice.percent(20)) channels_.use_idle_time();
  check_memory();
  if (has_finished()) exit_if_settled();
  actor_->ring_by(channels_.next_tick(), [this] {
    channels_.tick(stage_.now());
    after_event();
  });
}

void Process::exit_if_settled() {
  if (moving_ || !channels_.settle()) return;
  stage_.trace("rank {} exits", rank_);
  exited_ = true;
  kill();
  host_resources_.agent->after(local_latency, host_resources_.on_exit);
}

void Process::set_moving(bool moving) {
  moving_ = moving;
  later(0s, [] {});
}

void Process::kill() {
  killed_ = true;
  actor_->end();
  links_.clear();
}

Process::Image Process::freeze() {
  require(links_.empty(), "rank {} is frozen with a link open", rank_);
  actor_->pause();
  frozen_ = true;
  return ++freezes_;
}

void Process::thaw(Image image, HostResources host_resources) {
  require(frozen_ && image == freezes_, "invariant 2: a second copy of rank {} runs", rank_);
  frozen_ = false;
  host_resources_ = std::move(host_resources);
  actor_->wake();
}

void Process::tell(const ToRank& message, SocketPointer socket) {
  later(local_latency, [this, message, socket = std::move(socket)] { hear(message, socket); });
}

void Process::hear(const ToRank& message, const SocketPointer& socket) {
  std::visit(Overloaded{
                 [&](const Incoming& incoming) {
                   const std::optional<Welcome> welcome = channels_.on_incoming(incoming);
                   stage_.trace("rank {} {} generation {} from rank {}", rank_,
                                welcome ? "takes" : "declines", incoming.greeting.generation,
                                incoming.peer);
                   if (!welcome) return;
                   socket->write_opening(*welcome);
                   take_link(incoming.peer, socket);
                 },
                 [&](const Connected& connected) {
                   if (channels_.on_connected(connected)) take_link(connected.peer, socket);
                 },
                 [&](const DialFailed& failure) { channels_.on_dial_failed(failure); },
                 [](const RelayAnswer&) {},
                 [](const CloseForkGate&) {},
                 [](const FreezeAnswer&) {},
                 [](const GroupMemoryAnswer&) {},
                 [](const SeatAnswer&) {},
                 [&](const Flush&) { channels_.on_flush(); },
                 [&](const Resume&) { channels_.on_resume(); },
             },
             message);
}

void Process::take_link(Rank peer, const SocketPointer& socket) {
  stage_.trace("rank {} has a link to rank {}", rank_, peer);
  require(links_.emplace(peer, socket).second, "rank {} has two links to rank {}", rank_, peer);
  socket->watch(actor_, [this, peer] {
    if (stage_.dice.percent(25)) channels_.tick(stage_.now());  // reading seldom asks the clock
    serve_link(peer);
    after_event();
  });
  channels_.writable(peer);
}

void Process::serve_link(Rank peer) {
  const auto open = [&] { return links_.contains(peer); };
  if (open() && stage_.dice.percent(50) && !channels_.receive_target_room(peer).empty()) {
    const MutableByteView room = channels_.receive_target_room(peer);
    const Bytes bytes = links_[peer]->read(room.size());
    std::ranges::copy(bytes, room.begin());
    channels_.arrived_in_place(peer, bytes.size());
  }
  if (open()) channels_.arrived(peer, links_[peer]->read());
  if (open() && links_[peer]->at_end()) {
    stage_.trace("rank {} finds its link to rank {} broken", rank_, peer);
    channels_.link_broke(peer);
  }
  if (open()) channels_.writable(peer);
}

void Process::reset_a_link() {
  if (links_.empty()) return;
  std::next(links_.begin(), stage_.dice.below(links_.size()))->second->reset();
}

void Process::tell_agent(const FromRank& message) {
  if (const auto* abort = std::get_if<Abort>(&message)) {
    require(false, "rank {} stops the job: {}", rank_, abort->reason);
  }
  host_resources_.agent->after(local_latency,
                               [handle = host_resources_.on_message, message] { handle(message); });
}

std::size_t Process::write(Rank peer, std::span<const ByteView> pieces) {
  std::size_t written = 0;
  for (const ByteView piece : pieces) written += links_.at(peer)->write(piece);
  return written;
}

}  // namespace ferry::simulator
