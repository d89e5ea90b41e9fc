#include "image/obstacle_check.h"

#include <algorithm>

#include "image/leaving_rank.h"

namespace ferry::image {

Result<> ObstacleCheck::run(Process& process, const AcceptedLosses& accepted,
                            const std::shared_ptr<HostSurvey>& host, NfsWriters& writers,
                            NextMount next_mount) {
  if (keeper_pid_ != process.keeper_pid()) {
    *this = {};
    rank_ = std::make_shared<LeavingRank>(process.state());
    keeper_pid_ = process.keeper_pid();
  }
  const gpu::Use& gpus = gpu::use_of(process);
  if (gpus.is_hung()) return fail("the GPU's driver hangs, and the rank's CUDA calls wait for it");
  const auto look = [&](Purpose purpose) -> Result<std::uint64_t> {
    const TreeMembers members = FERRY_TRY(process.state().list_tree());
    const auto found = rank_->inspect(members, {purpose, accepted, host, next_mount});
    // The driver passes descriptors to the rank while it works on it.
    if (!found && gpus.is_held) return 0;
    return found.map([](const Inspection& all) { return all.digest; });
  };
  if (needs_thorough_look(FERRY_TRY(look(Purpose::glance)))) {
    const Result<> last = std::exchange(verdict_, look(Purpose::status).map([](std::uint64_t) {}));
    // The next run must look again, since a running process may only have passed through that
    // state.
    if (!verdict_ && (last || last.error() != verdict_.error())) spacing_ = 1;
  }
  FERRY_TRY(verdict_);
  for (const SharedWrite& write :
       writers.unlocked_shared_files(process.keeper_pid(), process.state().identity->started))
    FERRY_TRY(check_separation(write, accepted));
  if (accepted.has(Loss::fuse)) return {};
  return check_fuse_uses(list_fuse_uses(process.keeper_pid()), next_mount, accepted);
}

bool ObstacleCheck::needs_thorough_look(std::uint64_t digest) {
  constexpr int spacing_max = 16;
  constexpr int spacing_at_rest = 64;
  const bool is_at_rest = digest == digest_ && verdict_.has_value();
  if (is_at_rest) spacing_ = 1;
  if (++runs_since_ < (is_at_rest ? spacing_at_rest : spacing_)) return false;
  spacing_ = std::min(2 * spacing_, spacing_max);
  runs_since_ = 0;
  digest_ = digest;
  return true;
}

}  // namespace ferry::image
