// Keeps the ranks' view in step with what this host does after their arrival.
#pragma once

#include <mutex>
#include <shared_mutex>

#include "image/local/closed_view.h"
#include "image/local/late_names.h"
#include "image/local/pinned_files.h"

namespace ferry::image::local {

class ViewUpkeep {
 public:
  // Before the binds are made. `closed` is none if the view stays open.
  ViewUpkeep(const std::vector<Bind>& binds, const std::vector<StoredRoot>& roots,
             std::optional<ClosedView> closed);

  // Gives the namespace of that process the view that the other ranks have. Any thread may call it.
  Result<> mount_for(int pid);

  // It has POLLPRI once after each change of this host's mounts.
  int mount_table() const { return mount_table_.get(); }

  int name_events() const { return late_.events(); }

  // Only one thread may call these.
  void close_new_mounts() const;
  void renew_names();

 private:
  std::vector<int> living_ranks() const;

  const std::vector<Bind> binds_;
  mutable std::shared_mutex mutex_;         // for `late_binds_` and `namespaces_`
  std::mutex namespaces_mutex_;             // among those who share `mutex_`
  std::map<std::string, Bind> late_binds_;  // of the names that have come since
  PinnedFiles pinned_;
  PinnedFiles open_files_;  // see ClosedView::others_files()
  LateNames late_;
  std::optional<ClosedView> closed_;
  Fd mount_table_;
  std::map<int, std::string> namespaces_;  // by pid, which may be used again
};

}  // namespace ferry::image::local
