// A node that was off when a job ended gets that job's files once it is repaired.
#pragma once

#include "cli/home/node_call.h"
#include "protocol/home/store_table.h"
#include "scheduler/visit.h"

namespace ferry::cli {

// As check_up_to_date(). If only another program's or directory's job has left the first nodes
// outdated, it runs `ferry recover` for that first. A job that is run again may have staged its
// input anew, and its user has to decide.
Result<> catch_up_and_check(const protocol::JobSpec& spec);

// Under Slurm, once the job's allocation is over: gets allocations on the nodes between which files
// wait, and has the calls use them.
std::vector<scheduler::Visit> visit_nodes_outside(const std::string& jobs_allocation,
                                                  const protocol::home::StoreTable& stores,
                                                  CallSetting& setting);

}  // namespace ferry::cli
