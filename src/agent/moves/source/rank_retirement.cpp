#include "agent/moves/source/rank_retirement.h"

#include "agent/home/store_notes.h"
#include "base/timeouts/moves.h"
#include "image/threads/signals.h"

namespace ferry::agent {

RankRetirement::RankRetirement(RankWork& work, const RankHold& hold, const StorePtr& left_store)
    : work_(work),
      hold_(hold),
      node_(work.transfer.node),
      unlock_timer_(node_.context.loop),
      removal_timer_(node_.context.loop) {
  hand_over_locks();
  kill_copy();
  remove(left_store);
}

void RankRetirement::hand_over_locks() {
  // The destination waits for these locks for as long as it hears from this transfer.
  if (!work_.state->shared_files.locked.empty()) work_.worker.set_time_limit(Duration::max());
  const Duration patience = node_.timing.lock_sharing();
  work_.worker.run(
      [state = work_.state, patience]() -> Result<bool> {
        return state->checkpointer->unlock(
            [&] { std::ignore = state->may_release_locks.try_acquire_for(patience); });
      },
      [this](const Result<bool>& unlocked) {
        work_.worker.set_time_limit(timeouts::file_system_hang);
        if (!unlocked.value_or(false)) return;
        announce_unlock();
        unlock_timer_.every(node_.timing.silence, [this] {
          if (!work_.transfer.machine.done()) announce_unlock();
        });
      });
}

// It is repeated, because a destination that waits for a reader of the file would otherwise blame
// the copy here once this transfer has ended.
void RankRetirement::announce_unlock() {
  ++messages_;
  const fence::Unlocked unlocked{work_.transfer.machine.plan().id, work_.rank};
  node_.context.mesh.send(work_.transfer.destination(), net::Topic::fence,
                          fence::Message(unlocked));
}

void RankRetirement::kill_copy() {
  work_.worker.run(
      [state = work_.state] {
        Result<Bytes> signals = state->checkpointer->late_signals();
        state->checkpointer.reset();
        state->process.reset();
        return signals;
      },
      [this](const Result<Bytes>& signals) {
        has_lost_signals_ = !signals;
        if (!signals)
          log_warning("{}: its copy here stays: {}", work_.log.subject(), signals.error().message);
        if (!signals) return;
        Bytes late = image::without_signals_from_outside(*signals, hold_.step_signals_since_pack());
        if (late.empty()) return;
        const Source& machine = work_.transfer.machine;
        const Epoch epoch = machine.roster().member(work_.rank).epoch + 1;
        late_signals_.emplace(node_, work_.transfer.destination(),
                              move::LateSignals{machine.plan().id, work_.rank, epoch, late});
      });
}

// The destination has synced its own copy of the files before the commit.
void RankRetirement::remove(const StorePtr& store) {
  // To remove many files can take minutes, which a drain need not wait for.
  removal_timer_.after(timeouts::discard_restorer, [this] { finish(); });
  work_.worker.run(
      [store, log = node_.context.store_log, discarding = store ? node_.begin_discard() : nullptr] {
        return store ? home::discard(*log, *store) : Result<>();
      },
      [this, has_store = store != nullptr](const Result<>& removed) {
        if (!removed && has_store)
          say("an outdated copy of the job's local files stays: {}", removed.error().message);
        finish();
      });
}

void RankRetirement::finish() {
  is_copy_gone_ = true;
  node_.on_change();
}

void RankRetirement::on_receipt(const move::SignalReceipt& receipt) {
  if (late_signals_) late_signals_->on_receipt(receipt);
}

void RankRetirement::add_to(move::Outcome& outcome) const {
  outcome.control_messages += messages_;
  if (!has_lost_signals_ && !(late_signals_ && late_signals_->failed())) return;
  outcome.warning += outcome.warning.empty() ? "" : "; ";
  outcome.warning += "a signal that was sent to its old pid may not have reached it";
}

}  // namespace ferry::agent
