// $FERRY_HOME/returns as a whole: what all writers have on record. All these calls block.
#pragma once

#include <optional>

#include "agent/home/record.h"

namespace ferry::agent::home {

// Of what other jobs have brought to a node; see image/home/news.h. A script's machines share one
// writer, since its files go from each to the next.
constexpr const char* news_extension = ".news";
constexpr const char* borrowed_writer = "borrowed";

Result<std::vector<std::string>> list_files(std::optional<JobId> job, std::string_view extension);

// One for each job, from those of all its writers. A file that cannot be read is an error in the
// list. The latest job comes first, since a kept copy gets only the names that are still free.
std::vector<Result<Record>> read_records(std::optional<JobId> job = {});

// Of that job, or of all.
Result<StoreTable> read_stores(std::optional<JobId> job);

// Those whose files have left the node, by its own log. They may have come back since.
Result<std::set<JobId>> find_jobs_away_from(const std::string& node);

// Adds what a command has learned. If no store of the job is open then, all its files go. But a
// command on the host of the launch, if that has other records, has yet to ask for the nodes' logs.
enum class NodeLogs : bool { go, stay };
Result<> update_records(JobId job, const StoreEntries& learned, NodeLogs node_logs = NodeLogs::go);

// Of the notes that outlast all jobs on that node; see image/home/heirs.h. This does not block.
std::string spent_names_prefix(const std::string& node);

// Removes that writer's old files of jobs that have no record here. No command does, if it runs on
// a host with another $FERRY_HOME.
void remove_expired_logs(const std::string& writer, std::string_view extension = "");

}  // namespace ferry::agent::home
