// Brings one of a node's roots up to date with a group's copy. All these calls block.
#pragma once

#include "image/home/plan.h"
#include "image/local/blocks.h"

namespace ferry::image::home {

struct Supply {
  // Makes the group's files available on the root's file system, and says in which directory.
  std::function<Result<std::string>(const std::vector<std::string>& paths,
                                    const std::string& staging, const local::OnWritten&)>
      fetch;
  bool needs_room = false;  // or they are there already
  // Is told when the files are staged, and after each step; see agent/hold_point.h.
  std::function<void(std::string_view)> at_point = [](std::string_view) {};
  bool needs_own_copies = false;  // see own_copies.h
};

// Plans and carries out. Success means that the disk has taken a write and a sync, and has each of
// the group's versions under some name, or a successor of it; but see Plan::unsaved and
// Plan::disk_failure. A root in which the job has written nothing is left alone if the agent has
// stayed, so that a dead disk which the job never used costs nothing.
Result<Plan> merge_into(const std::string& root, const Versions& versions,
                        const Circumstances& circumstances, const Supply& supply);

enum class Applied : bool { whole, wiped_meanwhile };

// The files are synced before any gets its name, and the names before this returns. The first
// `early_steps` need no file, and make room for the files. The error is transient if a file has
// changed since the plan was made.
Result<Applied> carry_out(const Plan& plan, const RealFiles& real, const Supply& supply,
                          std::size_t early_steps = 0);

}  // namespace ferry::image::home
