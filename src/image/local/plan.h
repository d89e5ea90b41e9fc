// What a Departure tells its Arrival at the start of each pass.
//
// Before the first plan, the Arrival sends its Disks. After a plan come, for each root, the files
// "origin" and "baseline" and the removal times if it is the first pass from a store, then the
// steps, and then what is new in the ledger. The Arrival answers a pass that has roots and is not
// the last, when it has synced it, with the directories of its store. A plan with `may_be_served`
// or `neighbours` is no pass: the Arrival answers it with its Findings.
#pragma once

#include "image/local/canary.h"
#include "image/local/roots.h"
#include "image/local/store.h"

namespace ferry::image::local {

// A shared directory from which the job can have removed other users' entries. These must not come
// back, so the destination shows only those of its own whose names the source has too.
struct KnownNames {
  std::string directory;
  std::vector<std::string> names;
};

// The job has renamed a directory above a path that is left out, and sees it at another path now.
struct RenamedPath {
  std::string seen;
  std::string real;

  auto operator<=>(const RenamedPath&) const = default;
};

using LedgerBatch = std::vector<Ledger::Line>;  // an empty one is the last

// A file in a store whose root is empty, but has had names on an earlier node.
inline constexpr const char* had_names_mark = "had-names";

struct RootPlan {
  std::string path;
  std::string home_node;
  Duration left_home{};
  std::uint32_t generation = 0;  // of the new store
  Duration started{};
  std::vector<std::string> shared_directories;
  std::uint64_t bytes = 0;  // that the whole copy takes
  std::uint64_t files = 0;
  OldestTimes oldest;
  std::vector<KnownNames> known_names;
  std::vector<RenamedPath> renamed;  // sorted
  std::vector<RootLink> links;
  std::vector<std::string> credentials;  // see read_first_credentials()
  bool may_execute = false;              // its disk is not mounted noexec
  bool is_file = false;                  // see StoredRoot
  bool is_unused = false;  // so a destination that cannot mount its copy may show its own instead
  bool is_empty = false;   // likewise, but names may have come and gone at its top
  std::vector<StateChange> passed;      // see read_passed()
  std::string first_mount;              // see read_first_mount()
  std::vector<std::uint64_t> receipts;  // in the first pass; see receipts_in()
  std::uint64_t disk_bytes = 0;         // see writable_size_of()
  std::uint64_t draft_bytes = 0;        // in the first pass; see draft_room.h
};

// See closed_view.h.
struct ViewPlan {
  Disks disks;
  std::vector<std::string> open;  // what stays by rule, or may not be the destination's alone
  // Other users' that the job may write at the source, such as lock files. They stay writable, and
  // one in which the ranks leave contents is named at their end.
  std::vector<std::string> others_files;
};

struct Findings {
  struct Neighbour {
    std::string path;
    std::uint64_t room_bytes = 0;
  };
  std::vector<std::string> trials;    // the stores that it has made in those that may be served
  std::vector<Neighbour> neighbours;  // those that it has too
};

struct Plan {
  bool is_last = false;
  std::vector<RootPlan> roots;  // the same in every pass
  std::vector<Alias> aliases;
  std::vector<std::string> left_out;                // for which the ranks get the destination's own
  std::vector<std::string> credential_directories;  // those of them that the source has
  std::vector<std::string> same_everywhere;         // likewise
  std::vector<std::string> working_directories;     // the job's, and those of its processes
  AcceptedLosses accepted;
  std::vector<KnownNames> beside_new_caches;  // see check_no_name_returns()
  std::vector<std::string> may_be_served;
  std::vector<std::string> neighbours;  // see neighbours.h
  std::optional<ViewPlan> view;         // none if the ranks' view is to stay open
  std::optional<LeftHost> left_host;  // in the last plan, if the ranks may write outside the roots
};

}  // namespace ferry::image::local
