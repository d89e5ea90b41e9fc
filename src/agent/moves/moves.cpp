// Routes the events of a move to this node's role in that move. orders.cpp serves the commands.
#include "agent/moves/moves.h"

#include "agent/boot.h"
#include "agent/tree/suspension_watch.h"
#include "image/disk_identity.h"
#include "protocol/group.h"

namespace ferry::agent {

Moves::Moves(Context& context, Ranks& ranks, Output& output, Tree& tree, LinkBroker& link_broker,
             Commands& commands)
    : move_context_{context, ranks,       output,
                    tree,    link_broker, [this] { advance_.after(0s, [this] { advance(); }); }},
      bookings_(move_context_),
      witness_(context.loop, context.mesh, context.incarnation),
      handover_(move_context_, witness_, seals_, incoming_),
      holds_({context.self, context.incarnation, boot_number(),
              context.spec.agents.launcher == protocol::Launcher::stand_in ||
                  context.spec.agents.launcher == protocol::Launcher::none,
              own_allocation()}),
      advance_(context.loop) {
  move_context_.set_cordon(protocol::Cordon::open);
  context.mesh.subscribe<move::Message>(
      net::Topic::move, [this](NodeId from, const auto& message) { receive(from, message); });
  context.mesh.subscribe<protocol::transfer::Message>(
      net::Topic::transfer, [this](NodeId from, const auto& message) {
        receive(from, message.with_times_shifted(Clock::now().time_since_epoch()));
      });
  move_context_.fences.on_unlocked = [this](const fence::Unlocked& unlocked) {
    if (IncomingTransfer* incoming = find_incoming(unlocked.move))
      incoming->on_unlocked(unlocked.rank);
  };
  move_context_.fences.on_shared = [this](const fence::Shared& shared) {
    if (const LeavingRank* leaving = find_leaving(shared.move, shared.rank))
      leaving->release_locks();
  };
  context.mesh.subscribe<move::SignalMessage>(
      net::Topic::late_signals, [this](NodeId from, const auto& message) {
        std::visit([&](const auto& kind) { receive(from, kind); }, message);
      });
  context.mesh.subscribe<drain::RecallMessage>(
      net::Topic::recall, [this](NodeId from, const auto& message) {
        std::visit([&](const auto& kind) { receive(from, kind); }, message);
      });
  move_context_.on_copy_given_up = [this](std::uint64_t copy) { seals_.on_copy_given_up(copy); };
  move_context_.awaits_return_of = [this](Rank rank) {
    return std::ranges::any_of(
        tasks_, [rank](const DrainDriver& task) { return task.machine().awaits_return_of(rank); });
  };
  move_context_.arriving_ranks = [this] {
    std::set<Rank> arriving;
    for (const auto& [id, incoming] : incoming_) {
      for (const protocol::MoveReport& report : incoming.reports()) arriving.insert(report.rank);
    }
    return arriving;
  };
  commands.subscribe<move::Order>(
      net::Topic::drain, [this](Caller caller, const auto& order) { execute(caller, order); });
}

void Moves::advance() {
  std::erase_if(incoming_, [](const auto& entry) { return entry.second.finished(); });
  exited_rank_receivers_.remove_if(
      [](const ExitedRankReceiver& receiver) { return receiver.finished(); });
  move_context_.partings.advance();
  tasks_.remove_if([](DrainDriver& task) { return task.advance(); });
  if (std::ranges::none_of(tasks_, &DrainDriver::cancelled)) {
    for (net::Task& done : std::exchange(on_cancelled_, {}))
      move_context_.tree.when_root_knows(std::move(done));
  }
  if (std::exchange(reported_stalls_, stalls_ready()) != stalls_ready())
    move_context_.tree.report_now();
  move_context_.throttle->set_rate(find_cap());
  move_context_.late_warning.advance(find_standing());
  std::size_t frozen = 0;
  bool replays = false;
  for (const auto& [rank, transfer] : move_context_.leaving) {
    const LeavingRank& leaving = transfer->ranks().at(rank);
    frozen += leaving.has_flushed() ? 1 : 0;
    replays |= leaving.replay().needs_cpus_at_once();
  }
  cpu_share_.set_ranks(frozen, replays && frozen == 0 ? move_context_.running_ranks() : 0);
  if (std::exchange(was_busy_, is_busy()) && !was_busy_) move_context_.memory.trim_heap();
}

// All that leaves the node shares one cap, in bytes a second.
std::uint64_t Moves::find_cap() {
  if (const DrainDriver* task = find_drain(); task != nullptr && task->is_before_deadline())
    return task->bytes_per_second();
  std::uint64_t lowest_cap = 0;
  for (const DrainDriver& task : tasks_) {
    const std::uint64_t cap = task.bytes_per_second();
    if (cap > 0 && (lowest_cap == 0 || cap < lowest_cap)) lowest_cap = cap;
  }
  return lowest_cap;
}

LateWarning::Standing Moves::find_standing() {
  using enum LateWarning::Standing;
  if (move_context_.ended || move_context_.running_ranks() == 0) return empty;
  const DrainDriver* task = find_drain();
  if (task == nullptr) return move_context_.leaving.empty() ? given_up : leaving;
  return task->machine().is_held_up() ? held_up : leaving;
}

std::uint32_t Moves::stalls_ready() const {
  std::uint32_t ready = protocol::all_stalls;
  for (const DrainDriver& task : tasks_) ready = std::min(ready, task.stalls_ready());
  return ready;
}

bool Moves::is_busy() const {
  return !move_context_.leaving.empty() || has_arrivals();
}

bool Moves::has_arrivals() const {
  return std::ranges::any_of(incoming_,
                             [](const auto& entry) { return !entry.second.reports().empty(); });
}

void Moves::end() {
  move_context_.ended = true;
  for (DrainDriver& task : tasks_) task.on_job_end();
  for (auto& [id, incoming] : incoming_) incoming.abort({move::job_is_ending});
  move_context_.partings.on_job_end();
}

void Moves::rescue_output() {
  close();
  if (!output_rescue_) output_rescue_.emplace(move_context_);
}

void Moves::receive(NodeId from, const move::Message& message) {
  if (const auto* body = std::get_if<move::ToSource>(&message.body)) {
    OutgoingTransfer* outgoing = find_outgoing(message.move);
    if (outgoing == nullptr) return close_stray(from, message.move, *body);
    if (const auto* word = std::get_if<move::FromWitness>(body))
      outgoing->feed([from, word = *word](Source& source, Instant now) {
        source.hear_witness(from, word, now);
      });
  }
  const auto* order = std::get_if<move::ToDestination>(&message.body);
  if (IncomingTransfer* incoming = order ? find_incoming(message.move) : nullptr) {
    incoming->feed([from, order = *order](Destination& destination, Instant now) {
      destination.hear_witness(from, order, now);
    });
  }
  witness_.receive(from, message);
}

void Moves::receive(NodeId from, const protocol::transfer::Message& message) {
  const auto deliver = [from, message](auto& machine, Instant now) {
    machine.receive(from, message, now);
  };
  if (OutgoingTransfer* outgoing = find_outgoing(message.id)) return outgoing->feed(deliver);
  if (IncomingTransfer* incoming = find_incoming(message.id)) return incoming->feed(deliver);
  if (const auto* body = std::get_if<move::ToSource>(&message.body))
    return close_stray(from, message.id, *body);
  if (move_context_.ended || !opens_transfer(message, move_context_.context.spec.rank_count()))
    return;
  for (auto& [id, earlier] : incoming_) earlier.make_way_for(message);
  incoming_.try_emplace(message.id, move_context_, bookings_, from, message);
}

void Moves::close_stray(NodeId from, move::MoveId id, const move::ToSource& message) {
  if (const auto reply = move::answer_stray(move_context_.context.incarnation, from, id, message))
    move_context_.send(*reply);
}

void Moves::receive(NodeId from, const move::LateSignals& late) {
  for (const auto& [id, incoming] : incoming_) {
    const bool is_arriving =
        std::ranges::count(incoming.reports(), late.rank, &protocol::MoveReport::rank) > 0;
    if (is_arriving) return;  // the source repeats them
  }
  const move::SignalMessage receipt =
      move::SignalReceipt{late.move, late.rank, late.epoch, late_signals_.deliver(late)};
  move_context_.context.mesh.send(from, net::Topic::late_signals, receipt);
}

void Moves::receive(NodeId, const move::SignalReceipt& receipt) {
  if (LeavingRank* leaving = find_leaving(receipt.move, receipt.rank)) leaving->on_receipt(receipt);
}

OutgoingTransfer* Moves::find_outgoing(move::MoveId id) const {
  const auto found = move_context_.outgoing.find(id);
  return found != move_context_.outgoing.end() ? found->second : nullptr;
}

LeavingRank* Moves::find_leaving(move::MoveId id, Rank rank) const {
  OutgoingTransfer* outgoing = find_outgoing(id);
  return outgoing != nullptr ? outgoing->find(rank) : nullptr;
}

IncomingTransfer* Moves::find_incoming(move::MoveId id) {
  const auto found = incoming_.find(id);
  return found != incoming_.end() ? &found->second : nullptr;
}

void Moves::on_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream> stream) {
  if (ticket == path_probe_ticket) return probe_sink_.take(std::move(stream));
  if (ticket == exited_rank_ticket) {
    exited_rank_receivers_.emplace_back(move_context_, std::move(stream));
    return;
  }
  for (auto& [id, incoming] : incoming_) {
    if (stream) incoming.link().offer(caller, ticket, stream);
  }
}

void Moves::on_rank_message(Rank rank, const protocol::FromRank& message) {
  if (const auto* addresses = std::get_if<protocol::CounterAddresses>(&message))
    move_context_.counter_addresses[rank] = *addresses;
  const bool resuming = move_context_.ranks.is_resuming(rank);
  if (const auto* resumed = std::get_if<protocol::Resumed>(&message); resumed && resuming) {
    move_context_.ranks.note_resumed(rank);
    for (auto& [id, incoming] : incoming_) incoming.on_resumed(rank, *resumed);
  }
  const auto* flushed = std::get_if<protocol::Flushed>(&message);
  if (flushed && !resuming && move_context_.leaving.contains(rank)) {
    move_context_.leaving.at(rank)->feed([rank, counts = *flushed](Source& source, Instant now) {
      source.on_flushed(rank, counts.channels, counts.control_messages, now);
    });
  }
}

void Moves::on_rank_change(Rank rank) {
  local_survey_.start();
  seals_.on_rank_change();
  move_context_.partings.advance();
  move_context_.on_change();
  if (move_context_.leaving.contains(rank))
    move_context_.leaving.at(rank)->find(rank)->work().check_unchanged();
  if (move_context_.hosts(rank)) return;
  if (move_context_.ranks.notes_of_exited().contains(rank) && move_context_.ranks.find(rank))
    move_context_.stores.on_exited(rank);
  move_context_.memory.forget(rank);
}

void Moves::describe(protocol::NodeReport& report) const {
  report.stores = move_context_.stores.reports();
  report.cordon = move_context_.cordon;
  report.drain_under_way = std::ranges::any_of(
      tasks_, [](const DrainDriver& task) { return task.is_drain() && !task.machine().done(); });
  report.awaits_machine = std::ranges::any_of(
      tasks_, [](const DrainDriver& task) { return task.machine().awaits_machine(); });
  if (report.cordon == protocol::Cordon::drained)
    report.disk_copy = move_context_.stores.departures()->last_copy();
  report.is_rolled = move_context_.is_rolled;
  report.stalls_ready = stalls_ready();
  report.drain_estimate = forecast_.estimate();
  report.disks = image::own_disk_identity();
  report.drain_progress = gauge_.read(move_context_, Clock::now());
  report.placements_taken = move_context_.placements_taken;
  std::vector<Rank> running;
  for (const protocol::RankReport& rank : report.ranks) {
    if (!rank.exited) running.push_back(rank.rank);
  }
  report.largest_group = protocol::largest_group(move_context_.context.spec, running);
  report.free_slots = bookings_.free_slots();
  report.free_memory_bytes = bookings_.free_memory_bytes();
  for (const auto& [rank, outgoing] : move_context_.leaving) {
    if (!move_context_.hosts(rank) || outgoing->machine().has_ended(rank)) continue;
    report.moves.emplace_back(outgoing->machine().report(rank)).memory_bytes =
        outgoing->find(rank)->memory_bytes();
  }
  for (const auto& [id, incoming] : incoming_)
    std::ranges::copy(incoming.reports(), std::back_inserter(report.moves));
}

}  // namespace ferry::agent
