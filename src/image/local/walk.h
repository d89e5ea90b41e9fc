// Lists what travels of one root. It reads no contents, and others may change the tree meanwhile.
#pragma once

#include <set>

#include "base/loss.h"
#include "image/local/status.h"
#include "image/local/table_room.h"

namespace ferry::image::local {

// The time of modification of a placeholder that is made after the arrival, and so is on no record.
// It is in whole seconds and before 2038, so every file system can keep it.
constexpr Duration late_placeholder_time = std::chrono::seconds(0x7fe7'7919);

// So many of other users' files stay writable for moved ranks. Each takes a mount in each rank.
constexpr std::size_t others_files_max = 256;

struct Entry {
  std::string name;
  Status status;
  std::string target;  // of a symbolic link
};

struct Directory {
  std::string path;  // below the root
  Status status;
  // Several users may have names in it, as in /tmp, so only the user's own travel. In any other
  // directory all that the user can read travels, such as input that root has staged.
  bool is_shared = false;
  std::vector<Entry> entries;  // in the order of the listing
  std::vector<Entry> placeholders;
  // In the walk that `searches_others`: other users' files that stay, and that an ordinary user may
  // write. Those of directories that are not in the tree are in its first, by their paths.
  std::vector<Entry> others_files;
};

// Each directory comes before those in it.
using Tree = std::vector<Directory>;

// All paths are below the root.
struct WalkRules {
  std::string root;  // for messages
  std::string only;  // if it is set, the one entry at the top that counts
  std::set<std::string> excluded;
  std::set<Placeholder> placeholders;
  std::set<std::string> work_directories;  // the job's, which are shared only if they are sticky
  std::set<std::string> entered;           // are walked, whoever owns them
  // The job names these. They are tried in a shared directory that cannot be listed, and are taken
  // from one where the user may replace them.
  std::set<std::string> known;
  // Whether to look for the user's files in other users' directories that are not `entered`.
  bool searches_others = false;
  // Root's files in a shared directory where the user may replace them are taken if they have
  // changed since this Unix time, or, with `searches_others`, have been read.
  Duration job_began = Duration::max();
  bool is_store = false;  // all travels, and the directories in `entered` are the shared ones
  AcceptedLosses accepted;
};

WalkRules rules_for(const StoredRoot& root);

Result<Tree> walk(int top, const WalkRules& rules, TableRoom* room = nullptr);

// Whether the name is one of ferry's own, which never travel.
bool is_own_name(std::string_view name);

// The refusal for a file or directory that the user cannot read; errno says why.
Result<> refuse_unreadable(const std::string& path, const AcceptedLosses& accepted);

}  // namespace ferry::image::local
