// What a store keeps on its disk beside the copy. A store has one directory in each root:
//
//     ROOT/.ferry-store-ID/tree      the copy, which the ranks see at ROOT
//                          record    a Record; without it, the store is nobody's only copy
//                          origin    each file's state as it left its first node
//                          arrived   each file's state as it arrived here
//                          canary    as old as the oldest file, so a cleaner takes it too
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/time.h"
#include "image/local/store_name.h"

namespace ferry::image::local {

constexpr std::uint32_t store_format_version = 1;

struct FileState {
  std::uint32_t mode = 0;  // with the type
  std::uint32_t owner = 0;
  std::uint32_t group = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;  // zero for a directory
  Duration modified{};
  Duration changed{};
  std::uint64_t contents_digest = 0;    // of a regular file's bytes, or a symbolic link's target
  std::uint64_t attributes_digest = 0;  // of ACLs, extended attributes and flags

  bool operator==(const FileState&) const = default;
};

// By the path below the root, such as "run/out.dat". The root itself is ".".
using FileStates = std::map<std::string, FileState>;

// An empty entry of the copy, on which the ranks see one of this host's own.
struct Placeholder {
  std::uint64_t inode = 0;
  Duration born{};

  auto operator<=>(const Placeholder&) const = default;
};

struct Record {
  std::uint64_t job = 0;
  std::string job_name;
  std::uint32_t group = 0;
  std::string root;
  std::string home_node;         // where the root's files were under their real names
  Duration left_home{};          // Unix time; equal in all stores that descend from one departure
  std::uint32_t generation = 0;  // 1 after that departure, and one more with each move
  Duration activated{};          // by the clock of this host's files
  std::vector<std::string> shared_directories;  // other users', which the copy has for their names
  std::vector<Placeholder> placeholders;
  std::vector<std::string> made_directories;  // real ones that lead to the root, deepest first
};

// One root of a store.
struct StoredRoot {
  std::string directory;  // ROOT/.ferry-store-ID
  Record record;

  std::string tree() const { return directory + "/tree"; }
};

// An error if the record is missing (ENOENT), damaged, or of another version.
Result<StoredRoot> read_stored_root(const std::string& directory);
Result<> write_record(const StoredRoot& root);  // all or nothing, and synced

// "origin" and "arrived" are lists of these, to which each pass appends.
struct StateChange {
  std::string path;
  std::optional<FileState> state;  // none: the path and all below it are gone
};
Result<> append_states(int file, const std::vector<StateChange>& changes);
Result<FileStates> read_states(const std::string& path);

}  // namespace ferry::image::local
