// What lies in a process's working directory, on its host's own disk, and does not travel. It may
// be input that the process opens later, or output that ferry did not see written. Only the user
// can tell, so it is worth a warning and no refusal.
#pragma once

#include "image/files/verdict.h"

namespace ferry::image {

struct Bystanders {
  File folder;
  std::vector<std::string> names;  // of the first few hundred entries
};

Bystanders list_bystanders(int pid, const std::string& folder, const FileList& travelling);

// At the destination. Empty if it sees the same folder, or has something under each name.
std::string describe_missing(const Bystanders& bystanders, const FileList& travelling);

// An error for files that the process read here, and whose copies are gone from the source. They
// may be the user's only ones, or another rank's input, so they stay.
Result<> check_outlived(const FileList& travelling, const AcceptedLosses& accepted);

}  // namespace ferry::image
