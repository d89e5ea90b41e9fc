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

}  // namespace ferry::scheduler
