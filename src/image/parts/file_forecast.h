// What a move will make of a rank's files, as far as that shows while the rank runs.
#pragma once

#include <unistd.h>

#include <map>

#include "image/files/space.h"
#include "image/source/inspection.h"

namespace ferry::image {

// Tells whether files may travel with the local files of the process `pid`.
class CarryForecast {
 public:
  explicit CarryForecast(int pid) : pid_(pid) {}

  bool may_be_carried(const File& file);

 private:
  bool is_users(const std::string& path);

  int pid_;
  uid_t user_ = geteuid();
  std::map<std::string, bool> is_users_{{"/", false}};
};

// For a status, which has no destination to ask: an error if a file that the rank has mapped as
// shared ties it to this host. The rank has run since the Unix time `started`.
Result<> check_shared_mappings(const Inspection& found, Duration started);

// At the destination: finds out what a FileRestorer would refuse, and how much room it would take,
// and creates nothing.
Result<SpaceNeeds> check_files(const FileNeeds& wanted, const Process::State& target,
                               bool gets_copy);

}  // namespace ferry::image
