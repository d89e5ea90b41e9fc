// A thread that serves a store while its ranks run. It passes on stop files, keeps the canary's
// age, renews the mounts of replaced files, and looks out for damage.
#pragma once

#include <thread>

#include "image/local/store.h"

namespace ferry::image::local {

class StoreWatch {
 public:
  StoreWatch(std::vector<StoredRoot> roots, std::vector<std::string> working_directories,
             std::shared_ptr<const EmptyCopies> empty, std::shared_ptr<ViewUpkeep> upkeep,
             Store::OnDamage on_damage);
  ~StoreWatch();  // asks no disk; `on_damage` is not called afterwards

  void stop();  // waits for the thread, which takes a last look at the stop files

 private:
  class Watcher;
  std::shared_ptr<Watcher> watcher_;
  std::thread thread_;
};

}  // namespace ferry::image::local
