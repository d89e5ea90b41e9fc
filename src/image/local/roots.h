// Finds the roots: the highest directories, on a host's own disks, in which the user may make
// names.
#pragma once

#include <set>

#include "image/local/disks.h"
#include "image/local/record.h"
#include "image/local/scope.h"

namespace ferry::image::local {

struct Roots {
  std::vector<std::string> paths;  // each comes before those below it
  std::vector<Alias> aliases;
  std::vector<std::string> searched;  // where the search has started
  // What an ordinary user may change outside the roots. It does not travel.
  // For root, see outside_roots.h.
  std::vector<std::string> writable_outside;
  std::vector<std::string> everybodys_files;  // in the system's directories
  std::vector<std::string> widened;  // those of root's that are roots only for a directory in them
  std::vector<std::string> links;    // symbolic ones of root's or the user's, outside the roots
  std::set<std::string> staying;     // see staying_paths()
  std::set<std::string> work_directories;  // the job's, without symbolic links
  std::string working_directory;           // the one among them in which the job was started
};

// On the disks that `other` does not see. `stored` are the roots that the ranks see in a store;
// they are not among the result. An error names a directory that could hide a root.
Result<Roots> find_roots(const Scope& scope, const Disks& here, const Disks& other,
                         const std::vector<StoredRoot>& stored = {});

// Without symbolic links. A path that starts on a file server is left as it is, since that server
// may hang.
std::string resolved(const std::string& path, const Mounts& mounts);

// The paths that show the same file or directory, through bind mounts. `path` is among them.
std::set<std::string> all_paths_to(const std::string& path, const Mounts& mounts);

// Whether a copy hides this host's own directory at that path from the ranks.
bool is_covered(const std::string& path, const std::vector<StoredRoot>& stored);

// What each host has for itself, though it is the user's and may lie in a root: credentials,
// ferry's own files, and what is the same everywhere.
std::set<std::string> staying_paths(const Scope& scope, const Mounts& mounts);

// The directories of credentials that this host has on its own disks.
std::vector<std::string> credential_directories(const Scope& scope, const Mounts& mounts);

std::vector<std::string> writable_local_points(const Mounts& mounts);

// The mounts on which root's job can change what is in none of its roots.
std::vector<std::string> system_mount_points(const Mounts& mounts);

// Whether a store through a mapping can leave the times of a file there as they are.
bool hides_stores(const std::string& path, const Mounts& mounts);

Result<> refuse_changed_outside(const std::string& path, const AcceptedLosses& accepted);

// Fails if one of them has changed since that Unix time.
Result<> check_unchanged(const std::vector<std::string>& writable_outside, const Mounts& mounts,
                         Duration since, const AcceptedLosses& accepted);

}  // namespace ferry::image::local
