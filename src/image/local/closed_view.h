// An ordinary user's moved ranks can write on this host's own disks only in their store. What they
// wrote elsewhere would stay behind, and nothing could tell it from other programs' files. Root's
// view stays open, since its watch does tell; see outside_roots.h.
#pragma once

#include "image/local/view.h"

namespace ferry::image::local {

// It closes only the disks that the source does not share.
class ClosedView {
 public:
  ClosedView(ViewPlan plan, Scope scope) : plan_(std::move(plan)), scope_(std::move(scope)) {}

  Result<> close(int pid) const;  // before the store is mounted in the namespace of that process

  // After the store is mounted: the mounts that this host has made since then.
  Result<> close_new_mounts(int pid) const;

  std::vector<Bind> others_files() const;  // that stay writable

 private:
  ViewPlan plan_;
  Scope scope_;
};

// The files on this host's own disks that the rank has written all the same: other users' that
// were left open, and those on a new mount that was not yet closed. `pid` sees the rank's notes.
Result<std::set<std::string>> written_in_closed_view(int pid, const LeftHost& left,
                                                     const Scope& scope);

}  // namespace ferry::image::local
