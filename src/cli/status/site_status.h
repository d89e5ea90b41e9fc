// ferry status --all: a line for each job of this user, or for root of every user.
#pragma once

#include "base/result.h"

namespace ferry::cli {

Result<int> show_site_status(bool json);

// What a site's list has of this user's jobs in $FERRY_HOME, as JSON. If an id is given, that
// job's own release answers.
Result<int> print_own_jobs(const std::string& only_id);

}  // namespace ferry::cli
