// $FERRY_HOME/returns/ID.WRITER.json: what `ferry recover` needs to find the stores of a job whose
// end was cut short. The launcher and each node with a store keep one, since they may not share
// that directory. It holds no key.
#pragma once

#include "net/worker.h"
#include "protocol/home/verdict.h"
#include "protocol/job_spec.h"

namespace ferry::agent::home {

struct Record {
  JobId job = 0;
  std::string name;
  std::vector<protocol::NodeSpec> nodes;
  protocol::AgentOptions agents;
  std::vector<NodeId> holders;           // those that the writer knows to have a store
  std::vector<std::string> directories;  // where to search, beside the usual roots
};

// Those that the job has declared, or begins in.
std::vector<std::string> directories_of(const protocol::JobSpec& spec);

std::string to_text(const Record& record);
Result<Record> parse_record(std::string_view text);

// A file that cannot be read is an error in the list.
std::vector<Result<Record>> read_records();

// After a complete return. The records of all writers go, unless a store stays for a silent node.
// Then ID.outdated, beside them, names the nodes whose files are outdated.
Result<> close_records(JobId job, const protocol::home::Verdict& verdict);
// An error if a rank of the new job would begin on such a node, and so could read what an earlier
// job of the same allocation, or of none, has left outdated there.
Result<> check_up_to_date(const protocol::JobSpec& spec);

// Keeps one writer's record of a job, without ever waiting for the disk.
class RecordKeeper {
 public:
  // `writer` is a node, or launcher_node.
  RecordKeeper(net::Loop& loop, const protocol::JobSpec& spec, NodeId writer);

  // Writes the record if these have changed, and removes it if there are none.
  void note_holders(std::vector<NodeId> holders, std::vector<std::string> directories);

  // Writes it anew if one of these has replaced a machine that it names.
  void note_nodes(const std::vector<protocol::NodeSpec>& nodes);

  bool has_written() const { return worker_.has_value(); }

  // Calls close_records(). `done` is called once, even if the disk hangs.
  void close(const protocol::home::Verdict& verdict, const net::Task& done);

 private:
  net::Worker& worker();
  void write();

  net::Loop& loop_;
  Record record_;
  NodeId writer_;
  std::optional<net::Worker> worker_;  // most jobs never need its thread
  net::Timer deadline_;
};

}  // namespace ferry::agent::home
