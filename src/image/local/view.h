// The mounts by which a group sees its copy at the old paths, with this host's own entries in it.
#pragma once

#include <set>

#include "image/local/plan.h"
#include "image/local/walk.h"

namespace ferry::image::local {

// `from` is what the host sees, and `to` what the ranks see after the binds before it. Without
// `from`, the mount at `to` becomes read-only.
struct Bind {
  std::string from;
  std::string to;
  bool is_read_only = false;
  bool covers_link = false;  // and not its target
};

// Makes placeholders in the copy, and notes them in its record. The ranks get this host's own for
// the `left_out` paths, and for other users' entries in the shared directories. `inner_roots` are
// the paths at which later binds will be made.
Result<std::vector<Bind>> prepare_view(StoredRoot& root, const RootPlan& plan,
                                       const std::set<std::string>& left_out,
                                       const std::set<std::string>& inner_roots);

// `tree` is a walk of the copy.
std::vector<RenamedPath> find_renamed(const StoredRoot& root, const Tree& tree);

// After a later pass. Fails if the view shows an entry of this host's under a name that the source
// has lost since the earlier one. Another attempt makes a view without it.
Result<> check_view(const StoredRoot& root, const RootPlan& earlier_plan, const RootPlan& plan);

// A file server that is mounted there is not asked.
bool is_regular_file(const std::string& path);

// In the mount namespace of that process.
Result<> bind_for(int pid, const std::vector<Bind>& binds);

// Likewise, for single files that have been replaced since. Each new mount takes the old one's
// place all at once, which needs Linux 6.5.
Result<> rebind_for(int pid, const std::vector<Bind>& binds);

// Likewise, for open files in a closed mount that have been made anew. The old file has taken its
// mount along.
Result<> reopen_for(int pid, const std::vector<Bind>& binds);

// As bind_for(), once a copy hides the sources from the process.
Result<> bind_hidden_for(int pid, const std::vector<Bind>& binds);

}  // namespace ferry::image::local
