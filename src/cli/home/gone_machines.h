// A first node that was gone at a job's end, or that Slurm has got back, keeps its files as they
// were when they left. The later ones are the heir's, and the script may have changed or removed
// them, so the node cannot catch up. Its outdated files are noted beyond the job's record, in
// $FERRY_HOME/outdated, until the next launch there sets them aside.
#pragma once

#include "agent/home/record.h"

namespace ferry::cli {

// Before the job's record goes; also for replaced_machines.h. It blocks.
Result<> note_outdated_machines(const agent::home::Record& record,
                                const agent::home::StoreEntries& stores);

// An error if the same program has named that very node, since it may be meant to go on
// from those files.
Result<> clear_gone_machines(const protocol::JobSpec& spec);

}  // namespace ferry::cli
