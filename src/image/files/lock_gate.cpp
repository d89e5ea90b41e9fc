#include "image/files/lock_gate.h"

#include <unistd.h>

#include "image/proc.h"

namespace ferry::image {

Result<> LockGate::block(int keeper_pid, const std::set<std::uint64_t>& inodes) {
  if (!file_ && !inodes.empty())
    file_ = FERRY_TRY(open_file(seen_by(keeper_pid, lock_gate_path), O_RDWR));
  const std::set<std::uint64_t> before = blocked_;
  Result<> outcome;
  for (const std::uint64_t inode : inodes) {
    if (outcome) outcome = add(inode);
  }
  keep_only(outcome ? inodes : before);
  return outcome;
}

Result<> LockGate::add(std::uint64_t inode) {
  const struct flock byte = gate_byte(inode, F_WRLCK);
  if (fcntl(file_.get(), F_OFD_SETLK, &byte) != 0) return fail_errno("cannot block lock calls");
  blocked_.insert(inode);
  return {};
}

void LockGate::keep_only(const std::set<std::uint64_t>& inodes) {
  for (const std::uint64_t inode : blocked_) {
    const struct flock byte = gate_byte(inode, F_UNLCK);
    if (!inodes.contains(inode)) fcntl(file_.get(), F_OFD_SETLK, &byte);
  }
  blocked_ = inodes;
  if (blocked_.empty()) file_.reset();
}

bool has_coordinated(int pid, std::uint64_t inode, Coordination kind) {
  const Result<Fd> file = open_file(seen_by(pid, lock_gate_path), O_RDONLY);
  std::uint64_t entry = 0;
  return file && pread(file->get(), &entry, sizeof entry, coordination_offset(inode, kind)) > 0 &&
         entry == inode;
}

}  // namespace ferry::image
