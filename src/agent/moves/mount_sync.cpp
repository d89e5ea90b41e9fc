#include "agent/moves/mount_sync.h"

#include "image/files/written_file_systems.h"

namespace ferry::agent {

bool MountSync::sync() {
  if (is_syncing_) return false;
  const Ranks::Departures& departures = move_context_.ranks.departures();
  if (departures.count == departures_) return true;
  departures_ = departures.count;
  is_syncing_ = true;
  worker_.run([program = departures.static_program] { return image::sync_mounts(program); },
              [this](Result<> outcome) {
                outcome_ = std::move(outcome);
                is_syncing_ = false;
                move_context_.on_change();
              });
  return false;
}

std::string MountSync::failure(const AcceptedLosses& accepted) const {
  if (outcome_ || accepted.has(Loss::unsynced_mounts)) return "";
  return fmt::format("{}; mend that, or give --accept {}", outcome_.error().message,
                     name_of(Loss::unsynced_mounts));
}

void MountSync::forget_failure() {
  if (!std::exchange(outcome_, {})) departures_ = 0;
}

}  // namespace ferry::agent
