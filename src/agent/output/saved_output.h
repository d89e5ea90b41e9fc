// The output and the status that a node has left in $FERRY_HOME/output, since it was cut off when
// its job ended, or was shut down afterwards. It leaves NAME.out and NAME.err, and then NAME.json.
#pragma once

#include <set>

#include "base/result.h"
#include "protocol/output/messages.h"

namespace ferry::agent {

struct SavedOutput {
  std::string stem;  // the path of its files, without the suffix
  std::string job_name;
  std::string job_id;
  std::string node;
  protocol::JobExit job_exit;
  Duration expiry{};          // in Unix time
  std::set<Rank> ranks;       // whose output this is
  std::set<Rank> owed_ranks;  // on all nodes: those whose output the job's status waits for

  static SavedOutput of(const protocol::JobSpec& spec, NodeId node, protocol::JobExit job_exit);

  // These use the disk.
  Result<> write(const std::string& output, const std::string& errors) const;
  void remove() const;
  // From now on, that name stands for a later job, and so does no name at all.
  static void note_launch(const std::string& name);
  bool is_meant_by(const std::string& job) const;
  static std::vector<SavedOutput> find_all();  // the latest first; removes those that have expired
};

// Standard output and standard error, as a launcher would have printed them.
std::array<std::string, 2> print_to_texts(std::vector<protocol::output::Chunk> chunks,
                                          protocol::LineLabel label, std::uint32_t rank_count);

}  // namespace ferry::agent
