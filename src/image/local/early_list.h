// What a first node has got from a group that is still away; see image/home/early_copies.h. The
// list lies at the top of the root, so it shares the fate of the files for which it speaks:
//
//     ROOT/.ferry-store-early-ID    from the first early copy until the return
//
// The ID is that of the job's seal. All these calls block.
#pragma once

#include "image/local/seal.h"

namespace ferry::image::local {

struct EarlyCopy {
  std::string path;                  // below the root
  bool is_new = false;               // the name did not leave with the group
  std::optional<FileState> present;  // the last version that is known to have had the name
  // The version that was about to get it. It has the inode of `present` if that was to grow.
  std::optional<FileState> next;
};

struct EarlyList {
  std::uint32_t generation = 0;  // of the latest store that has sent files
  std::vector<EarlyCopy> copies;
};

std::string early_list_path(const std::string& root, MarkId id);
Result<EarlyList> read_early_list(const std::string& root, MarkId id);  // empty if there is none
Result<> write_early_list(const std::string& root, MarkId id, const EarlyList& list);  // durably
void remove_early_list(const std::string& root, MarkId id);

// A copy or a list is written without a name, since `cp -r` and `rsync` fail on one that vanishes.
// These set errno.
Fd make_early_draft(int root);
bool link_early_draft(int draft, int directory, const std::string& name);  // if that is free
bool replace_by_early_draft(const std::string& root, MarkId id, int draft, int directory,
                            const std::string& name);

bool is_early_copy(const std::string& root, std::uint64_t inode);  // of any job

// A store's ledger says whether files of the group may have gone ahead, since it follows each move.
Result<> note_early_copies(const StoredRoot& store);
bool has_early_copies(const Ledger& ledger);

}  // namespace ferry::image::local
