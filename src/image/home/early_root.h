// The early copies of one job in one root of their first node; see early_copies.h. All these calls
// block.
#pragma once

#include "image/home/early_copies.h"
#include "image/home/early_offer.h"
#include "image/local/paths.h"

namespace ferry::image::home {

using local::EarlyCopy;

// The return needs room for a later version beside each copy, and the script needs some too.
constexpr std::uint64_t free_bytes_per_early_byte = 3;

// Whether the node's file is that very version, with the same rights.
bool is_untouched(const FileState& here, const std::optional<FileState>& known);

// The highest of its directories that is among the paths, or the path itself.
std::string top_among(const std::set<std::string>& paths, std::string path);

// Whether the set or map has the path, or a directory above it.
bool is_at_or_below(std::string path, const auto& tops) {
  while (path != "." && !tops.contains(path)) path = local::directory_of(path);
  return path != ".";
}

class EarlyRoot {
 public:
  // It clears away what a round that was cut short has left, and notes what has become of each
  // copy.
  static Result<EarlyRoot> open(const std::string& root, local::MarkId id);

  const RealFiles& real() const { return real_; }
  local::MarkId id() const { return id_; }
  const std::map<std::string, EarlyCopy>& copies() const { return copies_; }
  local::EarlyList list() const;
  const EarlyCopy* find(const std::string& path) const;
  bool is_missing(const std::string& path) const { return missing_.contains(path); }  // at open()

  std::optional<FileState> look(const std::string& path) const;  // with rights, without a digest
  bool has_copy(const std::string& path, const FileState& here) const;  // untouched
  bool is_unshared(const std::string& path) const;  // it has one name, and nobody has it open
  local::TimedDirectory open_directory_of(const std::string& path) const;

  // A version must be announced, and the list saved, before it gets its name.
  Result<> admit_store(std::uint32_t generation);
  void announce(const OfferedFile& file, const std::optional<FileState>& here,
                const FileState& next);
  // With `was_named`, it has had the name even if the script has already taken it away.
  void confirm(const std::string& path, bool was_named = false);
  void note_lineage(const std::string& path, const local::Lineage& lineage);
  void watch_directory(const std::string& path, const FileState& here);  // that has left
  Result<> save();                                                       // if the list has changed

  // Removes these copies, the latest first, and gives the paths of those that were there. One that
  // somebody has changed or has open stays, and so does the whole of its directory.
  std::vector<std::string> withdraw(const std::set<std::string>& paths);
  std::set<std::string> new_names() const;
  std::set<std::string> names_within(const std::string& directory) const;  // and its own
  bool has_only_idle_copies(const std::string& path) const;  // so withdraw() would remove all of it

  // early_removals.cpp. `removed` is what had left, and is gone from the store. A name goes with
  // all that is below it, if all of that is untouched, idle, and later than `unsent`.
  Result<> free_names(const FileStates& removed, Duration unsent);
  const std::map<std::string, local::FreedName>& freed() const { return freed_; }
  std::vector<std::string> freed_names() const;
  Result<> delete_removed_files() const;
  std::vector<Clash> show_removed_files(const std::string& tag) const;  // see early_copies.h

  // early_links.cpp. Before a round gives any name, and after it.
  void follow_linked_copies(const std::vector<OfferedFile>& offer);
  void forget_settled_links(const std::set<std::string>& offered);
  std::vector<EarlyCopy> linked_copies() const;  // with those that still have their names

 private:
  EarlyRoot(RealFiles real, local::MarkId id, const local::EarlyList& list);
  void review(EarlyCopy& copy);
  bool may_withdraw(const std::string& path) const;
  std::optional<FileState> idle_version(const std::string& path, const FileState& left) const;
  bool may_free(const std::string& path, const FileStates& removed, Duration unsent) const;
  void keep_those_that_fit(std::vector<local::FreedName>& names, const FileStates& removed) const;
  Result<Fd> open_aside_directory() const;
  void put_aside(const local::FreedName& name, int directory, int aside);
  void follow_linked_original(const OfferedFile& file);
  void forget_names_in_use();
  void remove_aside_directory() const;  // if it is empty

  RealFiles real_;
  local::MarkId id_;
  std::uint32_t generation_;
  std::map<std::string, EarlyCopy> copies_;
  std::map<std::string, local::FreedName> freed_;
  std::map<Identity, EarlyCopy> linked_;  // see EarlyList
  std::set<std::string> with_links_;      // of the copies, at open()
  std::set<std::string> missing_;
  bool has_changed_ = false;
};

// The room that the copies of a root take, and may take.
class EarlyRoom {
 public:
  // The copies that are `leaving` count as gone.
  EarlyRoom(const EarlyRoot& root, const EarlyNeighbours& neighbours,
            const std::set<std::string>& leaving = {});

  // Counts them in, if they fit. `directory` is the nearest that is there.
  bool book(int directory, const std::vector<const OfferedFile*>& files);
  bool is_short() const;  // for the ranks

 private:
  bool leaves_room_for_ranks(int directory, std::uint64_t draft_bytes,
                             std::uint64_t wanted_bytes) const;

  const EarlyRoot& root_;
  const EarlyNeighbours& neighbours_;
  std::uint64_t count_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t added_bytes_ = 0;  // beyond those of the files that left under the same names
  std::string largest_ = ".";      // of the copies, whose project may have a quota
};

}  // namespace ferry::image::home
