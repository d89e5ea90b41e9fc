// A group's private copy of its local files, on a host to which it has moved.
//
// Unless it says otherwise, a call may wait for a disk, so the event loop must not make it.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "image/local/disks.h"
#include "image/local/guarded.h"
#include "image/local/record.h"
#include "image/local/scope.h"

namespace ferry::image::local {

class EmptyCopies;
class ViewUpkeep;
class StoreWatch;

// A stored root, and the locks that tell cleaners and other hosts on this machine that it is in
// use.
struct HeldRoot {
  StoredRoot stored;
  std::vector<Fd> locks;
  HeldDirectory place;
};

// What tells which of this host's files outside the store differ from those that the ranks knew.
struct LeftHost {
  Disks disks;
  std::vector<std::string> staying;           // see staying_paths()
  std::vector<std::string> writable_outside;  // see Roots
  std::vector<std::string> others_files;      // see ViewPlan
  std::vector<std::string> services;          // see neighbours.h
  Duration arrived{};  // when the ranks left it, by the clock of this host's files
};

// The ranks that came together share one. Destroying it leaves the files on the disk.
class Store {
 public:
  Store(std::vector<HeldRoot> roots, std::vector<std::string> working_directories,
        std::shared_ptr<const EmptyCopies> empty = {}, std::optional<LeftHost> left_host = {},
        std::shared_ptr<ViewUpkeep> upkeep = {});
  ~Store();

  // These ask no disk.
  const std::optional<LeftHost>& left_host() const { return left_host_; }
  const std::vector<StoredRoot>& roots() const { return roots_; }
  std::string host_path(const std::string& path) const;  // of what the ranks see at `path`

  // While ranks of its group are still at the source, whose files are then not its own to change.
  bool is_parted() const { return is_parted_; }
  void set_parted(bool is_parted) { is_parted_ = is_parted; }

  // Whether the root's copy has never held a file, and its disk has failed or hangs.
  bool can_do_without(const StoredRoot& root) const;
  bool is_still_empty(const StoredRoot& root) const;  // asks no disk

  Result<> mount_for(int pid);  // as Arrival::mounter(), for a rank that comes back; see parted.h

  // After the commit; returns at once. Until stop_watching(), a thread passes on stop files that
  // are made at the real paths, and looks out for damage, after which the job must stop.
  using OnDamage = std::function<void(Error)>;  // called on that thread
  void watch(OnDamage on_damage);
  void stop_watching();

  // Once its successor is durable, or its changes are at home.
  Result<> remove();
  Result<> remove_roots(const std::vector<StoredRoot>& roots) const;  // after stop_watching()

 private:
  std::vector<StoredRoot> roots_;
  std::vector<Fd> locks_;
  std::vector<HeldDirectory> places_;
  std::vector<std::string> working_directories_;
  std::shared_ptr<const EmptyCopies> empty_;  // null if nobody has watched
  std::optional<LeftHost> left_host_;
  std::shared_ptr<ViewUpkeep> upkeep_;  // may be null
  std::atomic<bool> is_parted_ = false;
  std::mutex mutex_;  // for `watch_`
  std::unique_ptr<StoreWatch> watch_;
};

Result<> check_intact(const StoredRoot& root, Decoys decoys = Decoys::count);

// The record goes first, so a removal that is cut short is finished by the next arrival.
Result<> remove_stored_root(const StoredRoot& root);

}  // namespace ferry::image::local
