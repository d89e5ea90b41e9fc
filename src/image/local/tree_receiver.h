// Carries out a TreeSender's steps.
#pragma once

#include "base/stream.h"
#include "image/files/sync.h"
#include "image/local/blocks.h"
#include "image/local/copied_file.h"
#include "image/local/old_version.h"
#include "image/local/steps.h"

namespace ferry::image::local {

class TreeReceiver {
 public:
  // What one pass has done.
  struct Changes {
    std::vector<StateChange> at_source;  // with the inodes and births of the first node
    std::vector<StateChange> of_copies;
  };

  // The copy is made at `directory`/tree. Messages call it `root`. No one else may be able to
  // write in `directory`.
  static Result<TreeReceiver> create(const std::string& directory, std::string root);

  Result<Changes> receive(Stream& stream, const MetadataPolicy& policy, OnWritten on_written = {});

  // For a copy that may go home: from now on a file has no name while it is half written.
  void keep_names_whole() { keeps_names_whole_ = true; }

  // All that the passes have changed since the last call, and these files beside the copy.
  Result<> sync(const std::vector<std::string>& others = {});

  int top() const { return top_.get(); }
  void add_copied_files(std::vector<CopiedFile>& files) const;

 private:
  // How the file system orders a listing.
  enum class Listing : std::uint8_t { oldest_first, newest_first, own_order };

  TreeReceiver() = default;
  Result<Listing> probe_listing() const;

  Result<> apply(const step::Park& park);
  Result<> apply(const step::Remove& remove);
  Result<> apply(const step::Unlock& unlock);
  Result<> apply(const step::Make& make);
  Result<> apply(const step::Link& link);
  Result<> apply(const step::Open& open);
  Result<> apply(const step::Clear& clear);
  Result<> apply(const step::Write& write);
  Result<> apply(const step::Reserve& reserve);
  Result<> apply(const step::Order& order);
  Result<> apply(const step::Finish& finish);
  Result<> reorder(int directory, const step::Order& order) const;
  Result<> set_metadata(int file, const step::Finish& finish) const;
  Result<> check(bool has_worked, const std::string& path) const;

  std::string directory_path_;
  std::string root_;
  Fd directory_;
  Fd top_;
  Fd parked_;
  Listing listing_ = Listing::own_order;
  std::map<std::string, CopiedFile> copied_;
  std::map<std::string, std::vector<const CopiedFile*>> listings_;  // by directory
  std::set<std::string> unsynced_;
  bool has_synced_ = false;
  bool keeps_names_whole_ = false;

  // Within a pass.
  const MetadataPolicy* policy_ = nullptr;
  OnWritten on_written_;
  Changes changes_;
  Fd open_;
  std::string open_path_;
  std::optional<WriteBehind> behind_;
  std::unique_ptr<OldVersion> old_version_;  // of `open_`
};

}  // namespace ferry::image::local
