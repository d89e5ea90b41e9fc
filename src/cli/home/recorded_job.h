// A job as this host has it on record, and how a command reaches its nodes after its end.
#pragma once

#include "agent/home/record.h"
#include "cli/home/gathering.h"
#include "cli/launch/run_options.h"

namespace ferry::cli {

struct RecordedJob {
  agent::home::Record record;
  // If it has a launch note: the first nodes whose files may have left with no record here.
  std::optional<std::vector<NodeId>> unheard;
  bool is_served = false;  // some of its agents are known to be left
};

// A record that cannot be read is an error in the list. It blocks.
std::vector<Result<RecordedJob>> read_recorded_jobs();

// `given` may name another ssh, launcher or key than the job's.
Result<CallSetting> plan_calls(const RecordedJob& job, const RunOptions& given,
                               protocol::home::Gather question);

// Takes over the later machines that its nodes have named, also into its launch note.
void learn_machines(RecordedJob& job, const Gathering::Reports& reports);

// For a job with a launch note, once the logs have what its nodes have answered.
Result<> note_answers(const agent::home::Record& record, const std::vector<NodeId>& unheard,
                      const agent::home::StoreTable& stores);

// Those of `unheard` that have not answered. There is a report for each node of the job.
std::vector<NodeId> still_unheard(const RecordedJob& job, const Gathering::Reports& reports);

}  // namespace ferry::cli
