// A node's files as they will be after the steps that have been planned so far. It looks at a real
// file only when it is asked for, and changes none.
#pragma once

#include <deque>

#include "image/home/plan.h"

namespace ferry::image::home {

// A name, with or without a file. It follows its file through a planned rename.
struct Slot {
  Slot* parent = nullptr;  // null for the root, and for a slot whose name another has taken
  std::string name;
  std::string real_path;  // of its file before any step; empty if a step makes it
  std::optional<FileState> file;
  bool has_digests = false;
  bool had_file = false;  // before any step
  bool is_set_aside = false;
  bool is_rewritten = false;
  std::size_t made_by = 0;            // the index of the step, if one makes it
  const FileState* before = nullptr;  // what left the first node from this place
  const Slot* renamed_to = nullptr;   // where somebody on the node has put that
  std::map<std::string, Slot*> children;

  std::string path() const;  // empty if it is no longer in the tree
  bool is_directory() const { return file && S_ISDIR(file->mode); }
  bool holds(Identity identity) const { return file && identity_of(*file) == identity; }
  bool holds_original() const { return before != nullptr && holds(identity_of(*before)); }
};

class PlannedTree {
 public:
  explicit PlannedTree(const RealFiles& real) : real_(real) {}

  Result<Slot*> slot(const std::string& path);  // without digests
  Result<Slot*> child(Slot& parent, const std::string& name);
  Result<const FileState*> read(Slot& slot) const;  // with digests; null if it has no file
  Result<const FileState*> read(const std::string& path);
  const std::deque<Slot>& slots() const { return slots_; }

  // The first name of the form PATH.TAG or PATH.TAG-2 that is free, or has what `fits`.
  Result<std::string> second_name(const std::string& path, const std::string& tag,
                                  const std::function<bool(const FileState&)>& fits = {});

  // Each of these adds a step. A file that the target has is replaced.
  void remove(Slot& slot);
  void rename(Slot& source, Slot& target);
  void link(const Slot& source, Slot& target);
  void make(Slot& target, Step step, const FileState& result);
  void update(Slot& target, Step step, const FileState& result);  // keeps the inode

  // The targets, whose files a step was to put, become links of their sources instead.
  void link_instead(const std::vector<std::pair<const Slot*, Slot*>>& sources_and_targets);

  // Updates come last, so that they reach a file only under the names that it keeps.
  std::vector<Step> take_steps();
  const std::vector<Step>& steps_on_names() const { return steps_; }

 private:
  const RealFiles& real_;
  std::deque<Slot> slots_;  // the first is the root
  std::vector<Step> steps_;
  std::vector<Step> updates_;
  std::set<Identity> updated_;
};

}  // namespace ferry::image::home
