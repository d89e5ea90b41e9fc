// The hosts' part in making sure that a moved process never sees an older state of a file server
// than it saw before. The preloaded library does the rest: see revalidate.h.
#pragma once

#include <set>

#include "image/files/file_decision.h"
#include "image/files/file_id.h"

namespace ferry::image {

// `type` is that of a file system, as in /proc/mounts.
bool has_client_cache(std::string_view type);

// What holds between two hosts that have a mount, as it does between two processes of one.
struct Coherence {
  bool of_writes = true;  // neither overwrites the other's with its cache
  bool of_locks = true;   // each one's lock excludes the other
  bool operator==(const Coherence&) const = default;
};
Coherence coherence_of(std::string_view mountinfo_line);

// Whether the process has this data file of a file server open or mapped.
bool is_held_at_server(const File& file);

// How long the mounts of a process may answer from their cache. Zero if none does.
Result<Duration> client_cache_lifetime(int pid);

// At the destination. Asks the server about no file or directory that is `done` already.
void revalidate(const std::string& path, std::set<FileId>& done);

// An NFS client keeps outdated pages if any process on its host has the file open for writing.
void drop_pages(const std::string& path);

// Call this before the destination looks at any of these paths.
void revalidate_paths(const FileList& list);

}  // namespace ferry::image
