// Decides what a group's copy of one root does to a node's real files. It compares three versions
// of each name: as it left the first node, as the group has it, and as the node has it now.
//
// A guess may choose a name, but never deletes a version. Nothing here changes a file. A plan that
// was partly carried out can be made again, and then holds only the rest.
#pragma once

#include <functional>
#include <set>

#include "image/home/real_files.h"
#include "image/local/early_list.h"
#include "image/local/removal_times.h"
#include "image/local/seal.h"

namespace ferry::image::home {

struct Versions {
  FileStates before;
  FileStates after;                   // equal inodes are hard links
  local::Ledger ledger;               // up to `after`
  local::FileDetails details;         // of `after`
  std::string first_mount;            // see read_first_mount()
  local::RemovalTimes removal_times;  // by the clock of the node that has this object
  bool is_file = false;               // see StoredRoot
  bool has_changes = true;
  bool is_whole = true;  // or else a file that the group has removed may be the last of a lost one
  std::map<std::string, local::Lineage> lineages;  // of `after`, if early copies have gone ahead
  bool was_cut_off =
      false;  // its agent has not seen its ranks end, so its disk may have lost writes
  bool has_had_receipt = false;  // so the first node's files may be later ones, however alike
};

enum class Site : std::uint8_t {
  kept,      // the first node, in the job's hands all along
  regained,  // the first node with a new agent: its disk may have been wiped
  foreign,   // another node, since the first is gone
};

// What the node's agent knows of the job.
struct Tenure {
  Site site = Site::kept;
  Duration ranks_left{};  // when the last rank stopped working on the real paths; a Unix time
  std::vector<std::string> work_directories;  // that the job has declared, or begins in
  bool has_own_place = false;  // later jobs begin other ranks on it, beside its own files
  bool is_heir = false;        // a foreign node on which later jobs begin in the first node's place
  Duration allocation_began{};               // for an heir under Slurm; a Unix time, or else zero
  std::map<std::string, local::Seal> seals;  // by root
  bool was_lent = false;  // to the job, so none of its own files was staged for that
  // Likewise, and the script's record sees to it that it has what earlier machines were brought.
  bool serves_script = false;
};

// What copies of one root have done to a node. Parted ranks have a copy each.
struct History {
  std::set<std::string> changed;  // names that ranks have changed or removed
  FileStates written;             // the versions that ranks have given those names
  FileStates restored;            // files that were missing, and are as they left the first node
  FileStates named;               // all that has got its own name from a copy
  local::Ledger ledger;           // of all those copies
  std::map<std::string, Duration> directories;  // their times of change, before any step
};

struct Circumstances {
  Site site = Site::kept;
  Duration ranks_left{};  // see Tenure
  Duration job_started{};
  std::string tag;  // ends the name of a second version
  History earlier;
  FileStates own_output;  // what has come home to this node from the ranks that began here
  std::vector<std::string> work_directories;  // the Tenure's that are in the root, relative to it
  std::vector<std::string> left_out;          // what did not travel, likewise
  std::set<std::string> shared_directories;   // see Directory::is_shared; likewise
  std::set<Identity> half_written;            // perhaps, by a return that was cut short
  std::set<std::string> early_paths;          // whose version that left is an early copy
  std::set<std::string> added_early_paths;    // those of them under which no file has left
  std::set<std::string> used_up_paths;        // that the node's users have changed, and no prolog
  std::set<std::string> paths_to_keep;        // likewise
  std::set<std::uint64_t> split_inodes;       // likewise
  std::set<std::uint64_t> linked_inodes;      // that left with several names, before any early copy
  bool can_move_files = true;                 // by a rename or a link, anywhere in the root
  bool has_room_to_save = true;               // in Plan::saved_in
  bool is_heir = false;                       // see Tenure
  Duration allocation_began{};                // likewise
  bool is_successor = false;                  // the node has replaced the first one
  bool was_lent = false;                      // see Tenure
  // The node's directory for one of the group's that the ranks see through a bind mount.
  std::map<std::string, std::string> own_directories;
  FileStates restored_by_others;  // what other jobs have brought back as it had left
  local::Seal seal;               // the root's, if it has one
  bool has_own_place = false;     // see Tenure
  Duration former_place_ended{};  // an heir got the files of another place until then
  FileStates spent_names;         // see heirs.h
};

constexpr std::uint32_t set_id_bits = S_ISUID | S_ISGID;

// What a step sets. Without a mode it has no owner or group, and only `user.*` attributes count.
struct Properties {
  std::optional<std::uint32_t> mode;
  std::optional<Duration> modified;
  std::optional<std::uint32_t> owner;
  std::optional<std::uint32_t> group;
  std::optional<Metadata> attributes;  // with the flags
  std::uint64_t restrictions = 0;      // as in Metadata

  bool operator==(const Properties&) const = default;
};

struct Step {
  enum class Kind : std::uint8_t {
    remove,  // `source` is the file's path before any step
    make_directory,
    put,      // the group's file `source` gets the name `path`
    rewrite,  // the node's file gets the contents of the group's file `source`
    rename,   // the node's file `source` gets the name `path`
    link,     // likewise, and keeps its name
    copy,     // a new file `path` gets the contents of the node's file `source`
    adjust,
  };
  Kind kind = Kind::put;
  std::string path;
  std::string source;
  std::optional<FileState> seen;   // the node's file at `path`
  std::optional<FileState> moved;  // the node's file at `source`, in a rename or a link
  Properties properties;
};

// A name of which the node keeps a version that the job does not have.
struct Clash {
  std::string path;
  std::string other_path;  // of the version that does not have the name; empty if the job has none
  bool job_has_name = false;
  bool is_duplicate = false;  // the name has a later version, of another copy of the job's
  bool is_renamed = false;    // somebody on the node has given it the other path
  bool is_input = false;      // the job has only carried its version to a foreign node
  bool is_tie = false;        // nothing shows whether the node's file should have its name
  bool is_old_link = false;   // the script's, to an early copy of the other path; see early_links.h
};

struct Plan {
  std::vector<Step> steps;  // in order
  std::vector<Clash> clashes;
  std::string saved_in;  // the directory, if any, with files that may be the job's and were removed
  History history;       // the earlier one, and this plan
  std::vector<std::string> restored;  // were missing, and may have been removed on purpose
  std::vector<std::string> unsaved;   // only the copy has these, for want of room or of rights
  std::string disk_failure;  // why the disk is not proven to have a copy that has no changes
};

std::set<std::uint64_t> linked_inodes_of(const FileStates& files);  // those with several names

std::string tag_of(std::uint64_t job);  // see Circumstances

bool stays_below_root(const std::string& path);

// An error if a path would lead out of the root, or a real file cannot be read.
Result<Plan> make_plan(const Versions& versions, const Circumstances& circumstances,
                       const RealFiles& real);

}  // namespace ferry::image::home
