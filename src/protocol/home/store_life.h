// The life of a store, as its holder sees it: what to do next, and which stage follows.
//
//     arriving --commit--> live --job ends, no receipt--> stranded --silent first node--> settled
//        | abort            | successor, or receipt          | receipt                       |
//        +------------------+---------> obsolete <-----------+-------------------------------+
//                                        |   ^ --drop-copies, and a new receipt
//                                   removed  kept  (a receipt from a node that is at risk)
//
// Only an obsolete store is removed, and an obsolete one is never applied.
#pragma once

#include "protocol/home/store_entry.h"

namespace ferry::protocol::home {

// What the holder finds at the store's path.
enum class Sighting : std::uint8_t {
  found,
  busy,  // another process has its lock
  unreadable,
  absent,       // from the file system on which it was made
  disk_absent,  // another file system is in that one's place
};

// What the user has told `ferry recover`.
struct Waivers {
  bool holder_is_gone = false;
  bool first_node_is_gone = false;
  bool drops_copies = false;
};

enum class StoreStep : std::uint8_t {
  deliver,
  verify,  // its first node is asked whether it still has the files
  remove,
  leave,          // nobody waits for it
  complain,       // a first node waits for it in vain
  close,          // its entry goes to stage_when_lost()
  close_as_lost,  // likewise, and the user is told, once: its first node has nothing outdated
};
StoreStep next_step(const StoreEntry& entry, Sighting sighting, const Waivers& waivers);

// After `verify`: whether to deliver it. A kept copy goes only upon a new receipt.
bool is_needed_again(const StoreEntry& entry, bool has_lost_files, const Waivers& waivers);

// After its first node has taken all of it.
bool stays_as_second_copy(const StoreEntry& entry, bool is_at_risk, const Waivers& waivers);

StoreStage stage_when_lost(const StoreEntry& entry);

// Where a store's files have been given their names and synced.
enum class Receipt : std::uint8_t {
  lasting,   // on the first node, or on the holder for a first node that needs nothing any more
  at_risk,   // on a first node that may soon lose them
  interim,   // on the holder, for a silent first node
  deferred,  // nowhere yet, since another job uses those names on the holder
};
StoreStage stage_after(Receipt receipt);

// Whether a later job would read outdated files on the first node of a store that is owed.
bool outdates_first_node(const StoreEntry& entry);

// Whether the store is obsolete if its first node's disk turns out to be sealed.
bool awaits_only_seal(const StoreEntry& entry);

}  // namespace ferry::protocol::home
