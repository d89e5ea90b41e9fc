// Finds the files that a running group has changed in one root of its store, and sends them ahead;
// see early_copies.h. It changes nothing that the ranks see. All these calls block, and one thread
// at a time may make them.
#pragma once

#include "image/home/early_offer.h"

namespace ferry::image::home {

class EarlySender {
 public:
  explicit EarlySender(local::StoredRoot stored) : stored_(std::move(stored)) {}

  Result<bool> look();            // whether the first node should hear from it
  Result<> send(Stream& stream);  // what look() has found; meets take_early_copies()
  void finish(const std::vector<std::string>& taken);  // after each look() that has said yes

 private:
  struct Sent {
    std::optional<local::FileState> taken;  // the last version that the first node has taken
    local::FileState offered;               // the last version that it has answered for
    Instant next_offer;
  };
  struct Lists;

  void list(int directory, const std::string& path, local::FileStates& found) const;
  void add_changed_files(const local::FileStates& found, const Lists& lists);
  bool is_changed(const std::string& path, const local::FileState& now, const Lists& lists) const;
  bool add_directory(const std::string& path, const local::FileStates& found, const Lists& lists);
  void add_file(const std::string& path, const local::FileStates& found, const Lists& lists);
  std::optional<OfferedFile> describe(const std::string& path, const Lists& lists);

  local::StoredRoot stored_;
  Fd top_;
  Duration last_look_{};  // by the clock of the files
  bool has_waiting_files_ = false;
  bool has_offered_ = false;  // this store, or an earlier one
  bool has_sent_ = false;     // the whole of this offer
  std::map<std::string, Sent> sent_;
  std::map<std::string, bool> directories_;  // of this look: whether files in them may go
  std::vector<OfferedFile> offer_;
  std::map<std::string, Fd> open_;  // its files, whose names the ranks may give to later ones
};

}  // namespace ferry::image::home
