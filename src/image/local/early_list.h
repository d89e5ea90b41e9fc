// What a first node has got from a group that is still away; see image/home/early_copies.h. The
// list lies at the top of the root, so it shares the fate of the files for which it speaks:
//
//     ROOT/.ferry-store-early-ID    from the first early copy until the return
//          .ferry-store-old-ID      likewise, a directory with what the group has removed
//
// The ID is that of the job's seal. All these calls block.
#pragma once

#include "image/local/identity.h"
#include "image/local/seal.h"

namespace ferry::image::local {

// Which of the group's files one is, whatever its name and contents have become.
struct Lineage {
  Identity original;             // on the first node; none if the group has made the file
  Identity own;                  // in the store
  std::uint32_t generation = 0;  // of that store; zero if nothing is known
  Duration modified{};
  // Its time of modification when the last move brought it. None if it was made since.
  std::optional<Duration> on_arrival;
  std::uint64_t name_on_arrival = 0;  // likewise, the digest of its path

  bool operator==(const Lineage&) const = default;
};

class Lineages {
 public:
  static Result<Lineages> read(const StoredRoot& store);
  Lineage of(const std::string& path, const FileState& now) const;
  const FileState* on_arrival(const FileState& now) const;  // null if it was made since

 private:
  std::uint32_t generation_ = 0;
  Originals originals_;
  std::map<Identity, FileState> arrived_;
  std::map<Identity, std::uint64_t> names_;  // of those; see Lineage
};

// A directory that has left is on the list too if a copy lies in it, since the script may take it
// away with that copy.
struct EarlyCopy {
  std::string path;                  // below the root
  bool is_new = false;               // the name did not leave with the group
  std::optional<FileState> present;  // the last version that is known to have had the name
  // The version that was about to get it. It has the inode of `present` if that was to grow, and
  // none if it is a directory or a symbolic link.
  std::optional<FileState> next;
  Lineage lineage;  // of `present`
  Lineage next_lineage;
  std::uint64_t left_bytes = 0;  // the size of the file that left under this name
  std::uint64_t seen_by = 0;     // the last agent that has found `present` under its name
  // That same agent has later found it changed or gone, so neither a boot nor a prolog did that.
  bool is_used_up = false;

  // Whether `present` was certainly made from the file that has this lineage now.
  bool is_copy_of(const Lineage& file) const;
};

// A name that had left, and that the node has given up since the group has. From then on, neither
// it nor anything below it counts as having left. What it had waits in a hidden directory, since
// a cleaner in the store may have done the removal.
struct FreedName {
  std::string path;
  Identity original;        // that left under it
  FileState last;           // the version that had it in the end
  std::uint64_t bytes = 0;  // with all below it
};

struct EarlyList {
  std::uint32_t generation = 0;  // of the latest store that has sent files
  std::vector<EarlyCopy> copies;
  std::vector<FreedName> freed;
  // Versions that the script has linked, and whose files the group has since written or renamed.
  // Each has the path and the lineage that its file had when it was last offered.
  std::vector<EarlyCopy> linked;

  bool is_empty() const { return copies.empty() && freed.empty() && linked.empty(); }
};

// `top` is the root, open.
std::string early_list_path(const std::string& root, MarkId id);
Result<EarlyList> read_early_list(int top, MarkId id);  // empty if there is none
Result<EarlyList> read_early_list(const std::string& root, MarkId id);
Result<> write_early_list(int top, MarkId id, const EarlyList& list);  // durably
bool has_early_list(int top, MarkId id);
void remove_early_list(const std::string& root, MarkId id);
std::vector<MarkId> early_lists_in(const std::string& root);

// A copy or a list is written without a name, since `cp -r` and `rsync` fail on one that vanishes.
// It is made in its own directory, since no link leads into another project of XFS. These set
// errno.
Fd make_early_draft(int directory);
bool link_early_draft(int draft, int directory, const std::string& name);  // if that is free
std::string early_draft_name(MarkId id);  // which a draft has for an instant before its rename

bool is_early_copy(const std::string& root, std::uint64_t inode);  // of any job

// A store's ledger says whether files of the group may have gone ahead, since it follows each move.
enum class Ahead : bool { copies, removals };
Result<> note_gone_ahead(const StoredRoot& store, Ahead what);
bool has_gone_ahead(const Ledger& ledger, Ahead what);

}  // namespace ferry::image::local
