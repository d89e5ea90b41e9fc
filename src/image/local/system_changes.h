// What some ranks of a job of root's have changed on this host's disks, as their watch
// reports it. It outlasts the ranks. Any thread may call it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/fd.h"
#include "base/spawn.h"
#include "base/time.h"
#include "image/files/mounts.h"

namespace ferry::image::local {

class SystemChanges {
 public:
  struct Report {
    std::set<std::string> changed;  // each stands for all below it too
    std::set<std::string> foreign;  // see ChangeRecord
    std::set<std::string> watched;  // the mount points on which no change can have been missed
    std::map<Duration, Duration> absences;  // from when until when the job had no process here

    bool was_absent_at(Duration time) const;
  };

  // See keeper/change_watch.h. It runs for as long as this, or a copy of the lease, exists.
  struct Watch {
    Fd pid_namespace;  // none if the host may not make one, and then nothing is watched
    Fd lease;

    Result<pid_t> spawn(const Spawning& spawning) const;  // in that namespace
  };

  // Starts one, unless it runs already.
  Result<std::shared_ptr<const Watch>> watch();

  // Waits until the watch has recorded all that has happened so far.
  Result<Report> collect();

  // Whether a file on an unwatched tmpfs is known to hold what it held when the watch started.
  bool has_first_contents(const std::string& path);

 private:
  Result<Fd> open_records();
  Result<> digest_unwatched(const Mounts& mounts);
  void end_absence();
  void add_line(Fd line, const std::vector<std::string>& points);

  std::mutex collecting_;
  std::mutex starting_;  // for `watch_`
  std::weak_ptr<const Watch> watch_;
  // The Unix time at which the last watch was dropped. That may outlive this object.
  std::shared_ptr<std::atomic<Duration>> dropped_ = std::make_shared<std::atomic<Duration>>();
  std::mutex mutex_;  // for all below, and never held during a wait
  Fd records_;
  std::optional<std::set<std::string>> points_;  // those that every watch so far has been given
  std::vector<std::shared_ptr<const Fd>> lines_;
  std::map<std::string, std::uint64_t> first_digests_;
  std::map<Duration, Duration> absences_;
};

}  // namespace ferry::image::local
