// $FERRY_HOME/returns/ID.WRITER.json: what `ferry recover` needs to reach the nodes of a job whose
// end was cut short. The launcher and each node with a store keep one, since they may not share
// that directory. It holds no key. The stores themselves are listed beside it; see store_log.h.
#pragma once

#include "base/result.h"
#include "protocol/home/store_table.h"
#include "protocol/job_spec.h"

namespace ferry::agent::home {

using protocol::home::StoreEntries;
using protocol::home::StoreEntry;
using protocol::home::StoreStage;
using protocol::home::StoreTable;

struct Record {
  JobId job = 0;
  std::string name;
  std::vector<protocol::NodeSpec> nodes;
  protocol::AgentOptions agents;
  std::vector<NodeId> holders;           // with stores that no log lists, as ferry 0.2 left them
  std::vector<std::string> directories;  // where to search, beside the usual roots
  std::string health_command;
  std::string working_directory;    // in which that runs
  std::vector<NodeId> first_nodes;  // each once; empty in the records of 0.4 and earlier releases
};

constexpr const char* record_extension = ".json";
constexpr const char* store_log_extension = ".stores";

std::string records_directory();
std::string record_path(JobId job, std::string writer, std::string_view extension);

// Those that the job has declared, or begins in.
std::vector<std::string> directories_of(const protocol::JobSpec& spec);

Record record_of(const protocol::JobSpec& spec);
bool is_rerun(const protocol::JobSpec& spec, const Record& record);  // by name and directory
std::string to_text(const Record& record);
Result<Record> parse_record(std::string_view text);

// These block.
Result<std::string> read_own_file(const std::string& path);  // an error if it is another user's
Result<Record> read_record(const std::string& path);
Result<> write_record(const Record& record, const std::string& writer);

}  // namespace ferry::agent::home
