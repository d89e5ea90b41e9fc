// What the two ends of a move put on record about its copy of the local files.
#pragma once

#include "agent/home/store_log.h"
#include "image/local/store.h"

namespace ferry::agent::home {

StoreEntry entry_of(const image::local::StoredRoot& root, const std::string& holder,
                    StoreStage stage);
void note_roots(StoreLog& log, const std::vector<image::local::StoredRoot>& roots,
                StoreStage stage);

// For a destination: its stores are on record before it accepts the commit.
image::local::OnStoreEvent recorder_for(const std::shared_ptr<StoreLog>& log);

// The entry about the whole copy that the store belongs to.
StoreEntry copy_of(const StoreLog& log, const image::local::Store& store);
// That copy's ranks, without those that have moved on to a copy which is still owed.
std::vector<protocol::home::RankEpoch> last_users_of(const StoreLog& log,
                                                     const image::local::Store& store);
void note_commit(StoreLog& log, const image::local::Store& store, protocol::home::RankEpoch user);

// Removes roots whose files are durable elsewhere, once the log says so. These block.
Result<> discard(StoreLog& log, const image::local::Store& store,
                 const std::vector<image::local::StoredRoot>& roots);
Result<> discard(StoreLog& log, image::local::Store& store);

}  // namespace ferry::agent::home
