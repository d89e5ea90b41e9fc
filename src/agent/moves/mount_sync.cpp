#include "agent/moves/mount_sync.h"

#include "image/files/written_file_systems.h"

namespace ferry::agent {

bool MountSync::sync() {
  if (is_syncing_) return false;
  const std::uint64_t departures = move_context_.ranks.departures();
  const bool has_news =
      std::exchange(was_doomed_, move_context_.is_doomed) != move_context_.is_doomed;
  if (std::exchange(departures_, departures) == departures && !(has_news && departures > 0))
    return true;
  is_syncing_ = true;
  // A stand-in node cannot lose power by itself.
  const bool stands_in = move_context_.context.spec.agents.launcher == protocol::Launcher::stand_in;
  const auto local_disks = stands_in ? image::LocalDisks::skip : image::LocalDisks::sync;
  worker_.run(
      [local_disks, seal = seals_.after_drain()] {
        Result<> synced = image::sync_mounts(local_disks);
        seal();
        return synced;
      },
      [this](Result<> outcome) {
        outcome_ = std::move(outcome);
        is_syncing_ = false;
        seals_.lift_if_needless();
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
