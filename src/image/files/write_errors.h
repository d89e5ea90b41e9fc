// The kernel reports a failed write later, when the writer syncs or closes the file. A moved
// process has new descriptors, which know of no such error. So it must stay until it has closed the
// file.
#pragma once

#include <map>

#include "base/loss.h"
#include "image/files/file.h"

namespace ferry::image {

// It is kept from one move's attempt to the next, since the kernel tells ferry only once.
class WriteErrors {
 public:
  // Writes out a file on a file server. For a local one it only asks whether a write has failed.
  void sync(const File& file, int descriptor);

  // An error if a write has failed to one of these files, which the process has open or mapped.
  // Forgets all other files.
  Result<> check(const std::vector<File>& files, const AcceptedLosses& accepted);

 private:
  std::map<Inode, int> error_numbers_;
};

}  // namespace ferry::image
