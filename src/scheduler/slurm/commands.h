// What the files of this directory share: how to run Slurm's commands, and read their output.
#pragma once

#include <set>
#include <span>

#include "scheduler/question.h"

namespace ferry::scheduler::slurm {

// Every command takes this path, and has a deadline. Times are in Unix seconds. The defaults in the
// user's variables do not apply, but for those that `keeps` names.
Question<std::string> command(const std::vector<std::string>& arguments,
                              bool (*keeps)(std::string_view name) = nullptr);
Question<> order(const std::vector<std::string>& arguments);

// squeue with these options, about one allocation. The output is empty if Slurm has forgotten that.
Question<std::string> squeue_about(const std::string& allocation, std::vector<std::string> options);

// How Slurm's commands are to name an allocation. One task of an array has the array's own id,
// which they would take for all its tasks.
std::string job_argument(const std::string& allocation);
std::string user_option();

// The value of NAME= in the output of `scontrol show`, once for each record.
std::vector<std::string_view> values_in(std::string_view output, std::string_view name);

// From a line of `scontrol show config`, such as "KillWait = 30 sec".
std::string_view setting_in(std::string_view settings, std::string_view name);

// What follows `start`, such as "--account=", in the last option that has it.
std::string value_of_option(std::span<const std::string> options, std::string_view start);

// The words of each line that begins with a job's id. A command's warnings are left out.
std::vector<std::vector<std::string_view>> rows_of_jobs(std::string_view output);

std::set<std::string> parse_nodes(std::string_view list);

// Whether, by `scontrol show job`, the job's batch host keeps its steps in place of the controller.
bool has_step_manager(std::string_view job);

// The text of `scontrol show job`. Empty once the allocation has ended.
Question<std::string> description_of(const std::string& allocation);

// The same with each node's resources. An error once Slurm has forgotten the allocation.
Question<std::string> details_of(const std::string& allocation);

}  // namespace ferry::scheduler::slurm
