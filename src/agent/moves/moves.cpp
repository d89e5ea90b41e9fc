// Routes the events of a move to this node's role in that move. orders.cpp serves the commands.
#include "agent/moves/moves.h"

#include "image/disk_identity.h"
#include "protocol/group.h"
#include "protocol/move/group_commit.h"

namespace ferry::agent {

Moves::Moves(Context& context, Ranks& ranks, Output& output, Tree& tree, LinkBroker& link_broker,
             Commands& commands)
    : move_context_{context, ranks,       output,
                    tree,    link_broker, [this] { advance_.after(0s, [this] { advance(); }); }},
      bookings_(move_context_),
      witness_(context.loop, context.mesh, context.incarnation),
      handover_(move_context_, witness_, incoming_),
      advance_(context.loop) {
  context.mesh.subscribe<move::Message>(
      net::Topic::move, [this](NodeId from, const auto& message) { receive(from, message); });
  move_context_.fences.on_unlocked = [this](move::MoveId id) {
    if (const auto known = incoming_.find(id); known != incoming_.end())
      known->second.on_unlocked();
  };
  move_context_.fences.on_shared = [this](const fence::Shared& shared) {
    if (const auto known = move_context_.leaving.find(shared.rank);
        known != move_context_.leaving.end())
      known->second->on_locks_shared(shared.move);
  };
  context.mesh.subscribe<move::SignalMessage>(
      net::Topic::late_signals, [this](NodeId from, const auto& message) {
        std::visit([&](const auto& kind) { receive(from, kind); }, message);
      });
  commands.subscribe<move::Order>(
      net::Topic::drain, [this](Caller caller, const auto& order) { execute(caller, order); });
}

void Moves::decide_arrivals() {
  move::Arrivals arrivals;
  for (auto& [id, incoming] : incoming_) {
    incoming.abort_if_killed();
    arrivals[id] = &incoming.machine();
  }
  for (const move::Verdict& verdict : move::decide(arrivals))
    incoming_.at(verdict.move).apply(std::bind_front(&move::Verdict::apply_to, verdict));
}

void Moves::advance() {
  decide_arrivals();
  std::erase_if(incoming_, [](const auto& entry) { return entry.second.finished(); });
  exited_rank_receivers_.remove_if(
      [](const ExitedRankReceiver& receiver) { return receiver.finished(); });
  tasks_.remove_if([](DrainDriver& task) { return task.advance(); });
  if (std::ranges::none_of(tasks_, &DrainDriver::cancelled)) {
    for (const Caller& caller : std::exchange(cancellers_, {})) answer_when_root_knows(caller);
  }
  if (std::exchange(reported_stalls_, stalls_ready()) != stalls_ready())
    move_context_.tree.report_now();
  std::uint64_t lowest_cap = 0;
  for (const DrainDriver& task : tasks_) {
    const std::uint64_t cap = task.bytes_per_second();
    if (cap > 0 && (lowest_cap == 0 || cap < lowest_cap)) lowest_cap = cap;
  }
  move_context_.throttle->set_rate(lowest_cap);
}

std::uint32_t Moves::stalls_ready() const {
  std::uint32_t ready = protocol::all_stalls;
  for (const DrainDriver& task : tasks_) ready = std::min(ready, task.stalls_ready());
  return ready;
}

bool Moves::is_busy() const {
  return !move_context_.leaving.empty() || std::ranges::any_of(incoming_, [](const auto& entry) {
    return !entry.second.adopted() && !entry.second.finished();
  });
}

void Moves::end() {
  move_context_.ended = true;
  for (DrainDriver& task : tasks_) task.cancel("the job is ending");
  for (auto& [id, incoming] : incoming_) incoming.abort_move("the job is ending");
}

void Moves::rescue_output() {
  cordon();
  if (!output_rescue_) output_rescue_.emplace(move_context_);
}

void Moves::receive(NodeId from, const move::Message& message) {
  if (const auto* body = std::get_if<move::ToSource>(&message.body)) {
    receive_as_source(from, message.move, *body);
  }
  if (const auto* body = std::get_if<move::ToDestination>(&message.body)) {
    receive_as_destination(from, message.move, *body);
  }
  witness_.receive(from, message);
}

void Moves::receive(NodeId from, const move::LateSignals& late) {
  const auto incoming = incoming_.find(late.move);
  // The source repeats them.
  if (incoming != incoming_.end() && !incoming->second.adopted()) return;
  const move::SignalMessage receipt = move::SignalReceipt{late.move, late_signals_.deliver(late)};
  move_context_.context.mesh.send(from, net::Topic::late_signals, receipt);
}

void Moves::receive(NodeId, const move::SignalReceipt& receipt) {
  if (Outgoing* outgoing = find_outgoing(receipt.move)) outgoing->on_receipt(receipt);
}

Outgoing* Moves::find_outgoing(move::MoveId id) const {
  for (const auto& [rank, outgoing] : move_context_.leaving) {
    if (outgoing->machine().plan().id == id) return outgoing;
  }
  return nullptr;
}

void Moves::receive_as_source(NodeId from, move::MoveId id, const move::ToSource& message) {
  if (Outgoing* outgoing = find_outgoing(id)) {
    return outgoing->feed(
        [=](move::Source& source, Instant now) { source.receive(from, message, now); });
  }
  if (const auto reply = move::answer_stray(move_context_.context.incarnation, from, id, message)) {
    move_context_.send(*reply);
  }
}

void Moves::receive_as_destination(NodeId from, move::MoveId id,
                                   const move::ToDestination& message) {
  if (const auto known = incoming_.find(id); known != incoming_.end()) {
    return known->second.receive(from, message);
  }
  const auto* request = std::get_if<move::Prepare>(&message);
  if (request == nullptr || move_context_.ended ||
      request->rank >= move_context_.context.spec.rank_count())
    return;
  // A new Prepare for a rank shows that its earlier move is over, and that the Close of that move
  // was lost.
  for (auto& [earlier_id, earlier] : incoming_) {
    const bool superseded = std::pair(earlier.epoch(), earlier_id) < std::pair(request->epoch, id);
    if (earlier.rank() == request->rank && superseded) earlier.abort_move("the rank has moved on");
  }
  incoming_.try_emplace(id, move_context_, bookings_, from, id, *request);
}

void Moves::on_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream> stream) {
  if (ticket == path_probe_ticket) return probe_sink_.take(std::move(stream));
  if (ticket == exited_rank_ticket) {
    exited_rank_receivers_.emplace_back(move_context_, std::move(stream));
    return;
  }
  for (auto& [id, incoming] : incoming_) {
    if (stream) incoming.offer_stream(caller, ticket, stream);
  }
}

void Moves::on_rank_message(Rank rank, const protocol::FromRank& message) {
  if (const auto* addresses = std::get_if<protocol::CounterAddresses>(&message))
    move_context_.counter_addresses[rank] = *addresses;
  const auto unanswered = move_context_.unanswered_resumes.find(rank);
  const bool resuming = unanswered != move_context_.unanswered_resumes.end();
  if (const auto* resumed = std::get_if<protocol::Resumed>(&message); resumed && resuming) {
    if (--unanswered->second == 0) move_context_.unanswered_resumes.erase(unanswered);
    for (auto& [id, incoming] : incoming_) {
      if (incoming.rank() == rank) incoming.on_resumed(*resumed);
    }
  }
  const auto* flushed = std::get_if<protocol::Flushed>(&message);
  if (flushed && !resuming && move_context_.leaving.contains(rank)) {
    move_context_.leaving.at(rank)->feed([counts = *flushed](move::Source& source, Instant now) {
      source.on_flushed(counts.channels, counts.control_messages, now);
    });
  }
}

void Moves::on_rank_change(Rank rank) {
  local_survey_.start();
  move_context_.on_change();
  if (move_context_.leaving.contains(rank)) move_context_.leaving.at(rank)->on_rank_change();
  if (move_context_.hosts(rank)) return;
  if (move_context_.ranks.notes_of_exited().contains(rank) && move_context_.ranks.find(rank))
    move_context_.stores.on_exited(rank);
  move_context_.unanswered_resumes.erase(rank);
  move_context_.memory.forget(rank);
}

void Moves::describe(protocol::NodeReport& report) const {
  report.stores = move_context_.stores.reports();
  report.cordon = move_context_.cordon;
  report.drain_under_way = std::ranges::any_of(tasks_, &DrainDriver::is_drain);
  report.stalls_ready = stalls_ready();
  report.drain_estimate = forecast_.estimate();
  report.disks = image::own_disk_identity();
  report.placements_taken = move_context_.placements_taken;
  std::vector<Rank> running;
  for (const protocol::RankReport& rank : report.ranks) {
    if (!rank.exited) running.push_back(rank.rank);
  }
  report.largest_group = protocol::largest_group(move_context_.context.spec, running);
  report.free_slots = bookings_.free_slots();
  report.free_memory_bytes = bookings_.free_memory_bytes();
  for (const auto& [rank, outgoing] : move_context_.leaving) {
    if (!move_context_.hosts(rank) || outgoing->finished()) continue;
    report.moves.emplace_back(outgoing->report()).memory_bytes = outgoing->progress().memory_bytes;
  }
  // A failed move stays listed until its source answers. If the source has died, the root can then
  // name the move.
  for (const auto& [id, incoming] : incoming_) {
    if (!incoming.adopted() && !incoming.finished()) report.moves.push_back(incoming.report());
  }
}

}  // namespace ferry::agent
