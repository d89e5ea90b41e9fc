// Looks up each store that is on record for this node, and searches the disks for others.
#pragma once

#include "agent/home/record.h"
#include "image/local/store.h"
#include "image/local/walk.h"
#include "protocol/home/messages.h"
#include "protocol/home/store_life.h"

namespace ferry::agent::home {

// For stores in the usual roots, and in these directories.
image::local::Scope scope_of_search(std::vector<std::string> directories);

Result<std::vector<image::local::WalkRules>> roots_to_look_at(const protocol::home::Look& look);

struct Search {
  std::string self;
  protocol::home::Gather gather;  // with all entries that the agent knows
  std::set<std::string> taken;    // the paths of the stores that the agent has in hand
  bool covers_disks = false;
};

struct SightedStore {
  StoreEntry entry;  // its job is zero if that is not known
  protocol::home::Sighting sighting = protocol::home::Sighting::found;
  std::string trouble;
  std::shared_ptr<image::local::Store> store;  // if it was found: locked, and of one root
};

struct Findings {
  std::map<JobId, StoreEntries> on_record;
  std::vector<SightedStore> stores;
  std::vector<protocol::home::Outcome> conflicts;  // see conflict_note.h
  std::vector<protocol::NodeSpec> machines;        // as in Gathered
  std::vector<std::string> old_files;              // likewise
  StoreEntries needless;                           // of Gather::awaiting_seals
};

Result<Findings> search_stores(const Search& search);  // blocks

}  // namespace ferry::agent::home
