// A batch job or a step that a rank has submitted is no part of it. See protocol/submitted_job.h.
#pragma once

namespace ferry::rank {

// In such a job, starts the program again without this library and ferry's variables. Call it
// before any constructor of the program's; only the first call has an effect.
void leave_submitted_job();

}  // namespace ferry::rank
