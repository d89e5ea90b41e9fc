// While a group is away, its first node gets an early copy of each file that the group has changed,
// so that the job's script finds the latest checkpoint there.
//
// A copy takes only a name that is free, or that has the version which left or an earlier copy. The
// store stays the only version that counts: the return compares and delivers it as if nothing had
// gone ahead, and only needs to know which of the node's files are the group's own earlier ones.
// That is in the node's list (image/local/early_list.h). All these calls block.
#pragma once

#include "base/stream.h"
#include "image/home/plan.h"

namespace ferry::image::home {

// Meets EarlySender::send(). Gives the paths that have the offered version now. `at_point` is as
// for a Recipient.
Result<std::vector<std::string>> take_early_copies(
    local::MarkId id, Stream& stream, const std::function<void(std::string_view)>& at_point);

// Removes the copies that have taken free names, unless somebody has changed them or has them open.
void withdraw_early_copies(const std::string& root, local::MarkId id,
                           const std::function<bool(const std::string& path)>& is_outdated);

struct EarlyBase {
  std::optional<Versions> versions;  // in which each outdated early copy is the version that left
  FileStates named;                  // the others, as the group has them
  std::set<Identity> half_written;   // see Circumstances
  std::set<std::string> paths;       // of the copies in `versions`
  // The group's files of which each name has got a separate copy. The return links them.
  std::set<std::uint64_t> split_inodes;
};
Result<EarlyBase> read_early_base(const std::string& root, local::MarkId id,
                                  const Versions& versions, Site site);

}  // namespace ferry::image::home
