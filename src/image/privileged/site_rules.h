// Keeps what the site has set up in its mounts. In a user namespace the kernel would see to that.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::image::privileged {

struct SiteRules {
  std::string proc_options;              // such as hidepid
  std::vector<std::string> proc_covers;  // the mount points in /proc
  bool forbids_temporary_programs = false;
};

// Call this in the new mount namespace, before the first mount. It fails for what cannot be kept.
Result<SiteRules> read_site_rules();

// Call this once the rank's own mounts are there, and before any code of the user's runs.
Result<> keep_site_rules(const SiteRules& rules, const std::string& scratch_path);

}  // namespace ferry::image::privileged
