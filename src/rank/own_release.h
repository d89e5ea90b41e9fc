// Keeps a rank's programs to the job's release of this library. See agent/kept_release.h.
#pragma once

namespace ferry::rank {

// If an upgrade has put this library in the place of the job's, starts the program again with the
// kept copy. Call it before any constructor of the program's; only the first call has an effect.
void keep_to_release_of_job();

}  // namespace ferry::rank
