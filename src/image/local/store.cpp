#include "image/local/store.h"

#include "base/catching.h"
#include "base/log.h"
#include "image/local/paths.h"
#include "image/local/real_paths.h"

namespace ferry::image::local {

Store::Store(std::vector<HeldRoot> roots, std::vector<std::string> work_paths)
    : work_paths_(std::move(work_paths)) {
  for (HeldRoot& root : roots) {
    roots_.push_back(std::move(root.stored));
    std::ranges::move(root.locks, std::back_inserter(locks_));
  }
}

Store::~Store() = default;

std::string Store::host_path(const std::string& seen_path) const {
  std::string path = seen_path;
  for (const StoredRoot& root : roots_) path = original_of(path, root.record.aliases);
  const StoredRoot* const root = root_of(path, roots_);
  return root != nullptr ? root->host_path(path) : path;
}

void Store::watch(Host host) {
  const std::scoped_lock lock(mutex_);
  if (real_paths_) return;
  // The ranks already run here. The next move and the job's end check the store in any case.
  const Result<> started = catching([&] {
    real_paths_ = std::make_unique<RealPaths>(roots_, work_paths_, std::move(host));
    return Result<>();
  });
  if (!started) say("no links or stop files reach the job's files: {}", started.error().message);
}

void Store::stop_watching() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<RealPaths> stopped = std::move(real_paths_);
  lock.unlock();
  if (stopped) stopped->stop();
}

Result<> Store::check_intact() const {
  for (const StoredRoot& root : roots_) FERRY_TRY(local::check_intact(root));
  return {};
}

Result<> Store::remove() {
  stop_watching();
  Result<> outcome;
  for (auto root = roots_.rbegin(); root != roots_.rend(); ++root) {
    if (Result<> removed = remove_stored_root(*root); outcome) outcome = std::move(removed);
  }
  return outcome;
}

}  // namespace ferry::image::local
