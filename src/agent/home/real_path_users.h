// How an agent shows the other agents of its host that its ranks work on the real paths.
#pragma once

#include "base/fd.h"
#include "image/home/parcel.h"
#include "protocol/ids.h"

namespace ferry::agent::home {

Fd mark_use_of_real_paths(JobId job);  // until it is closed
Fd mark_as_telling();                  // for an agent's whole life: it would make that mark

// Whether another job's ranks see a file here under a name that the parcel has too. It blocks.
bool clashes_with_running_job(const image::home::Parcel& parcel, JobId job);

}  // namespace ferry::agent::home
