// A machine that a script has given back may keep the files that the script made there. If the
// script gets it again, its later runs must not find those, since they have moved on.
#pragma once

#include "scheduler/members.h"

namespace ferry::cli {

// Before the machine is given back. `allocation` is the one that has it.
void note_stay(const std::string& first, const std::string& allocation, const std::string& machine);

// For a machine that files have left. It is barred unless its stay was noted.
void note_old_files(const std::string& first, const std::string& machine);

// Their old files cannot be set aside, so the script must not get them again.
std::set<std::string> barred_machines(const std::string& first);

// Sets aside what earlier stays have left on a running member's machine. If that fails, the machine
// is barred, its allocation is ended, and the result is false. Blocks.
bool clear_old_files(const std::string& first, const scheduler::Member& member);

// What that runs on the machine, for stays that are written as "FROM-UNTIL" in Unix milliseconds.
// Disks that the caller sees too, which it describes in hex digits, are left alone.
Result<> set_old_files_aside(const std::vector<std::string>& stays,
                             const std::vector<std::string>& callers_disks);

}  // namespace ferry::cli
