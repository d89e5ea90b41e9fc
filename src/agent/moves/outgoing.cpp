// outgoing_streams.cpp has the connections, outgoing_copy.cpp the steps from the pre-copy to the
// end of the copy, outgoing_files.cpp the passes of local files, and outgoing_group.cpp the waits
// for other moves.
#include "agent/moves/outgoing.h"

#include "base/log.h"
#include "base/overloaded.h"
#include "base/refusal.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {

using move::RetryPolicy;

// The root learns of a move from its destination. A source that is deeper in the tree than this
// reports its free slot only with the next heartbeat. So a move needs no more messages in a large
// job than in a small job.
constexpr std::size_t prompt_report_hops_max = 2;

namespace {}  // namespace

Outgoing::Outgoing(MoveContext& move_context, Source::Plan plan, AcceptedLosses accepted,
                   fence::NodeList node_list, std::shared_ptr<protocol::drain::MoveGroup> group)
    : Driver(move_context.context.loop, Source(std::move(plan), move_context.timing, Clock::now())),
      move_context_(move_context),
      log_(
          fmt::format("rank {} to {}", rank(), move_context.name_of(machine().plan().destination))),
      file_check_(move_context, machine().plan(), std::move(node_list), accepted, *group),
      group_(std::move(group)),
      path_timer_(move_context.context.loop),
      copy_timer_(move_context.context.loop),
      hang_timer_(move_context.context.loop),
      worker_(move_context.context.loop) {
  worker_state_->process = move_context.ranks.process(rank());
  worker_state_->accepted = std::move(accepted);
  local_ = find_local_transfer();
  move_context_.leaving[rank()] = this;
}

Outgoing::~Outgoing() {
  move_context_.leaving.erase(rank());
  close_streams();
  worker_state_->may_release_locks.release();
  worker_.run([worker_state = std::move(worker_state_)] {});
}

void Outgoing::proceed() {
  feed([](Source& source, Instant now) { source.proceed(now); });
}

void Outgoing::keep_waiting() {
  feed([](Source& source, Instant now) { source.keep_waiting(now); });
}

void Outgoing::abort(std::string reason, RetryPolicy retry_policy) {
  feed([=](Source& source, Instant now) { source.abort(reason, retry_policy, now); });
}

void Outgoing::abort_for_exit() {
  abort("the rank exited", RetryPolicy::rank_exited);
}

bool Outgoing::rank_has_mpi() const {
  const auto report = move_context_.ranks.find(rank());
  return report && has_mpi_process(report->stage);
}

// The main process, and whether a flush is needed, were settled when the move began.
void Outgoing::on_rank_change() {
  if (!move_context_.hosts(rank())) return abort_for_exit();
  if (rank_has_mpi() == began_with_mpi_) return;
  refuse({.message = began_with_mpi_ ? "its MPI program has ended" : "its MPI program has started",
          .transient = true});
}

// Any step fails when the process ends, often before its keeper has reported that.
bool Outgoing::has_rank_exited() const {
  const auto process = move_context_.ranks.process(rank());
  return !process || process->is_ending();
}

void Outgoing::perform(Action& action) {
  log_.update(machine().phase(), outcome(), false);
  std::visit([this](auto& kind) { act(kind); }, action);
}

void Outgoing::on_rest() {
  report_to_group();
  log_.update(machine().phase(), outcome(), machine().done());
  if (machine().done() && machine().outcome().arrived()) file_check_.lift_fence();
  if (machine().done()) worker_state_->may_release_locks.release();
  if (machine().done() && doubts_other_paths())
    move_context_.link_broker.paths().keep_state_on_listed_address();
  if (heartbeat_ && machine().outcome().reason.empty()) heartbeat_->announce(machine().phase());
  move_context_.on_change();
}

void Outgoing::act(const move::Send& send) {
  if (std::get_if<move::Invite>(std::get_if<move::ToWitness>(&send.message.body))) {
    log_info("{}: asks {} to be the witness", log_.subject(), move_context_.name_of(send.to));
  }
  move_context_.send(send);
}

void Outgoing::act(Source::Inspect) {
  if (!worker_state_->process) return abort_for_exit();
  if (const AbandonedWork& earlier = move_context_.abandoned_departures[rank()];
      !earlier.state.has_ended()) {
    // The file system may just have returned, so the work gets as long to end as a thaw does.
    const Instant began = first_counters_.read_at;
    if (Clock::now() >= std::max(earlier.awaited_until, began + timeouts::thaw_of_abandoned_rank))
      return refuse(earlier.error);
    return hang_timer_.after(timeouts::abandoned_work_poll_interval,
                             [this] { act(Source::Inspect{}); });
  }
  checkpointer_ = worker_state_->checkpointer =
      std::make_shared<image::Checkpointer>(*worker_state_->process, worker_state_->accepted,
                                            move_context_.memory.gauge(), local_->files);
  worker_.run(
      [worker_state = worker_state_, dry_run = machine().plan().dry_run, ranks = neighbours(),
       writers = file_check_.neighbours()]() -> Result<> {
        worker_state->checkpointer->set_neighbours(ranks);
        worker_state->manifest = FERRY_TRY(worker_state->checkpointer->inspect());
        worker_state->shared_files = worker_state->checkpointer->shared_files(writers);
        return dry_run ? worker_state->checkpointer->try_capture() : Result<>();
      },
      [this](const Result<>& inspected) {
        if (!inspected) return refuse(inspected.error());
        report_inspection();
      });
}

void Outgoing::report_inspection() {
  if (!machine().preparing()) return;
  memory_bytes_ = worker_state_->manifest.memory_bytes;
  log_info("{}: inspected; it needs {} MiB", log_.subject(), memory_bytes_ / mebibyte);
  Result<move::MemoryNeeds> needs = reserve_memory();
  if (!needs) return abort(needs.error().message, RetryPolicy::wait_for_turn);
  needs->bytes += move_context_.output.memory_to_unpack(rank());
  check_files([this, needs = *needs] {
    feed([needs, manifest = worker_state_->manifest](Source& source, Instant now) {
      source.on_inspected(needs, manifest.requirements, now);
    });
  });
}

void Outgoing::check_files(const net::Task& on_cleared) {
  std::set<NodeId> destinations;
  for (const auto& [rank, other] : move_context_.leaving)
    destinations.insert(other->report().destination);
  file_check_.start(worker_state_->shared_files, std::move(destinations),
                    [this, on_cleared](const Result<>& checked) {
                      checked ? on_cleared() : refuse(checked.error());
                    });
}

void Outgoing::refuse(const Error& obstacle) {
  if (has_rank_exited()) return abort_for_exit();
  if (net::is_hang(obstacle)) return abort(obstacle.message, RetryPolicy::none);
  found_child_ = obstacle.kind == ErrorKind::child_process;
  // The commands before and after an MPI program come and go.
  const bool may_pass = obstacle.transient || !began_with_mpi_;
  abort(obstacle.message, may_pass ? RetryPolicy::wait : RetryPolicy::remove_obstacle);
}

void Outgoing::act(Source::ResumeAtSource) {
  file_check_.lift_fence();
  close_streams();
  hang_timer_.after(timeouts::failed_move_work, [this] { worker_.abandon(); });
  worker_.run([worker_state = worker_state_] {
    if (worker_state->checkpointer) worker_state->checkpointer->thaw();
    worker_state->checkpointer.reset();
  });
  worker_.run([] { return Result<>(); },
              [this](const Result<>& thawed) {
                thawed || !net::is_hang(thawed.error()) ? finish_resume()
                                                        : thaw_beside_hang(thawed.error());
              });
}

void Outgoing::thaw_beside_hang(const Error& hang) {
  log_info("{}: resuming it here, although the work of its move has not ended", log_.subject());
  const bool was_early = outcome().reason.find(hang.message) == std::string::npos;
  move_context_.abandoned_departures[rank()] = {
      worker_state_->lifetime.watch(), hang,
      Clock::now() + (was_early ? timeouts::file_system_hang : 0s)};
  hang_timer_.after(timeouts::thaw_of_abandoned_rank, [this] { finish_resume(); });
  thaw_worker_.emplace(move_context_.context.loop)
      .run(
          [worker_state = worker_state_, weak = checkpointer_] {
            if (const auto checkpointer = weak.lock()) checkpointer->abandon();
            return Result<>();
          },
          [this](const Result<>&) { finish_resume(); });
}

void Outgoing::finish_resume() {
  hang_timer_.cancel();
  if (std::exchange(resumed_here_, true)) return;
  if (flush_sent_) let_run_here();
  feed([](Source& source, Instant now) { source.on_resumed_at_source(now); });
}

void Outgoing::let_run_here() {
  move_context_.fences.stay(rank());
  if (output_packed_) move_context_.output.resume(rank());
  if (move_context_.hosts(rank())) move_context_.resume(rank());
  move_context_.link_broker.release(rank());
  move_context_.signal(rank(), move_context_.ranks.take_held_signals(rank()));
}

void Outgoing::act(Source::KillSourceCopy) {
  const Source::Plan& plan = machine().plan();
  const Location location{plan.destination, plan.from.epoch + 1};
  move_context_.tree.handed_over(rank(), location);
  move_context_.output.forget(rank());
  move_context_.fences.forget(rank());
  move_context_.counter_addresses.erase(rank());
  move_context_.ranks.forget(rank());
  move_context_.link_broker.departed(rank(), location);
  if (move_context_.tree.hops_to_root() <= prompt_report_hops_max) {
    move_context_.tree.report_now();
    tree_messages_ += move_context_.messages_to_root();
  }
  copy_dying_ = true;
  // The destination waits for these locks for as long as it hears from this move.
  if (!worker_state_->shared_files.locked.empty()) worker_.set_time_limit(Duration::max());
  worker_.run(
      // A destination that cannot reach this node gives its locks up after one node timeout.
      [worker_state = worker_state_,
       patience =
           std::min<Duration>(move_context_.timing.node_timeout, timeouts::brief_node_timeout_max) /
           2]() -> Result<bool> {
        return worker_state->checkpointer->unlock(
            [&] { std::ignore = worker_state->may_release_locks.try_acquire_for(patience); });
      },
      [this](const Result<bool>& unlocked) {
        worker_.set_time_limit(timeouts::file_system_hang);
        if (!unlocked.value_or(false)) return;
        announce_unlock();
        hang_timer_.every(move_context_.timing.silence, [this] {
          if (!machine().done()) announce_unlock();
        });
      });
  worker_.run(
      [worker_state = worker_state_] {
        Result<Bytes> signals = worker_state->checkpointer->late_signals();
        worker_state->checkpointer.reset();
        worker_state->process.reset();
        return signals;
      },
      [this](const Result<Bytes>& signals) {
        if (!signals)
          log_warning("{}: its copy here stays: {}", log_.subject(), signals.error().message);
        lost_late_signals_ = !signals;
        if (signals && !signals->empty()) forward(*signals);
      });
  remove_left_store();
}

void Outgoing::on_locks_shared(move::MoveId id) {
  if (id == machine().plan().id) worker_state_->may_release_locks.release();
}

// It is repeated, because a destination that waits for a reader of the file would otherwise blame
// the copy here once this move has ended.
void Outgoing::announce_unlock() {
  ++tree_messages_;
  move_context_.context.mesh.send(machine().plan().destination, net::Topic::fence,
                                  fence::Message(fence::Unlocked{machine().plan().id}));
}

void Outgoing::forward(Bytes signals) {
  const Source::Plan& plan = machine().plan();
  move::LateSignals late{plan.id, rank(), plan.from.epoch + 1, std::move(signals)};
  late_signals_.emplace(move_context_, plan.destination, std::move(late));
}

void Outgoing::on_receipt(const move::SignalReceipt& receipt) {
  if (late_signals_) late_signals_->on_receipt(receipt);
}

bool Outgoing::finished() const {
  return machine().done() && at_rest() && !copy_dying_ &&
         (!late_signals_ || late_signals_->finished());
}

void Outgoing::act(Source::Locate) {
  log_info("{}: no word from the destination; asking the root for the rank", log_.subject());
  tree_messages_ += move_context_.messages_to_root();
  move_context_.tree.locate(rank(), [alive = std::weak_ptr(alive_)](Tree::RankPosition found) {
    const auto self = alive.lock();
    if (!self) return;
    (*self)->feed(
        [=](Source& source, Instant now) { source.on_located(found.location.epoch, now); });
  });
}

move::Outcome Outgoing::outcome() const {
  move::Outcome outcome = machine().outcome();
  // The destination's word of the cancelled streams can overtake the error that cancelled them.
  if (own_copy_failure_ && !outcome.reason.empty() &&
      outcome.retry_policy == RetryPolicy::try_elsewhere)
    std::tie(outcome.reason, outcome.retry_policy) = *own_copy_failure_;
  if (doubts_other_paths() && outcome.retry_policy == RetryPolicy::try_elsewhere)
    outcome.retry_policy = RetryPolicy::try_later;
  outcome.bytes = meter_->bytes;
  const image::ReplayProgress& replay = worker_state_->replay_progress;
  if (worker_state_->precopy_progress.started) outcome.method = move::Method::precopy;
  const bool failed_in_snapshot = twin_plan_ && !outcome.reason.empty() && replay.failure().empty();
  if (replay.has_started || failed_in_snapshot) outcome.method = move::Method::replay;
  outcome.predicted_bytes = replay.predicted_bytes;
  outcome.twin_failure = replay.failure();
  outcome.dirty_tracking = worker_state_->precopy_progress.dirty_tracking;
  outcome.control_messages += tree_messages_ + file_check_.messages();
  if (lost_late_signals_ || (late_signals_ && late_signals_->failed())) {
    outcome.warning += outcome.warning.empty() ? "" : "; ";
    outcome.warning += "a signal that was sent to its old pid may not have reached it";
  }
  return outcome;
}

move::RankProgress Outgoing::progress() const {
  return {rank(), machine().plan().destination, machine().phase(), meter_->bytes, memory_bytes_};
}

std::optional<move::PrecopyState> Outgoing::precopy_state() const {
  const bool began = precopy_began_ != Instant();
  if (!began || !(machine().precopying() || machine().prepared())) return std::nullopt;
  return move::PrecopyState{precopy_began_, meter_->bytes,
                            worker_state_->precopy_progress.unsent_bytes};
}

std::string_view Outgoing::hold_point_before(const Action& action) const {
  return std::visit(Overloaded{
                        [](Source::Inspect) { return "source.prepare"; },
                        [](Source::Precopy) { return "source.pre-copy"; },
                        [](Source::Replay) { return "source.replay"; },
                        [](Source::Flush) { return "source.flush"; },
                        [](Source::Freeze) { return "source.freeze"; },
                        [](Source::Copy) { return "source.copy"; },
                        [](Source::ResumeAtSource) { return "source.resume"; },
                        [](Source::KillSourceCopy) { return "source.resume"; },
                        [](const move::Send& send) {
                          const auto* body = std::get_if<move::ToDestination>(&send.message.body);
                          if (std::get_if<move::Consent>(body)) return "source.commit";
                          return std::get_if<move::Grant>(body) ? "source.grant" : "";
                        },
                        [](const auto&) { return ""; },
                    },
                    action);
}

std::string Outgoing::describe_parties() const {
  return move_context_.describe_parties(report(), machine().witness());
}

}  // namespace ferry::agent
