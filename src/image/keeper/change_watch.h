// Root may write anywhere, and so do the node's daemons. fanotify tells the two apart: it names a
// process by its pid in the reader's namespace, so the keeper reads 0 for all but the rank's.
#pragma once

#include <sys/fanotify.h>

#include <map>
#include <set>
#include <vector>

#include "base/fd.h"
#include "image/local/change_records.h"

namespace ferry::image::keeper {

class ChangeWatch {
 public:
  // In the rank's namespaces, before the rank starts.
  explicit ChangeWatch(const std::vector<std::string>& mount_points);

  // Events wait in the kernel until this is called.
  void report_to(Fd records);

  int notice() const { return records_ ? events_.get() : -1; }  // readable if events wait
  void record_events();

 private:
  struct Watched {
    std::string point;
    bool can_name_directories = false;  // an overlay's events tell only that it has changed
  };

  bool watch(const std::string& point);
  void record(const fanotify_event_info_fid& event);
  void record(const std::string& directory, const std::string& name);
  void append(local::ChangeRecord kind, const std::string& path) const;

  Fd events_;
  Fd records_;
  std::multimap<std::uint64_t, Watched> points_;  // by the id of their file system
  std::vector<std::string> unwatched_;
  std::set<std::string> recorded_;
  std::map<std::string, int> names_recorded_;  // by directory
};

}  // namespace ferry::image::keeper
