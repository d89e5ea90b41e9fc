#include "image/local/store.h"

#include "base/catching.h"
#include "base/log.h"
#include "image/local/empty_copies.h"
#include "image/local/paths.h"
#include "image/local/store_watch.h"
#include "image/local/view_upkeep.h"

namespace ferry::image::local {

Store::Store(std::vector<HeldRoot> roots, std::vector<std::string> working_directories,
             std::shared_ptr<const EmptyCopies> empty, std::optional<LeftHost> left_host,
             std::shared_ptr<ViewUpkeep> upkeep)
    : working_directories_(std::move(working_directories)),
      empty_(std::move(empty)),
      left_host_(std::move(left_host)),
      upkeep_(std::move(upkeep)) {
  for (HeldRoot& root : roots) {
    roots_.push_back(std::move(root.stored));
    std::ranges::move(root.locks, std::back_inserter(locks_));
    places_.push_back(std::move(root.place));
  }
}

Store::~Store() = default;

std::string Store::host_path(const std::string& seen_path) const {
  std::string path = seen_path;
  for (const StoredRoot& root : roots_) path = original_of(path, root.record.aliases);
  const StoredRoot* const root = root_of(path, roots_);
  return root != nullptr ? root->host_path(path) : path;
}

bool Store::can_do_without(const StoredRoot& root) const {
  return empty_ && empty_->has_failed(root);
}

bool Store::is_still_empty(const StoredRoot& root) const {
  return empty_ && empty_->is_still_empty(root);
}

Result<> Store::mount_for(int pid) {
  return upkeep_ ? upkeep_->mount_for(pid) : fail("the copy of its local files cannot be mounted");
}

void Store::watch(OnDamage on_damage) {
  const std::scoped_lock lock(mutex_);
  if (watch_) return;
  // The ranks already run here. The next move and the job's end check the store in any case.
  const Result<> started = catching([&] {
    watch_ = std::make_unique<StoreWatch>(roots_, working_directories_, empty_, upkeep_,
                                          std::move(on_damage));
    return Result<>();
  });
  if (!started) say("no stop files reach the ranks: {}", started.error().message);
}

void Store::stop_watching() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<StoreWatch> stopped = std::move(watch_);
  lock.unlock();
  if (stopped) stopped->stop();
}

Result<> Store::remove() {
  stop_watching();
  return remove_roots(roots_);
}

Result<> Store::remove_roots(const std::vector<StoredRoot>& roots) const {
  Result<> outcome;
  for (auto root = roots.rbegin(); root != roots.rend(); ++root) {
    if (can_do_without(*root)) continue;
    if (Result<> removed = remove_stored_root(*root); outcome) outcome = std::move(removed);
  }
  return outcome;
}

}  // namespace ferry::image::local
