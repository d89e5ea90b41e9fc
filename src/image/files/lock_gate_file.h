// One file beside a process's notes, shared by the process, its children and its host.
//
// Its locks are a gate. During each lock call on a file, the process holds a read lock on the byte
// of the gate file whose offset is that file's inode number. A host that holds a write lock there
// knows that no such call is under way, and that none can begin.
//
// Its contents are a hash table of the files for which the process coordinates its writes. An entry
// can be overwritten by another. That is safe, because it can only cause a refusal.
#pragma once

#include <fcntl.h>

#include <cstdint>

namespace ferry::image {

// The keeper makes it, so it is there even if the notes have filled their file system.
constexpr const char* lock_gate_path = "/var/local/ferry-written/lock.gate";

inline struct flock gate_byte(std::uint64_t inode, short type) {
  constexpr std::uint64_t offsets = std::uint64_t{1} << 62;
  return {type, SEEK_SET, static_cast<off_t>(inode % offsets), 1};
}

enum class Coordination : std::uint8_t { locks, mpi_io };

// The offset of the file's entry in the hash table. The entry is the inode number itself.
inline off_t coordination_offset(std::uint64_t inode, Coordination kind) {
  constexpr std::uint64_t slots = 2039;
  return static_cast<off_t>((inode % slots * 2 + static_cast<std::uint64_t>(kind)) * sizeof inode);
}

}  // namespace ferry::image
