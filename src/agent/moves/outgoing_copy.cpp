// A leaving rank from its pre-copy to the end of its copy. outgoing.cpp has the rest.
#include "agent/moves/outgoing.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {

using move::RetryPolicy;
using enum LinkBroker::MtuDetector::CopySample;

namespace {

RetryPolicy policy_after(const Error& copy_error, RetryPolicy if_lasting) {
  if (net::is_hang(copy_error)) return RetryPolicy::none;  // another attempt would wait as long
  return copy_error.transient ? RetryPolicy::try_later : if_lasting;
}

}  // namespace

void Outgoing::act(Source::Precopy) {
  using Tracking = image::Checkpointer::Tracking;
  meter_->yielding = true;
  meter_->shares_cpus = !has_spare_cpus(move_context_);
  precopy_began_ = Clock::now();
  watch_copy();
  worker_.run(
      [worker_state = worker_state_] {
        return worker_state->checkpointer->send_ahead(
            worker_state->streams, worker_state->precopy_progress, Tracking::if_possible);
      },
      [this](const Result<>& sent) {
        meter_->yielding = meter_->shares_cpus = false;
        if (!sent) return fail_copy(sent.error());
        log_info("{}: pre-copy has sent its pages; waiting for the common freeze", log_.subject());
        feed([](Source& source, Instant now) { source.on_precopied(now); });
      });
}

void Outgoing::act(Source::Flush) {
  flush_sent_ = true;
  move_context_.link_broker.hold(rank());
  move_context_.ranks.hold_signals(rank());
  signals_seen_ = move_context_.tree.signals();
  move_context_.ranks.tell(rank(), protocol::Flush{});
  // Without an MPI process there is no link. One that starts now reads the Flush, and ends the
  // move.
  if (!began_with_mpi_) feed([](Source& source, Instant now) { source.on_flushed(0, 0, now); });
}

void Outgoing::act(Source::Freeze) {
  tie_sharing_ranks();
  wait_for_group(GroupStep::flushing);
}

void Outgoing::stop() {
  worker_.run([worker_state = worker_state_] { return worker_state->checkpointer->stop(); },
              [this](const Result<>& stopped) {
                stopped ? wait_for_group(GroupStep::stopped) : refuse(stopped.error());
              });
}

void Outgoing::capture() {
  if (const Result<> whole = check_no_holder_stays(); !whole) return refuse(whole.error());
  worker_.run(
      [worker_state = worker_state_, ranks = neighbours(),
       writers = file_check_.neighbours()]() -> Result<> {
        const auto survey = std::make_shared<image::HostSurvey>(ranks);
        image::NfsWriters nfs(writers, image::NfsAttributes::current);
        worker_state->checkpointer->set_survey(survey);
        FERRY_TRY(worker_state->checkpointer->freeze());
        worker_state->shared_files = worker_state->checkpointer->shared_files(nfs);
        return {};
      },
      [this](const Result<>& frozen) {
        if (!frozen) return refuse(frozen.error());
        check_frozen_files();
        feed([](Source& source, Instant now) { source.on_frozen(now); });
      });
}

// The check runs during the copy.
void Outgoing::check_frozen_files() {
  if (!machine().outcome().reason.empty()) return;
  check_files([this] {
    files_cleared_ = true;
    await_companions_if_sent();
  });
}

void Outgoing::act(Source::Copy) {
  if (!began_with_mpi_) move_context_.ranks.hear_all(rank());
  if (!move_context_.hosts(rank()) || rank_has_mpi() != began_with_mpi_) return on_rank_change();
  output_packed_ = true;
  agent_state_ = {move_context_.ranks.find(rank())->stage, move_context_.output.pack(rank()),
                  move_context_.link_broker.known_peers(rank()), signals_seen_};
  agent_state_.program = move_context_.ranks.find(rank())->program;
  agent_state_.peak_memory_bytes = move_context_.memory.needs_of(rank(), 0).peak_bytes;
  pass_local_files(LocalTransfer::Step::captured, [this] { send_state(); });
}

void Outgoing::send_state() {
  watch_copy();
  worker_.run(
      [worker_state = worker_state_, survey = std::make_shared<image::HostSurvey>(neighbours())] {
        worker_state->checkpointer->set_survey(survey);
        return worker_state->checkpointer->send(worker_state->streams,
                                                [&] { worker_state->are_files_accepted = true; });
      },
      [this](const Result<>& sent) {
        if (!sent) return fail_copy(sent.error());
        state_sent_ = true;
        log_info("{}: the state is sent; waiting for {}", log_.subject(),
                 files_cleared_ ? "the destination" : "other nodes to answer about its files");
        await_companions_if_sent();
      });
}

void Outgoing::await_companions_if_sent() {
  if (state_sent_ && files_cleared_) wait_for_group(GroupStep::sent);
}

// The destination cannot report Ready without the agent's state. That state is sent only after the
// rank's own fence is up, because the fences of other ranks must wait for this move once the rank
// is packed.
void Outgoing::send_agent_state() {
  agent_state_.fences = move_context_.fences.pack(rank());
  agent_state_.written_by_other_ranks = file_check_.written_by_other_ranks();
  worker_.run(
      [worker_state = worker_state_, agent_state = std::move(agent_state_)] {
        return write_encoded(*worker_state->streams.front(), agent_state);
      },
      [this](const Result<>& sent) {
        if (!sent) return fail_copy(sent.error());
        awaited_step_ = GroupStep::ready;
        follow_group();
      });
}

void Outgoing::fail_copy(const Error& error) {
  if (meter_->first_break > Meter::Break::cancelled_by_copy) return await_explanation(error);
  if (has_rank_exited()) {
    own_copy_failure_ = {"the rank exited", RetryPolicy::rank_exited};
  } else {
    own_copy_failure_ = {"the copy failed at the source: " + error.message,
                         policy_after(error, RetryPolicy::mend_at_source)};
  }
  abort(own_copy_failure_->first, own_copy_failure_->second);
}

// Waits a moment before the abort. A destination that has failed breaks the streams first, and
// sends its reason afterwards. If it has died instead, the heartbeat shows that at once.
void Outgoing::await_explanation(const Error& error) {
  if (error.error_number == ETIMEDOUT && abort_on_blackhole(timed_out)) return;
  if (heartbeat_) heartbeat_->beat_now();
  copy_timer_.after(timeouts::copy_failure_reason, [this, error] {
    abort_for_stream("the copy failed: " + error.message,
                     policy_after(error, RetryPolicy::try_elsewhere));
  });
}

bool Outgoing::abort_on_blackhole(MtuDetector::CopySample sample) {
  if (!machine().outcome().reason.empty()) return false;
  if (!move_context_.link_broker.on_copy_sample(mtu_state_, sample)) return false;
  abort("the copy timed out while small packets passed; check the MTU", RetryPolicy::try_later);
  return true;
}

// Keeps watching after the last byte is written, because that byte may still be lost.
void Outgoing::watch_copy() {
  copy_timer_.every(timeouts::copy_sample_interval, [this] {
    const bool is_losing = machine().phase() < protocol::MovePhase::commit &&
                           std::ranges::any_of(worker_state_->streams, &Stream::is_losing);
    if (abort_on_blackhole(mtu_state_.sample(is_losing, meter_->bytes))) return;
    // A copy that fills the link can delay its own heartbeat, so progress counts as a heartbeat.
    if (meter_->unthrottled_bytes.exchange(0) < mebibyte) return;
    feed([](Source& source, Instant now) { source.on_heartbeat(now); });
  });
}

}  // namespace ferry::agent
