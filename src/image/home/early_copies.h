// While a group is away, its first node gets an early copy of each file that the group has changed,
// so that the job's script finds the latest checkpoint there.
//
// A round takes the node from one state of the group's files to a later one: all that has changed
// is staged first, then gets its names in order, and only then is anything removed. A copy takes
// only a name that is free, or that has the version which left or an earlier copy. The store stays
// the only version that counts: the return compares and delivers it as if nothing had gone ahead,
// and only needs to know which of the node's files are the group's own earlier ones. That is in the
// node's list (image/local/early_list.h). All these calls block.
#pragma once

#include "base/stream.h"
#include "image/home/plan.h"

namespace ferry::image::home {

// Who else needs the room that the copies take on a first node.
struct EarlyNeighbours {
  bool are_ranks_here = false;
  std::function<std::uint64_t()> free_memory_bytes = [] { return UINT64_MAX; };
};

// Meets EarlySender::send(). `at_point` is as for a Recipient.
Result<> take_early_copies(const std::string& root, local::MarkId id,
                           const EarlyNeighbours& neighbours, Stream& stream,
                           const std::function<void(std::string_view)>& at_point);

// Between rounds: notes what the script has used up, and gives room back that ranks may need. Gives
// the paths that it has withdrawn.
Result<std::vector<std::string>> tend_early_copies(const std::string& root, local::MarkId id,
                                                   const EarlyNeighbours& neighbours);

// Removes the copies that have taken free names, unless somebody has changed them or has them open.
void withdraw_early_copies(const std::string& root, local::MarkId id);

// For a store that is damaged, is lost or has gone to another node. What the node has put aside for
// the group's removals becomes NAME.before-ferry-ID.
std::vector<Clash> show_removed_files(const std::string& root, local::MarkId id, std::uint64_t job);

// After a return. While the store stays, a second delivery must know what the script has used up.
void close_early_list(const std::string& root, local::MarkId id, bool does_store_stay);

struct EarlyBase {
  std::optional<Versions> versions;  // in which each outdated early copy is the version that left
  FileStates named;                  // the others, as the group has them
  std::set<Identity> half_written;   // see Circumstances
  std::set<std::string> paths;       // of the copies in `versions`
  std::set<std::string> used_up;     // those of them that the script has changed or taken away
  std::set<std::string> to_keep;     // those of them that may be better than what the store has
  std::set<std::string> used_up_directories;  // that had left, and that the script has taken away
  // The group's files of which a name has got a separate copy. The return links them.
  std::set<std::uint64_t> split_inodes;
  std::set<std::string> freed;           // names that had left, and whose removal has gone ahead
  std::vector<local::EarlyCopy> linked;  // see early_links.h
};
Result<EarlyBase> read_early_base(const std::string& root, local::MarkId id, const Versions& given);

// Without the files that this group has only carried, and of which the node has an early copy from
// another job. Nothing if there are none. `removed` gets those whose removal has gone ahead.
std::optional<Versions> heed_others_early_copies(const std::string& root, local::MarkId id,
                                                 const Versions& versions,
                                                 std::set<std::string>& removed);

}  // namespace ferry::image::home
