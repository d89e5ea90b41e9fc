// What is on record about a store. Reports, logs and the answers to `ferry recover` all carry
// these.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace ferry::protocol::home {

// A store only goes forward, so of two entries for one store the later stage is right.
enum class StoreStage : std::uint8_t {
  arriving,  // its move may have committed
  live,      // ranks have worked in it
  stranded,  // its job has ended, and a try to bring it home has failed
  settled,   // its files have their names on its holder, and it waits for a silent first node
  given_up,  // nobody waits for it; if it is found after all, it goes home
  kept,      // its files are durable at home, and it stays as a second copy
  obsolete,  // its files are durable elsewhere, or its move was aborted; it may only be removed
  removed,
};
constexpr std::array<std::string_view, 8> store_stage_names{
    "arriving", "live", "stranded", "settled", "given up", "kept", "obsolete", "removed"};

struct RankEpoch {
  Rank rank = 0;
  Epoch epoch = 0;
  auto operator<=>(const RankEpoch&) const = default;
};

// One that has been changed later does not count.
struct OldFile {
  std::string path;
  Duration changed = Duration::max();
  bool operator==(const OldFile&) const = default;
};

// What a first node that was gone has kept in a root, whose changes have gone to another node.
struct LeftFiles {
  std::string root;
  std::string heir;
  std::vector<OldFile> outdated;
  bool has_more = false;  // than a message should carry
  bool operator==(const LeftFiles&) const = default;
};

// A move makes one copy for the ranks that share their files, and a copy has a store for each root.
// An entry without a path is about the whole copy, which is all that the source can name.
struct StoreEntry {
  JobId job = 0;
  std::string holder;
  std::uint64_t copy = 0;  // zero if it was on no record, or on one of ferry 0.2
  std::string path;        // SITE/.ferry-store-ID
  std::string first_node;
  StoreStage stage = StoreStage::arriving;
  std::vector<RankEpoch> ranks;  // of a whole copy: those that have committed to it, sorted
  std::uint64_t disk = 0;        // identifies its file system; zero for one in memory
  bool was_used = false;         // it has held a file
  bool arrived_used = false;  // also when it came, so its first node may have versions of its files
  bool outdates_nothing = false;  // its group has ended, and has changed no file of the first node
  bool has_only_version = false;  // it is kept for a change that its first node could not take
  // Its root, if it is settled only since nobody could read that root's seal on the first node.
  std::string unchanged_root;
  std::string outdated_root;  // likewise, if its changes have gone to the first node's successor
  // Then also the oldest file that left, if possible an outdated one, for a disk that took no seal.
  std::string outdated_file;
  Duration outdated_change{};  // its last on the first node; a Unix time
  LeftFiles left;
  bool held_nothing = false;  // its group has ended, and its root has never had a name
  bool has_changes = false;   // its group has ended, and has changed or added something

  bool is_whole_copy() const { return path.empty(); }
  std::string tree() const { return path + "/tree"; }
  bool operator==(const StoreEntry&) const = default;
};

}  // namespace ferry::protocol::home
