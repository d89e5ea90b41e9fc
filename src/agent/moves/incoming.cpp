#include "agent/moves/incoming.h"

#include <csignal>

#include "base/log.h"
#include "base/overloaded.h"
#include "base/refusal.h"
#include "base/timeouts/image.h"
#include "base/timeouts/moves.h"
#include "image/borrow.h"

namespace ferry::agent {

Incoming::Incoming(MoveContext& move_context, Bookings& bookings, NodeId source, move::MoveId id,
                   move::Prepare request)
    : Driver(move_context.context.loop, Destination({id, source, move_context.issue_voter_id()},
                                                    move_context.timing, Clock::now())),
      move_context_(move_context),
      bookings_(bookings),
      request_(std::move(request)),
      log_subject_(fmt::format("rank {} from {}", rank(), move_context.name_of(source))),
      timer_(move_context.context.loop),
      worker_(move_context.context.loop) {}

Incoming::~Incoming() {
  worker_state_->lock_news.is_called_off = true;
  cancel_streams();
  worker_.run([worker_state = std::move(worker_state_)] {});
}

void Incoming::receive(NodeId from, const move::ToDestination& message) {
  feed([=](Destination& destination, Instant now) { destination.receive(from, message, now); });
}

void Incoming::on_unlocked() {
  worker_state_->lock_news.source_unlocked = true;
  feed([](Destination& destination, Instant) { destination.on_source_unlocked(); });
}

void Incoming::abort_if_killed() {
  if (!machine().can_commit() || worker_state_->restorer->is_whole()) return;
  apply([this](Destination& destination, Instant now) {
    destination.abort_move({name_here("the rank's new process was killed")}, now);
  });
}

std::string Incoming::name_here(std::string_view problem) const {
  return fmt::format("{}: {}", move_context_.name_of(move_context_.context.self), problem);
}

void Incoming::abort_move(std::string reason) {
  abort_move(Error{std::move(reason)});
}

void Incoming::abort_move(const Error& error) {
  using enum move::RetryPolicy;
  const auto lasting = error.kind == ErrorKind::stale_listing ? look_again : try_elsewhere;
  const move::DestinationAborted why{name_here(error.message),
                                     error.transient ? try_later : lasting,
                                     meter_->first_break == Meter::Break::stream_error};
  feed([=](Destination& destination, Instant now) { destination.abort_move(why, now); });
}

void Incoming::perform(Action& action) {
  std::visit([this](const auto& kind) { act(kind); }, action);
}

void Incoming::on_rest() {
  move_context_.on_change();
}

void Incoming::act(const move::Send& send) {
  move_context_.send(send);
}

void Incoming::act(Destination::Book) {
  log_info("{}: asks for a slot and {} MiB", log_subject_, request_.memory.bytes / mebibyte);
  const auto refusal = bookings_.book(request_);
  booked_ = !refusal;
  if (booked_) move_context_.link_broker.hold(rank());
  feed([refusal](Destination& destination, Instant now) {
    refusal ? destination.abort_move(*refusal, now) : destination.on_booked(now);
  });
}

void Incoming::act(Destination::GetReady) {
  // A copy that is being removed may take the room that this one needs.
  const AbandonedWork& earlier = move_context_.abandoned_arrival;
  const bool is_hung = !earlier.state.has_ended();
  if (is_hung && Clock::now() >= earlier.awaited_until) return abort_move(earlier.error);
  if (is_hung || move_context_.is_discarding()) {
    if (!std::exchange(has_waited_for_discard_, true))
      log_info("{}: waits until an aborted move's files are removed", log_subject_);
    return timer_.after(timeouts::discard_poll_interval, [this] { act(Destination::GetReady{}); });
  }
  auto place = move_context_.ranks.make_host_resources(rank());
  if (!place) return abort_move(place.error());
  worker_state_->host_resources = std::move(place->first);
  worker_state_->host_resources.free_memory = move_context_.memory.gauge();
  worker_state_->host_resources.local_scope = move_context_.local_scope(rank());
  host_ends_ = std::move(place->second);
  const image::Manifest manifest{request_.memory.bytes, request_.requirements};
  worker_.run(
      [worker_state = worker_state_, manifest]() -> Result<> {
        worker_state->restorer =
            FERRY_TRY(image::Restorer::prepare(manifest, std::move(worker_state->host_resources)));
        return {};
      },
      [this](const Result<>& prepared) {
        if (!prepared) return abort_move(prepared.error());
        if (!booked_) return;
        bookings_.assign(rank(), worker_state_->restorer->pid());
        if (auto pidfd = image::open_pidfd(worker_state_->restorer->pid()))
          restore_target_ = std::move(*pidfd);
        const Result<> added =
            bookings_.add_files(rank(), worker_state_->restorer->file_memory_bytes());
        if (!added) return abort_move(added.error());
        const move::Prepared news{worker_state_->restorer->warning(),
                                  worker_state_->restorer->disks(), bookings_.add_twin(rank()),
                                  bookings_.add_streams(rank())};
        feed([news](Destination& destination, Instant now) { destination.on_prepared(now, news); });
      });
}

void Incoming::offer_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream>& stream) {
  const std::optional<StreamPlace> place = place_of(ticket, machine().plan().voter_id);
  if (caller != machine().plan().source || !place) return;
  if (place->count > 0) return take_state_stream(*place, stream);
  if (heartbeat_) return;
  heartbeat_.emplace(move_context_.context.loop, std::move(stream), MoveHeartbeat::Role::echo,
                     [this](const auto& beat) { hear_heartbeat(beat); });
}

void Incoming::take_state_stream(StreamPlace place, std::unique_ptr<Stream>& stream) {
  auto& streams = worker_state_->streams;
  if (streams.empty()) streams.resize(place.count);
  if (streams.size() != place.count || streams[place.index]) return;
  streams[place.index] = metered(std::move(stream), meter_, move_context_.throttle);
  if (std::count(streams.begin(), streams.end(), nullptr) > 0) return;
  feed([](Destination& destination, Instant now) { destination.on_streams_open(now); });
}

void Incoming::hear_heartbeat(const Result<protocol::MovePhase>& beat) {
  if (beat) source_phase_ = *beat;
  feed([beat](Destination& destination, Instant now) {
    if (beat) return destination.on_heartbeat(now);
    destination.on_stream_broken("the stream from the source broke: " + beat.error().message, now);
  });
}

void Incoming::act(Destination::Receive) {
  log_info("{}: prepared; receiving its state", log_subject_);
  const bool gets_copy = booked_ && !worker_state_->restorer->disks().empty();
  worker_.run(
      [worker_state = worker_state_,
       room = gets_copy ? bookings_.room_for_files(rank()) : 0]() -> Result<> {
        FERRY_TRY(worker_state->restorer->receive(worker_state->streams, room));
        worker_state->agent_state =
            FERRY_TRY(read_encoded<AgentRankState>(*worker_state->streams.front()));
        worker_state->lock_news.written_by_other_ranks =
            worker_state->agent_state.written_by_other_ranks;
        return worker_state->restorer->block_lock_calls(
            fence::inodes_of(worker_state->agent_state.fences));
      },
      [this](Result<> received) {
        // A path that has broken or damaged a stream is no better on the next attempt.
        if (!received && meter_->first_break == Meter::Break::stream_error)
          received.error().transient = false;
        if (booked_) unpack(received);
      });
}

void Incoming::unpack(const Result<>& received) {
  const Result<> unpacked =
      received ? move_context_.output.unpack(rank(), worker_state_->agent_state.output) : received;
  if (!unpacked) return abort_move(unpacked.error());
  unpacked_ = true;
  log_info("{}: the process is rebuilt", log_subject_);
  feed([warning = worker_state_->restorer->warning()](Destination& destination, Instant now) {
    destination.on_received(now, warning);
  });
}

void Incoming::act(Destination::Publish) {
  worker_.run([worker_state = worker_state_] { return worker_state->restorer->publish(); },
              [this](const Result<>& published) {
                if (!published) return abort_move(published.error());
                if (!booked_) return;
                feed([needs = worker_state_->restorer->needs_source_locks()](
                         Destination& destination, Instant) { destination.on_published(needs); });
              });
}

void Incoming::act(Destination::Run) {
  log_info("{}: committed", log_subject_);
  worker_.set_time_limit(Duration::max());  // the rank has no other place any more
  if (worker_state_->restorer->needs_source_locks()) share_locks();
  worker_.run(
      [worker_state = worker_state_]() -> Result<> {
        worker_state->process = FERRY_TRY(worker_state->restorer->release(worker_state->lock_news));
        worker_state->warning = worker_state->restorer->warning();
        worker_state->restorer.reset();
        return {};
      },
      [this](const Result<>& released) { released ? adopt() : fail_release(released.error()); });
}

// The word is repeated until the source answers, since a source that misses it keeps its locks.
void Incoming::share_locks() {
  worker_.run(
      [worker_state = worker_state_] {
        return worker_state->restorer->share_locks(worker_state->lock_news);
      },
      [this](const Result<>&) { announce_shared_locks(); });
}

void Incoming::announce_shared_locks() {
  if (worker_state_->lock_news.source_unlocked || adopted_) return;
  ++control_messages_;
  move_context_.context.mesh.send(machine().plan().source, net::Topic::fence,
                                  fence::Message(fence::Shared{machine().plan().id, rank()}));
  timer_.after(timeouts::shared_lock_handover, [this] { announce_shared_locks(); });
}

void Incoming::fail_release(const Error& error) {
  const bool may_have_run = !worker_state_->restorer || worker_state_->restorer->may_have_run();
  feed([why = name_here(error.message), may_have_run](Destination& destination, Instant now) {
    destination.on_release_failed(why, may_have_run, now);
  });
}

void Incoming::adopt() {
  feed([](Destination& destination, Instant now) { destination.on_released(now); });
  const AgentRankState& agent_state = worker_state_->agent_state;
  const protocol::RankReport report{.rank = rank(),
                                    .epoch = request_.epoch,
                                    .pid = worker_state_->process->pid(),
                                    .stage = agent_state.stage,
                                    .program = agent_state.program};
  adopted_ = true;
  log_info("{}: runs here as pid {}, in epoch {}", log_subject_, report.pid, report.epoch);
  move_context_.adopt_store(rank(), worker_state_->process->store());
  booked_ = false;
  bookings_.release(rank());
  const auto missed_signals = move_context_.tree.catch_up(agent_state.signals_seen);
  move_context_.ranks.adopt(report, std::move(worker_state_->process), std::move(host_ends_));
  move_context_.memory.adopt(rank(), agent_state.peak_memory_bytes);
  move_context_.fences.adopt(rank(), agent_state.fences);
  const bool has_mpi = has_mpi_process(report.stage);
  if (has_mpi) move_context_.resume(rank());
  control_messages_ += move_context_.link_broker.arrived(rank(), agent_state.peers);
  move_context_.signal(rank(), missed_signals);
  control_messages_ += move_context_.messages_to_root();  // the report of its arrival
  timer_.after(has_mpi ? timeouts::rank_resume : 0s, [this] { confirm(); });
}

void Incoming::on_resumed(const protocol::Resumed& resumed) {
  if (!adopted_ || machine().settled()) return;
  control_messages_ += 2 * resumed.channels_greeted;  // a hello and a welcome each
  confirm();
}

void Incoming::confirm() {
  timer_.cancel();
  feed([count = control_messages_, warning = worker_state_->warning](
           Destination& destination, Instant now) { destination.on_running(count, now, warning); });
}

void Incoming::act(Destination::Discard) {
  const std::string& reason = machine().abort_reason().reason;
  log_warning("{}: not taken: {}", log_subject_,
              reason.empty() ? "the source has ended the move" : reason);
  if (!std::exchange(booked_, false)) return;
  bookings_.release(rank());
  move_context_.link_broker.release(rank());
  if (unpacked_) move_context_.output.forget(rank());
  timer_.after(timeouts::hang_up_delay, [this] { cancel_streams(); });
  worker_.run([worker_state = worker_state_, discarding = move_context_.begin_discard()] {
    HoldPoint::block("abort.discard");
    worker_state->restorer.reset();
  });
  worker_.run([] { return Result<>(); }, [this](const Result<>&) { host_ends_ = {}; });
  worker_.set_time_limit(timeouts::failed_move_work);
  if (worker_.hang()) abandon_work(*worker_.hang());
}

// The new process must not keep its memory, which is no longer booked, or its locks.
void Incoming::abandon_work(const Error& hang) {
  syscall(SYS_pidfd_send_signal, restore_target_.get(), SIGKILL, nullptr, 0);
  const bool was_early = !machine().abort_reason().reason.ends_with(hang.message);
  move_context_.abandoned_arrival = {move_context_.watch_discard(), hang,
                                     was_early ? move_context_.discard_deadline : Clock::now()};
}

void Incoming::cancel_streams() {
  for (const auto& stream : worker_state_->streams) {
    if (stream) stream->cancel();
  }
}

void Incoming::act(const Destination::StopJob& stop) {
  worker_.run([worker_state = worker_state_] {
    if (worker_state->restorer) worker_state->restorer->keep_files();
  });
  move_context_.tree.stop_job(
      {protocol::exit_stopped_by_ferry,
       fmt::format("rank {} failed in the resume phase on node {}, having left node {}: {}", rank(),
                   move_context_.name_of(move_context_.context.self),
                   move_context_.name_of(report().source), stop.reason)});
}

protocol::MoveReport Incoming::report() const {
  return {rank(), machine().plan().source, move_context_.context.self,
          std::max(source_phase_, machine().phase())};
}

std::string_view Incoming::hold_point_before(const Action& action) const {
  if (std::holds_alternative<Destination::Book>(action)) return "destination.prepare";
  if (std::holds_alternative<Destination::Receive>(action)) return "destination.copy";
  if (std::holds_alternative<Destination::Run>(action)) return "destination.resume";
  const auto* send = std::get_if<move::Send>(&action);
  if (send == nullptr) return "";
  if (std::get_if<move::RequestCommit>(std::get_if<move::ToWitness>(&send->message.body))) {
    return "destination.request";
  }
  const auto* message =
      std::get_if<move::FromDestination>(std::get_if<move::ToSource>(&send->message.body));
  if (message == nullptr) return "";
  return std::visit(Overloaded{
                        [](const move::Ready&) { return "destination.commit"; },
                        [](move::RequestCommit) { return "destination.request"; },
                        [](move::Committed) { return "destination.resume"; },
                        [](const move::Running&) { return "destination.running"; },
                        [](const auto&) { return ""; },
                    },
                    message->news);
}

std::string Incoming::describe_parties() const {
  return move_context_.describe_parties(report(), machine().witness());
}

}  // namespace ferry::agent
