// What joins a store to the host's real paths while its ranks run: links to the copy, and stop
// files that the user makes there. Its thread also looks out for damage to the store.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "image/local/store.h"

namespace ferry::image::local {

class RealPaths {
 public:
  RealPaths(std::vector<StoredRoot> roots, std::vector<std::string> work_paths, Store::Host host);
  ~RealPaths();  // asks no disk, and leaves the links; the host is not called afterwards

  void stop();  // waits for the thread, which removes the links

 private:
  class Watcher;
  std::shared_ptr<Watcher> watcher_;
  std::thread thread_;
};

}  // namespace ferry::image::local
