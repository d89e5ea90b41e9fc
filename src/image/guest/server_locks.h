// Keeps the notes of files/server_lock_notes.h, around a call that takes a lock. Like notes.h, this
// allocates nothing and leaves errno alone.
#pragma once

#include <cstdint>

namespace ferry::image {

// A FUSE server may take the one kind and not the other.
enum class LockKind : std::uint8_t { flock, range };

class ServerLockWatch {
 public:
  ServerLockWatch(int descriptor, LockKind kind, bool exclusive);
  void finish(bool has_locked) const;

 private:
  int descriptor_;
  LockKind kind_;
  bool exclusive_;
  std::uint64_t device_ = 0;  // zero if the kernel is known to list the lock
  std::uint64_t inode_ = 0;
  std::uint64_t key_ = 0;
};

}  // namespace ferry::image
