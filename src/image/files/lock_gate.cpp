#include "image/files/lock_gate.h"

#include <unistd.h>

#include "image/proc.h"

namespace ferry::image {

Result<> LockGate::block(int keeper_pid, const std::set<std::uint64_t>& inodes) {
  if (!file_ && !inodes.empty())
    file_ = FERRY_TRY(open_file(seen_by(keeper_pid, lock_gate_path), O_RDWR));
  const std::set<off_t> before = blocked_;
  std::set<off_t> bytes;
  for (const std::uint64_t inode : inodes) bytes.insert(gate_byte(inode, F_WRLCK).l_start);
  Result<> outcome = bytes.empty() ? Result<>() : add(std::vector(bytes.begin(), bytes.end()));
  keep_only(outcome ? bytes : before);
  return outcome;
}

// Many bytes are locked as one range. Otherwise a node of N ranks with a lock each would take N * N
// calls. The range is halved while a call on some file within it is in the way.
Result<> LockGate::add(std::span<const off_t> bytes) {
  constexpr std::size_t many = 16;
  const struct flock range{F_WRLCK, SEEK_SET, bytes.front(), bytes.back() - bytes.front() + 1};
  if ((bytes.size() == 1 || bytes.size() >= many) && fcntl(file_.get(), F_OFD_SETLK, &range) == 0)
    return blocked_.insert(bytes.begin(), bytes.end()), Result<>();
  if (bytes.size() == 1) return fail_errno("cannot block lock calls");
  FERRY_TRY(add(bytes.first(bytes.size() / 2)));
  return add(bytes.subspan(bytes.size() / 2));
}

// Each byte goes with all up to the nearest that stay.
void LockGate::keep_only(const std::set<off_t>& bytes) {
  for (off_t unlocked_to = 0; const off_t byte : blocked_) {
    if (byte < unlocked_to || bytes.contains(byte)) continue;
    const auto next = bytes.upper_bound(byte);
    const off_t start = next == bytes.begin() ? 0 : *std::prev(next) + 1;
    unlocked_to = next == bytes.end() ? *blocked_.rbegin() + 1 : *next;
    const struct flock range{F_UNLCK, SEEK_SET, start, unlocked_to - start};
    fcntl(file_.get(), F_OFD_SETLK, &range);
  }
  blocked_ = bytes;
  if (blocked_.empty()) file_.reset();
}

bool has_coordinated(int pid, std::uint64_t inode, Coordination kind) {
  const Result<Fd> file = open_file(seen_by(pid, lock_gate_path), O_RDONLY);
  std::uint64_t entry = 0;
  return file && pread(file->get(), &entry, sizeof entry, coordination_offset(inode, kind)) > 0 &&
         entry == inode;
}

}  // namespace ferry::image
