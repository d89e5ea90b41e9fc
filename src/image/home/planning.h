// What the stages of a plan share. make_plan() runs them in the order in which they stand here.
#pragma once

#include "image/home/planned_tree.h"

namespace ferry::image::home {

inline const FileState* find(const FileStates& states, const std::string& path) {
  const auto found = states.find(path);
  return found == states.end() ? nullptr : &found->second;
}

inline bool is_directory(const FileState* state) {
  return state != nullptr && S_ISDIR(state->mode);
}

// Whether the node's file is that version. Times and rights do not count, so input that was staged
// anew is still the same input. Another user's file is its own, however alike.
inline bool is_version(const FileState& here, const FileState* version) {
  return version != nullptr && have_equal_contents(here, *version) &&
         (here.owner == version->owner || identity_of(here) == identity_of(*version));
}

struct Planning {
  const Versions& versions;
  const Circumstances& given;
  const RealFiles& real;
  Site site = given.site;  // `regained` too if the disk under an agent has changed or gone back
  bool has_gone_back = false;
  bool has_new_root = false;
  FileStates before = versions.before;  // without what is outdated; slots point to these
  FileStates after = versions.after;    // likewise
  PlannedTree tree{real};
  Plan plan{.history = given.earlier};
  std::map<std::string, std::string> directories =
      given.own_directories;              // the node's, by the group's path
  std::set<std::string> brought;          // of the group's paths
  std::set<std::uint64_t> named_inodes;   // of those that have got their own names
  std::set<std::uint64_t> linked_inodes;  // of those that left with several names
  std::set<const Slot*> renamed_on_node;  // that have been reported
  std::vector<std::string> missing;  // output that the group has not changed, and the node lacks
  std::vector<std::string> to_save;  // in Plan::saved_in

  const local::FileDetail& detail_of(const std::string& path) const;
  bool is_outdated(const std::string& path, const FileState& state) const;
  bool has_writer(const Slot& slot) const;
  // Whether the file was last changed while the job's first agent still had the node.
  bool is_under_seal(const FileState& here) const {
    return !has_gone_back && !has_new_root && here.changed <= given.seal.renewed;
  }
  bool is_in_work_directory(const std::string& path) const;
  // Whether the slot has the file that left, to which the node has at most added.
  bool has_only_grown(const Slot& slot) const;
  // A copy is its user's own, so a moved rank can change what it could not have changed at home.
  bool may_change_names_in(const Slot& directory) const;
  bool owns(const FileState& file) const { return real.user() == 0 || file.owner == real.user(); }
};

// duplicates.cpp: what another copy of the same root has later news of.
Result<> drop_outdated_versions(Planning& planning);
bool has_outdated_rights(const Planning& planning, const std::string& path);  // another copy says
// Whether an earlier copy has brought the same version of a file, with rights from before these.
bool has_later_rights(const Planning& planning, const std::string& path);

// names.cpp: gives the node's own files the names that the group has given to their copies.
Result<> plan_names(Planning& planning);

// removals.cpp
bool would_have_travelled(const Planning& planning, const Slot& slot);
Result<> set_old_names_aside(Planning& planning);  // that a disk which has gone back has again
Result<> plan_removals(Planning& planning);

// merge.cpp: the contents and properties of each of the group's names.
Result<> plan_merge(Planning& planning);

// heirs.cpp: what the group lacks in the job's directories, and was staged or another place's.
Result<> set_extra_input_aside(Planning& planning);
bool is_from_allocation(const Planning& planning, const FileState& file);  // and older than the job

// missing.cpp: `missing`, and then `to_save`.
Result<> plan_missing_files(Planning& planning);

// properties.cpp
Result<> plan_times_of_directories(Planning& planning);

// additions.cpp: in place of all these stages. It replaces, renames and removes nothing.
Result<> plan_only_additions(Planning& planning);
Result<> close_exposed_files(Planning& planning);  // among the steps of any second delivery

}  // namespace ferry::image::home
