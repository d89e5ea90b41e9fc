// Refuses to leave behind what a job of root's has changed outside its roots. Where the kernel does
// not tell who has made a change, as in a container, every change counts as the job's.
#pragma once

#include <map>

#include "image/local/plan.h"
#include "image/local/roots.h"
#include "image/local/status.h"
#include "image/local/system_changes.h"
#include "image/local/walk.h"

namespace ferry::image::local {

// What is done about a disk on which the kernel has not told the job's changes from others'.
enum class Unwatched : std::uint8_t { skipped, walked };

class OutsideRoots {
 public:
  // `settled` are the paths that travel, or that stay by rule. `since` is a Unix time.
  OutsideRoots(const Scope& scope, const Disks& here, const Disks& other,
               std::set<std::string> settled, Duration since);

  // Only the first call walks. Later ones look at the directories that have changed since.
  Result<> check();

  // After check() and then a walk of a real root: refuses to leave behind another user's file in it
  // that the job has changed.
  Result<> check_foreign(const WalkRules& rules, const Tree& tree) const;

  // The directories in which a new cache of Python's may hide the time of a removal.
  std::vector<KnownNames> beside_new_caches() const;

  // The files with contents that the job has written, and that still exist. A walk leaves out the
  // roots of the `store`, and takes every other change for the job's.
  Result<std::set<std::string>> written_files(Unwatched unwatched, const Store* store);

 private:
  Result<> add_written(const std::string& path, std::set<std::string>& files) const;
  Result<> check_foreign_file(const std::string& path) const;
  bool is_watched(const std::string& path) const;
  bool is_left_behind(const std::string& path) const;
  Result<> scan(const std::string& path);
  Result<> scan_entries(const std::string& directory, bool descends);
  Result<> scan_again();
  Result<> check_time(const std::string& path, const Status& status);
  bool may_hide_a_store(const std::string& path, const Status& status) const;

  const Scope& scope_;
  Mounts mounts_;
  std::set<std::string> points_;       // see dividing_points()
  std::vector<std::string> unshared_;  // sorted
  std::set<std::string> settled_;
  std::vector<Place> settled_places_;
  Duration since_;
  std::set<std::string> scanned_;  // mount points
  std::set<std::string> with_new_cache_;
  SystemChanges::Report report_;  // the latest
  Fd events_;
  std::multimap<int, std::string> watches_;  // -1 for the directories that could get none
};

// Those that moved ranks have written on this host, and that will not go home with their `store`,
// which is null if they have none.
Result<std::set<std::string>> written_outside(const LeftHost& left, const Store* store,
                                              const Scope& scope, Unwatched unwatched);

// At the destination: refuses if it has a name in one of those directories that the source lacks.
Result<> check_no_name_returns(const Plan& plan);

}  // namespace ferry::image::local
