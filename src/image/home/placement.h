// The ways in which a plan gives the node one of the group's files. `path` is always the group's.
#pragma once

#include "image/home/planning.h"

namespace ferry::image::home {

// placement.cpp

// Under its name if it can have that, and otherwise beside the node's version.
Result<> bring(Planning& planning, const std::string& path);
Result<> restore(Planning& planning, const std::string& path);  // the same, for one that is missing
void put(Planning& planning, const std::string& path, Slot& target);
Result<> put_beside(Planning& planning, const std::string& path, const Slot& taken);
Result<> set_aside(Planning& planning, Slot& slot);  // the node's version; the slot follows it
void note_named(Planning& planning, const std::string& path);
// Of a slot that the group has changed, and of the directories above it.
void note_renames_on_node(Planning& planning, const Slot& slot);

// The node's directory for the group's. It has a second name if a file, a symbolic link or another
// user's directory has the first.
Result<std::string> provide_directory(Planning& planning, const std::string& path);
bool can_stand_for(const Planning& planning, const Slot& slot, const FileState* directory);
bool has_fit_directories(const Planning& planning, const Slot& slot);  // all that are above it

// Those that will have a file.
Result<std::vector<Slot*>> entries_of(Planning& planning, Slot& directory);

// Whether the node's file is only an earlier version of the group's, which has been read.
bool may_replace(const Planning& planning, const Slot& slot);
// Whether it is in another user's hands, and so cannot stand for the group's, however alike.
bool is_strangers(const Planning& planning, const FileState& here, const FileState& own);
// Whether it is older even than the one that left, so that it must give way but may be worth a
// look.
bool is_stale(const Planning& planning, const Slot& slot, const FileState& own);
// Whether it lay on an heir before the job, or is of the heir's former place, so that the next job
// would take it for the group's.
bool is_heirs_input(const Planning& planning, const Slot& slot, const FileState& own);

// Brings the other names of each file that is brought, which would otherwise be files of their own.
Result<> keep_hard_links(Planning& planning);

// properties.cpp. These keep the node's inode, and set only what differs from `before` in the copy.

void adjust(Planning& planning, const std::string& path, Slot& slot);
void rewrite(Planning& planning, const std::string& path, Slot& slot, const FileState& before);

}  // namespace ferry::image::home
