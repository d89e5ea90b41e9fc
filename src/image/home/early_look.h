// What a running group has in one root of its store at one moment, and how that is offered to its
// first node; see early_copies.h. All these calls block.
#pragma once

#include "image/home/early_offer.h"

namespace ferry::image::home {

struct StoreWalk {
  Duration began{};  // by the clock of the files
  // Of directories, regular files and symbolic links, by their paths below the root.
  std::map<std::string, local::Status> found;
  bool is_torn = false;  // names have changed during the walk, so it may show no one moment

  static StoreWalk of(int top, const local::Record& record);
};

// The offer of one round.
class EarlyOffer {
 public:
  // Nothing has left under the names that the first node has `freed`.
  static Result<EarlyOffer> begin(const local::StoredRoot& stored, int top,
                                  const std::vector<std::string>& freed);

  local::FileStates find_removed(const StoreWalk& walk) const;  // of what has left

  // Whether the file is the one that left under this name, by its size and time.
  bool is_as_it_left(const std::string& path, const local::FileState& now) const;
  bool is_stop_file(const std::string& path) const { return passed_.contains(path); }
  // That of the last move, if the file still has that size and time.
  std::optional<std::uint64_t> digest_on_arrival(const local::FileState& now) const;
  std::uint64_t digest_of_left(const std::string& path) const;

  // Adds its directories too. The result holds until the next call.
  OfferedFile& add(const std::string& path, const StoreWalk& walk);
  std::vector<OfferedFile> finish(const StoreWalk& walk);

 private:
  OfferedFile describe(const std::string& path, const local::Status& status) const;
  std::string obstacle_to(const OfferedFile& file, const local::Status& status) const;

  int top_ = -1;
  local::FileStates origin_;
  local::FileStates baseline_;
  local::FileStates passed_;
  local::Lineages lineages_;
  std::map<local::Identity, std::string> first_names_;
  std::set<std::string> directories_;  // in `files_`
  std::vector<OfferedFile> files_;
};

bool is_gone_from_store(int top, const std::string& path, const StoreWalk& walk);

// For reading. It fails if the name no longer has that file.
Result<Fd> open_in_store(int top, const std::string& path, const local::FileState& state);

}  // namespace ferry::image::home
