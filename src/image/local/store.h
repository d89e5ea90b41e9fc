// A group's private copy of its local files, on a host to which it has moved.
//
// Unless it says otherwise, a call may wait for a disk, so the event loop must not make it.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "image/local/record.h"
#include "image/local/scope.h"

namespace ferry::image::local {

class RealPaths;

// A stored root, and the locks that tell cleaners and other hosts on this machine that it is in
// use.
struct HeldRoot {
  StoredRoot stored;
  std::vector<Fd> locks;
};

// The ranks that came together share one. Destroying it leaves the files on the disk.
class Store {
 public:
  Store(std::vector<HeldRoot> roots, std::vector<std::string> work_paths);
  ~Store();

  // These two ask no disk.
  const std::vector<StoredRoot>& roots() const { return roots_; }
  std::string host_path(const std::string& path) const;  // of what the ranks see at `path`

  // Both are called on a thread of the store's.
  struct Host {
    // Whether ranks that have no store run here. They must not meet links into this copy, and
    // their files are no stop files.
    std::function<bool()> has_ranks_on_real_paths;
    std::function<void(Error)> on_damage;  // the job must stop
  };

  // After the commit; returns at once. Until stop_watching(), a thread keeps links to the copy at
  // the real paths, passes on stop files that are made there, and looks out for damage.
  void watch(Host host);
  void stop_watching();  // and removes the links

  Result<> check_intact() const;

  // Once its successor is durable, or its changes are at home.
  Result<> remove();

 private:
  std::vector<StoredRoot> roots_;
  std::vector<Fd> locks_;
  std::vector<std::string> work_paths_;
  std::mutex mutex_;  // for `real_paths_`
  std::unique_ptr<RealPaths> real_paths_;
};

// The stores in this host's roots that no process holds, of all the user's jobs. Each may be the
// only copy of its files. One whose record cannot be read is an error in the list.
Result<std::vector<Result<StoredRoot>>> find_left_stores(const Scope& scope);

Result<> check_intact(const StoredRoot& root);

// The record goes first, so a removal that is cut short is finished by the next arrival.
Result<> remove_stored_root(const StoredRoot& root);

}  // namespace ferry::image::local
