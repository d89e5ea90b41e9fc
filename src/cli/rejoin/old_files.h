// A machine that a script has given back may keep the files that the script made there. If the
// script gets it again, its later runs must not find those, since they have moved on.
#pragma once

#include "protocol/job_spec.h"
#include "scheduler/members.h"

namespace ferry::cli {

// Before the machine is given back. `allocation` is the one that has it.
void note_stay(const std::string& first, const std::string& allocation, const std::string& machine);

// Likewise, for a machine on which the role's ranks began; see image/local/older_files.h.
void note_files_taken_along(const protocol::JobSpec& spec, const std::string& machine,
                            const std::string& role);

// For a machine that files have left. It is barred unless its stay was noted.
void note_old_files(const std::string& first, const std::string& machine);

// Their old files cannot be set aside, so the script must not get them again.
std::set<std::string> barred_machines(const std::string& first);

// Sets aside what earlier stays have left on a running member's machine. If that fails, the machine
// is barred, its allocation is ended, and the result is false. `job` is one that is about to bring
// the role's files there. Blocks.
bool clear_old_files(const std::string& first, const scheduler::Member& member,
                     std::optional<JobId> job = {});

// What that runs on the machine. The pieces are the hex digits of its order, and of the disks that
// the caller sees too, which are left alone.
Result<> set_old_files_aside(const std::vector<std::string>& pieces);

}  // namespace ferry::cli
