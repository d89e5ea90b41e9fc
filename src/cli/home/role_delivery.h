// At the end of a run under Slurm: its roles' files go to machines that the script still has, and
// the script's record learns where they are.
#pragma once

#include "base/result.h"
#include "protocol/home/verdict.h"

namespace ferry::cli {

void record_end_of_run(const protocol::JobSpec& spec);

// Another run may have given a machine up, of which this run has not yet heard.
protocol::JobSpec without_gone_machines(protocol::JobSpec spec,
                                        const protocol::home::StoreTable& stores);

// The roles must be locked since before the delivery.
Result<> record_delivery(const protocol::JobSpec& spec, const protocol::home::StoreTable& stores,
                         const std::vector<protocol::home::HolderReport>& reports);

}  // namespace ferry::cli
