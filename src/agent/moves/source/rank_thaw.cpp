#include "agent/moves/source/rank_thaw.h"

#include "base/refusal.h"
#include "base/timeouts/gpu.h"
#include "image/gpu/use.h"

namespace ferry::agent {

RankThaw::RankThaw(RankWork& work, std::weak_ptr<image::Checkpointer> checkpointer, net::Task done)
    : work_(work),
      checkpointer_(std::move(checkpointer)),
      done_(std::move(done)),
      timer_(work.transfer.node.context.loop) {
  timer_.after(timeouts::failed_move_work, [this] { work_.worker.abandon(); });
  work_.worker.run([state = work_.state] {
    if (state->checkpointer) state->checkpointer->thaw();
    state->checkpointer.reset();
  });
  work_.worker.run([] { return Result<>(); },
                   [this](const Result<>& thawed) {
                     failed_as(thawed, ErrorKind::hang) ? thaw_beside_hang(thawed.error())
                                                        : finish();
                   });
}

void RankThaw::thaw_beside_hang(const Error& hang) {
  log_info("{}: resuming it here, although the work of its move has not ended",
           work_.log.subject());
  MoveContext& node = work_.transfer.node;
  const bool was_early = work_.failure_kind() != ErrorKind::hang;
  node.abandoned_departures[work_.rank] = {
      work_.state->lifetime.watch(), hang,
      Clock::now() + (was_early ? timeouts::file_system_hang : 0s)};
  timer_.after(timeouts::thaw_of_abandoned_rank, [this] { finish(); });
  other_thread_.emplace(node.context.loop)
      .run(
          [state = work_.state, weak = checkpointer_] {
            if (const auto checkpointer = weak.lock()) checkpointer->abandon();
            return Result<>();
          },
          [this](const Result<>&) { finish(); });
}

// A rank that waits for its GPUs does not run yet.
void RankThaw::finish() {
  timer_.cancel();
  const auto process = work_.transfer.node.ranks.process(work_.rank);
  const auto* gpus = process ? &image::gpu::use_of(*process) : nullptr;
  if (gpus != nullptr && gpus->is_held && !gpus->is_hung())
    return timer_.after(timeouts::gpu_poll_interval, [this] { finish(); });
  if (done_) std::exchange(done_, nullptr)();
}

}  // namespace ferry::agent
