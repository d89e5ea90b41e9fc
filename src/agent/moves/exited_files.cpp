#include "agent/moves/exited_files.h"

#include "image/files/exited_files.h"

namespace ferry::agent {

bool ExitedFiles::sync() {
  if (step_ != Step::idle) return step_ == Step::synced;
  if (move_context_.ranks.is_cleaning_up()) return false;
  std::vector<std::pair<std::shared_ptr<const Fd>, std::string>> ranks;
  for (const auto& [rank, notes] : move_context_.ranks.notes_of_exited())
    ranks.emplace_back(notes, move_context_.context.spec.part_of(rank).working_directory);
  hung_rank_ = move_context_.ranks.rank_with_hung_cleanup();
  if (ranks.empty()) return true;
  step_ = Step::syncing;
  worker_.run(
      [ranks]() -> Result<Synced> {
        Synced synced;
        for (const auto& [notes, directory] : ranks) {
          const Result<> done = image::sync_exited_files(*notes, directory, synced.local);
          if (!done) return Synced{std::move(synced.local), done.error().message};
        }
        return synced;
      },
      [this, number = ++syncs_](Result<Synced> synced) {
        if (number != syncs_) return;
        synced_ = synced ? std::move(*synced) : Synced{.failure = synced.error().message};
        step_ = Step::synced;
        move_context_.on_change();
      });
  return false;
}

std::string ExitedFiles::failure(const AcceptedLosses& accepted) const {
  if (accepted.has(Loss::exited_files)) return "";
  const std::string node = move_context_.name_of(move_context_.context.self);
  const std::string cure = fmt::format("give --accept {}", name_of(Loss::exited_files));
  if (hung_rank_) {
    return fmt::format(
        "rank {} has exited on {}, and the disk of its TMPDIR hangs, so ferry cannot tell what it "
        "has left there; mend that, or {}",
        *hung_rank_, node, cure);
  }
  if (!synced_.failure.empty())
    return fmt::format("a rank has exited on {}: {}; mend that, or {}", node, synced_.failure,
                       cure);
  for (const image::File& file : synced_.local.files) {
    if (seen_devices_.contains(file.device)) continue;
    return fmt::format(
        "{} has the only copy of {}, from a rank that has exited; move that rank's files to "
        "another machine, or {}",
        node, file.path, cure);
  }
  return "";
}

void ExitedFiles::reset() {
  step_ = Step::idle;
  ++syncs_;
  synced_ = {};
}

}  // namespace ferry::agent
