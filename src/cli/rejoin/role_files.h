// A note for each role of a script names the member that has its local files. The note is changed
// before ferry ends that allocation. So if the allocation is gone, the files are too.
#pragma once

#include "protocol/home/verdict.h"
#include "scheduler/members.h"

namespace ferry::cli {

// An error if a role on which the launch has ranks has lost the files of earlier runs.
Result<> check_files_of_roles(const protocol::JobSpec& spec, const scheduler::Roster& roster);

// The name of another run of the script, if it has brought files of a node that was given back to
// one on which the launch has ranks. Only its own ranks see those until it ends.
std::optional<std::string> find_run_with_files(const protocol::JobSpec& spec,
                                               const scheduler::Roster& roster);

// That node gets the files of its role, unless another has them.
void note_files_on(const protocol::JobSpec& spec, const protocol::NodeSpec& node);

// The files have left that allocation with the ranks. `spec` may still have its machine.
void note_files_leave(const protocol::JobSpec& spec, const std::string& role,
                      const std::string& allocation);

// At a job's end: which machines the files have left for good, and which files have stayed with
// their ranks for want of a machine.
void note_homes_of_files(const protocol::JobSpec& spec,
                         const std::vector<protocol::home::HolderReport>& reports);

// Empty if no run has had ranks in the role, or while its files are with crowded ranks.
std::string allocation_with_files(const std::string& first, const std::string& role);

// A job that is requeued keeps its id.
void forget_files_of(const std::string& first, const std::string& role);

}  // namespace ferry::cli
