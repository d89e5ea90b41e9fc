// Symbolic links outside the roots by which a job reaches one, as /scratch -> /ssd. They do not
// travel, and the nodes of a site may differ in them.
#pragma once

#include "image/local/view.h"

namespace ferry::image::local {

// On a first node: those that the search for roots has `met`, those in "/" and where else sites put
// them, and those on the way to the job's directories and its known paths.
std::vector<RootLink> find_links(const std::vector<std::string>& met, const Scope& scope,
                                 const Mounts& mounts);

// At the destination: fails if one of them leads elsewhere.
Result<> check_links(const RootPlan& root, const AcceptedLosses& accepted);

// Where this host's own links lead from the path.
std::string real_path_of(const std::string& path);

// Another root that those links lead into or above, so that one copy would cover the other, or
// null.
const RootPlan* find_overlapping(const RootPlan& root, const std::vector<RootPlan>& roots);

// Covers this host's links on the way to the root with relative ones. Through /proc/PID/root, an
// absolute one would lead the agent to the real directory and not to the copy.
Result<std::vector<Bind>> prepare_relative_links(const StoredRoot& root, const Mounts& mounts);

}  // namespace ferry::image::local
