// What a store keeps on its disk beside the copy. A store has one directory for each root, which
// lies in that root if it can; see store_sites.h.
//
//     SITE/.ferry-store-ID/tree      the copy, which the ranks see at ROOT
//                          record    a Record, once the store may be the only copy
//                          lock      locked while an agent uses the store
//                          origin    each file's state as it left its first node
//                          ledger    see ledger.h
//                          baseline  the state of its first copy, which may have another owner
//                          arrived   the state of its copy here, when that was made
//                          ids       from the second move on: its identity on the first node
//                          mount     the mount point of the root's disk on the first node
//                          receipts  those that the first node had, if any; see seal.h
//                          cover     see covers.h
//                          passed    the state of each stop file in the copy, if there has been one
//                          removals  see removal_times.h
//                          canary    as old as the oldest file, so a cleaner takes it too
//                          decoys    the files that have a NAME.decoy.ENDING; see decoys.h
//                          lent      only in a store of release 0.3; see loans.h
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/time.h"
#include "image/local/ledger.h"
#include "image/local/store_name.h"
#include "image/local/unfinished.h"

namespace ferry::image::local {

constexpr std::uint32_t store_format_version = 2;

// What an active store has beside its tree.
inline constexpr std::array store_files{"canary",  "record", "origin", "baseline",
                                        "arrived", "ledger", "lock"};

// Whether a decoy that is gone with its file makes a store a damaged one; see decoys.h.
enum class Decoys : bool { count, are_ignored };

struct FileState {
  std::uint32_t mode = 0;  // with the type
  std::uint32_t owner = 0;
  std::uint32_t group = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;  // zero for a directory
  Duration modified{};
  Duration changed{};
  Duration born{};                      // zero if the file system does not tell
  std::uint64_t contents_digest = 0;    // of a regular file's bytes, or a symbolic link's target
  std::uint64_t attributes_digest = 0;  // of ACLs, extended attributes and flags

  bool operator==(const FileState&) const = default;
};

inline Version version_of(const std::string& path, const FileState& state) {
  return version_of(path, state.mode, state.modified, state.contents_digest);
}

// By the path below the root, such as "run/out.dat". The root itself is ".".
using FileStates = std::map<std::string, FileState>;

// An empty entry of the copy, on which the ranks see one of this host's own.
struct Placeholder {
  std::uint64_t inode = 0;
  Duration born{};

  auto operator<=>(const Placeholder&) const = default;
};

// A second path to a part of a root, through a bind mount. It must show the same copy.
struct Alias {
  std::string path;
  std::string original;
  bool is_read_only = false;
};

// See root_links.h.
struct RootLink {
  std::string path;
  std::string target;  // without links
};

std::string original_of(const std::string& path, const std::vector<Alias>& aliases);

struct Record {
  std::uint64_t job = 0;
  std::string job_name;
  std::uint32_t group = 0;
  std::string root;
  std::string home_node;         // where the root's files were under their real names
  Duration left_home{};          // Unix time; equal in all stores that descend from one departure
  std::uint32_t generation = 0;  // 1 after that departure, and one more with each move
  Duration started{};            // when the job began, by the clock of that node
  Duration activated{};          // by the clock of this host's files
  std::vector<std::string> shared_directories;  // other users', which the copy has for their names
  std::vector<Placeholder> placeholders;
  std::vector<Alias> aliases;
  bool was_unused = false;                     // in every move so far
  std::vector<std::string> left_out;           // at which the ranks see each host's own
  std::vector<std::string> bound_directories;  // other users' on this host, which the ranks see
  std::vector<std::string> made_directories;   // real ones that lead to the root, deepest first
};

// One root of a store.
struct StoredRoot {
  std::string directory;  // SITE/.ferry-store-ID
  Record record;
  bool is_file = false;  // the root is one file, and the only entry of the tree
  std::shared_ptr<Ledgers> departures = std::make_shared<Ledgers>();  // from this copy
  // These are known only to the agent that has made the store.
  bool is_on_first_node = false;
  bool is_hidden = false;  // the root is unused, and its copy cannot be mounted on this host
  std::vector<RootLink> links;
  std::map<Placeholder, std::string> shown_paths;  // the real path that each of these shows

  std::string file(const char* name) const { return directory + '/' + name; }
  std::string tree() const { return file("tree"); }
  std::string top() const;  // the directory of which the tree is a copy
  bool lies_outside() const;
  std::string host_path(const std::string& path) const;  // of a path in the root
};

// The innermost that has the path, or null. Each root must come before those below it.
const StoredRoot* root_of(const std::string& path, const std::vector<StoredRoot>& roots);

// Erases `path` and all below it.
template <class Map>
void erase_tree(Map& paths, const std::string& path) {
  paths.erase(path);
  paths.erase(paths.lower_bound(path + '/'), paths.lower_bound(path + char{'/' + 1}));
}

// An error if the record is missing (ENOENT), damaged, or of another version.
Result<StoredRoot> read_stored_root(const std::string& directory);

// In place of the unfinished mark, all at once and synced. `directory` is the store's, open.
Result<> write_record(const StoredRoot& root, int directory);

// "origin", "baseline" and "arrived" are lists of these, to which each pass appends.
struct StateChange {
  std::string path;
  std::optional<FileState> state;  // none: the path and all below it are gone
};
Result<> append_states(int file, const std::vector<StateChange>& changes);
Result<FileStates> read_states(const std::string& path);

// The file "ledger", with what departures have added in memory.
Result<Ledger> read_ledger(const StoredRoot& root);
// Opens that file for appending, once no other thread or process has it open in this way.
Result<Fd> lock_ledger(const StoredRoot& root);
Result<> append_ledger(int file, const Ledger& news);  // all of it, or nothing

// The files in the copy that the user has made and not the group; see stop_files.h. The list is
// replaced all at once, since a departure may be reading it.
Result<FileStates> read_passed(const StoredRoot& root);
Result<> write_passed(const StoredRoot& root, const FileStates& passed);
std::vector<StateChange> as_changes(const FileStates& states);

}  // namespace ferry::image::local
