// Whose local files move, and what the job has said about them.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/declared_directories.h"
#include "base/loss.h"
#include "base/time.h"
#include "image/files/mounts.h"

namespace ferry::image::local {

class Ledgers;
class Remounts;
class SystemChanges;
class UnusedDisks;
struct StoredRoot;

// What an Arrival does with its stores. It tells of `activating` before any may be the only copy,
// and of `removed` if its move has failed.
enum class StoreEvent : std::uint8_t { made, activating, removed };
using OnStoreEvent =
    std::function<void(StoreEvent, std::uint64_t copy, const std::vector<StoredRoot>&)>;

// Each end of a move fills in its own. All paths are absolute, or empty if there is none.
struct Scope {
  std::uint64_t job = 0;
  std::string job_name;
  std::uint32_t group = 0;  // the lowest of the ranks that move together
  std::string node;         // this host's name in the job
  Duration started{};       // the Unix time at which the job began
  std::string working_directory;
  std::string temporary_directory;  // the job's TMPDIR
  std::string home_directory;
  std::vector<std::string> other_directories;  // the first two, of the group's other programs
  std::vector<std::string> other_homes;        // theirs, and the agent's
  std::vector<std::string> named_credentials;  // by the job's variables
  std::vector<std::string> own_paths;  // ferry's files and directories on this host, which stay
  DeclaredDirectories declared;        // the destination takes the source's
  AcceptedLosses accepted;             // likewise
  std::shared_ptr<const UnusedDisks> unused_disks;  // from an earlier Estimate, if there is one
  std::function<std::uint64_t()> free_memory;       // limits a source's tables, if it is set
  std::shared_ptr<Ledgers> departures;  // from this host's real paths, if there can be several
  std::shared_ptr<SystemChanges> system_changes;  // for a source
  bool is_first_node = false;                     // of the group
  std::shared_ptr<const Remounts> remounts;       // likewise
  // Paths that the job is known to name. They lead through directories that cannot be listed.
  std::set<std::string> known_paths;
  std::uint64_t copy = 0;       // for a destination: the source's name for what it sends
  OnStoreEvent on_store_event;  // likewise, if it is set
};

}  // namespace ferry::image::local
