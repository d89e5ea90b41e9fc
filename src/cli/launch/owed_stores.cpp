#include "cli/launch/owed_stores.h"

#include "agent/home/returns_directory.h"

namespace ferry::cli {

// A record that cannot be read may be any script's. The launch names it, or is refused for it.
Result<std::vector<OwedStore>> read_owed_stores(const std::string& allocation) {
  std::vector<OwedStore> owed;
  for (const Result<agent::home::Record>& run : agent::home::read_records({})) {
    if (!run || run->agents.allocation != allocation) continue;
    const protocol::home::StoreTable stores = FERRY_TRY(agent::home::read_stores(run->job));
    for (const protocol::home::StoreEntry& store : stores.owed()) {
      if (store.was_used && store.stage != protocol::home::StoreStage::settled)
        owed.push_back({run->job, run->name, store.first_node});
    }
  }
  return owed;
}

}  // namespace ferry::cli
