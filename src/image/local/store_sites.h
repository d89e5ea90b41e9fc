// Chooses where a destination keeps the copy of each root. That is the root itself, unless the user
// cannot write there, the root is a single file, or its disk has a better place.
#pragma once

#include "image/local/plan.h"

namespace ferry::image::local {

struct StoreSite {
  std::string directory;  // in which the store is made
  // If this host lacks the root, the nearest directory that it has; see covers.h.
  std::string cover;
  bool is_hidden = false;     // see StoredRoot
  bool is_makeshift = false;  // the root cannot hold its store, which may be on another disk
};

enum class SiteProbe : bool { rights_only, trial_store };

// One for each of the plan's roots. An error names a root that the job uses and that has none.
Result<std::vector<StoreSite>> choose_sites(const Plan& plan, const Scope& scope, SiteProbe probe);

// The size of the disk that has this path, or zero if it is read-only.
std::uint64_t writable_size_of(const std::string& path);

// A name in that directory which the next arrival removes.
std::string trial_store_in(const std::string& directory);

Result<> refuse_root(const std::string& root, int error_number);

}  // namespace ferry::image::local
