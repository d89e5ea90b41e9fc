#include "agent/moves/destination/incoming_transfer.h"

#include <ranges>

#include "agent/moves/rank_profile.h"
#include "base/overloaded.h"

namespace ferry::agent {
namespace {

using Step = Destination::Step;

const char* hold_point_of(const protocol::transfer::Message& message) {
  const auto* word = std::get_if<move::FromDestination>(std::get_if<move::ToSource>(&message.body));
  if (word == nullptr) return "";
  return std::visit(Overloaded{
                        [](move::Ready) { return "destination.commit"; },
                        [](move::RequestCommit) { return "destination.request"; },
                        [](move::Committed) { return "destination.resume"; },
                        [](move::Running) { return "destination.running"; },
                        [](const auto&) { return ""; },
                    },
                    word->news);
}

const char* hold_point_of(Step step) {
  if (step == Step::receive) return "destination.copy";
  if (step == Step::check) return "arrival.check";
  return step == Step::run ? "destination.resume" : "";
}

}  // namespace

IncomingTransfer::IncomingTransfer(MoveContext& node, Bookings& bookings, NodeId source,
                                   const protocol::transfer::Message& prepare)
    : Driver(node.context.loop, move::Destination::Plan{prepare.id, source, node.issue_voter_id()},
             prepare, node.timing, Clock::now()),
      context_{node, bookings, machine(), [this](Event event) { feed(std::move(event)); }} {}

void IncomingTransfer::abort(const move::Failure& failure) {
  feed([why = move::Failure{context_.name_here(failure.reason), failure.retry_policy}](
           Destination& destination, Instant now) { destination.abort(why, now); });
}

void IncomingTransfer::make_way_for(const protocol::transfer::Message& prepare) {
  feed([prepare = protocol::transfer::Message{.id = prepare.id, .groups = prepare.groups},
        why = context_.name_here(protocol::transfer::has_moved_on)](
           Destination& destination, Instant now) { destination.make_way_for(prepare, why, now); });
}

void IncomingTransfer::on_unlocked(Rank rank) {
  if (ranks_.contains(rank)) ranks_.at(rank).on_unlocked();
  feed([rank](Destination& destination, Instant) { destination.on_source_unlocked(rank); });
}

void IncomingTransfer::on_resumed(Rank rank, const protocol::Resumed& resumed) {
  if (ranks_.contains(rank)) ranks_.at(rank).on_resumed(resumed);
}

void IncomingTransfer::perform(Action& action) {
  has_news_ = true;
  std::visit([this](const auto& kind) { act(kind); }, action);
}

void IncomingTransfer::on_rest() {
  if (std::exchange(has_news_, false) || machine().done()) context_.node.on_change();
}

// The command ends with Running, and a status that follows it must show the new pids.
void IncomingTransfer::act(const protocol::transfer::Send& send) {
  const auto* word =
      std::get_if<move::FromDestination>(std::get_if<move::ToSource>(&send.message.body));
  if (word != nullptr && std::holds_alternative<move::Running>(word->news))
    context_.node.tree.send_waiting_report();
  context_.node.context.mesh.send(send.to, net::Topic::transfer, send.message);
}

// Ranks may drop out during the measurement.
template <class Item>
void IncomingTransfer::measure_and_book(std::vector<Item> items) {
  context_.bookings.measure_for(
      items, [this, items, alive = lifetime_.watch()](const auto& measured) mutable {
        if (alive.has_ended()) return;
        std::erase_if(items, [this](const Item& it) { return discarded_.contains(it.rank); });
        if (!items.empty()) finish_booking(items, measured);
      });
}

void IncomingTransfer::act(const Destination::Book& book) {
  std::vector<Bookings::Request> requests;
  for (const Rank rank : book.ranks) {
    const move::MemoryNeeds& needs = machine().needs(rank).memory;
    log_info("{}: asks for a slot and {} MiB", context_.subject(rank), needs.bytes / mebibyte);
    requests.push_back({rank, needs, machine().roster().member(rank).oversubscribes});
  }
  measure_and_book(std::move(requests));
}

void IncomingTransfer::finish_booking(std::span<const Bookings::Request> requests,
                                      const Bookings::Measurement& measured) {
  const Bookings::Refusals refusals =
      context_.bookings.book(machine().plan().id, requests, measured);
  for (const Rank rank : requests | std::views::transform(&Bookings::Request::rank)) {
    if (!refusals.contains(rank)) ranks_.try_emplace(rank, context_, rank);
  }
  feed([refusals](Destination& destination, Instant now) {
    for (const auto& [rank, refusal] : refusals) destination.drop(rank, refusal, now);
    destination.on_booked(now);
  });
}

void IncomingTransfer::act(const Destination::BookExtras& book) {
  std::vector<Bookings::Arrival> arrivals;
  for (const Rank rank : book.ranks) {
    const image::Restorer& restorer = *ranks_.at(rank).work().state->restorer;
    arrivals.push_back({rank, restorer.pid(), restorer.file_memory_bytes()});
  }
  measure_and_book(std::move(arrivals));
}

void IncomingTransfer::finish_booking(std::span<const Bookings::Arrival> arrivals,
                                      const Bookings::Measurement& measured) {
  Bookings::Extras extras = context_.bookings.add_extras(machine().plan().id, arrivals, measured);
  room_for_files_ = extras.room_for_files;
  move::Prepared prepared{.streams_max = extras.streams_max,
                          .takes_wide_lanes = extras.takes_wide_lanes};
  for (const Rank rank : arrivals | std::views::transform(&Bookings::Arrival::rank)) {
    ArrivalWork& work = ranks_.at(rank).work();
    Bytes disks = work.state->restorer->disks();
    work.finding = {
        rank,           work.state->restorer->warning(),        extras.twin_obstacles[rank],
        !disks.empty(), work.state->restorer->lacks_software(), cpus_digest()};
    work.report_finding();
    if (!disks.empty()) prepared.disks = std::move(disks);
  }
  feed([prepared, refusals = extras.refusals](Destination& destination, Instant now) {
    for (const auto& [rank, refusal] : refusals) destination.drop(rank, refusal, now);
    destination.on_prepared(prepared, now);
  });
}

void IncomingTransfer::act(Destination::Work work) {
  ArrivingRank& arriving = ranks_.at(work.rank);
  if (work.step == Step::get_ready) arriving.get_ready();
  if (work.step == Step::receive) arriving.receive(link_.pool(), room_for_files_);
  if (work.step == Step::publish) arriving.publish();
  if (work.step == Step::check) arriving.check();
  if (work.step == Step::run) arriving.run();
}

void IncomingTransfer::act(const Destination::Discard& discard) {
  if (!discard.reason.ends_with(protocol::transfer::has_moved_on)) {
    log_warning("{}: not taken: {}", context_.subject(discard.rank),
                discard.reason.empty() ? "the source has ended the move" : discard.reason);
  }
  discarded_.insert(discard.rank);
  if (ranks_.contains(discard.rank)) ranks_.at(discard.rank).discard();
}

void IncomingTransfer::act(const Destination::StopJob& stop) {
  for (const Rank rank : machine().roster().going_ranks()) ranks_.at(rank).keep_files();
  const MoveContext& node = context_.node;
  node.tree.stop_job(
      {protocol::exit_stopped_by_ferry,
       fmt::format("rank {} failed in the resume phase on node {}, having left node {}: {}",
                   stop.rank, node.name_of(node.context.self),
                   node.name_of(machine().plan().source), stop.reason)});
}

protocol::MoveReport IncomingTransfer::report(Rank rank) const {
  return {rank, machine().plan().source, context_.node.context.self,
          std::max(link_.source_phase(), machine().move().phase())};
}

std::vector<protocol::MoveReport> IncomingTransfer::reports() const {
  std::vector<protocol::MoveReport> all;
  if (finished()) return all;
  for (const Rank rank : machine().listed_ranks()) {
    if (!has_adopted(rank)) all.push_back(report(rank));
  }
  return all;
}

std::string_view IncomingTransfer::hold_point_before(const Action& action) const {
  return std::visit(
      Overloaded{
          [](const Destination::Book&) { return "destination.prepare"; },
          [](Destination::Work work) { return hold_point_of(work.step); },
          [](const protocol::transfer::Send& send) { return hold_point_of(send.message); },
          [](const move::Send& send) {
            const auto* body = std::get_if<move::ToWitness>(&send.message.body);
            return std::get_if<move::RequestCommit>(body) ? "destination.request" : "";
          },
          [](const auto&) { return ""; },
      },
      action);
}

std::string IncomingTransfer::describe_parties() const {
  return context_.node.describe_parties(report(machine().listed_ranks().front()),
                                        machine().move().witness());
}

}  // namespace ferry::agent
