// The host's side of lock_gate_file.h.
#pragma once

#include <set>
#include <span>

#include "base/fd.h"
#include "image/files/lock_gate_file.h"

namespace ferry::image {

// Destroying it lets all lock calls continue.
class LockGate {
 public:
  // Makes lock calls wait on these files, and on others only if these are many. After an error
  // nothing has changed; the error number is EAGAIN if a call on one of them is under way.
  Result<> block(int keeper_pid, const std::set<std::uint64_t>& inodes);

 private:
  Result<> add(std::span<const off_t> bytes);
  void keep_only(const std::set<off_t>& bytes);

  Fd file_;                  // open while anything is blocked
  std::set<off_t> blocked_;  // the bytes between two of these may be locked too
};

// Whether the process is known to have used this file in that way.
bool has_coordinated(int pid, std::uint64_t inode, Coordination kind);

}  // namespace ferry::image
