// The ferry jobs of all users, as the scheduler lists them.
#pragma once

#include <set>

#include "scheduler/question.h"

namespace ferry::scheduler {

struct SiteStep {
  std::uint32_t allocation = 0;
  uid_t user = 0;
  std::string job;  // ferry's id
  std::set<std::string> nodes;
};
// None on a host that belongs to no cluster.
Question<std::vector<SiteStep>> steps_of_all_users();

// Where nodes keep their jobs' steps, that list lacks them. These users have running jobs there.
Result<std::set<uid_t>> users_with_unlisted_steps();

}  // namespace ferry::scheduler
