// Decides what the end of one rank means for the job. The exit statuses are those of mpirun.
#pragma once

#include "base/result.h"
#include "protocol/launcher_rules.h"
#include "protocol/rank_messages.h"
#include "protocol/report.h"

namespace ferry::agent {

// `who` is text such as "rank 3 on node n1". Returns nothing if the job continues.
std::optional<protocol::JobExit> job_exit_for_exit(std::string_view who, protocol::RankStage stage,
                                                   int wait_status);
// Whether the other ranks run on if that is a failure.
bool ends_alone(const protocol::LauncherRules& rules, const protocol::RankReport& rank,
                int wait_status);
protocol::JobExit job_exit_for_abort(std::string_view who, const protocol::Abort& abort);
protocol::JobExit job_exit_for_stray(std::string_view who, std::string_view program);
protocol::JobExit job_exit_for_failed_start(std::string_view who, const Error& error);
protocol::JobExit job_exit_for_second_start(std::string_view who);

// A line for the rank's standard error. Empty if there are no `names`.
std::string warning_of_killed(std::string_view who, const std::vector<std::string>& names,
                              bool fails_job);

}  // namespace ferry::agent
