// The host's side of lock_gate_file.h.
#pragma once

#include <set>

#include "base/fd.h"
#include "image/files/lock_gate_file.h"

namespace ferry::image {

// Destroying it lets all lock calls continue.
class LockGate {
 public:
  // Makes lock calls wait on these files, and on no others. After an error nothing has changed; the
  // error number is EAGAIN if a call on one of them is under way.
  Result<> block(int keeper_pid, const std::set<std::uint64_t>& inodes);

 private:
  Result<> add(std::uint64_t inode);
  void keep_only(const std::set<std::uint64_t>& inodes);

  Fd file_;  // open while anything is blocked
  std::set<std::uint64_t> blocked_;
};

// Whether the process is known to have used this file in that way.
bool has_coordinated(int pid, std::uint64_t inode, Coordination kind);

}  // namespace ferry::image
