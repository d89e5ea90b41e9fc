// How an agent shows the other agents of its host that its ranks work on the real paths.
#pragma once

#include "base/fd.h"
#include "image/home/parcel.h"
#include "protocol/ids.h"

namespace ferry::agent::home {

Fd mark_use_of_real_paths(JobId job);  // until it is closed
Fd mark_as_telling();                  // for an agent's whole life: it would make that mark

enum class EqualFile : bool { is_no_clash, clashes };

// Whether another job's ranks see a file here under one of these names. It blocks.
bool clashes_with_running_job(const std::string& root, const image::local::FileStates& files,
                              JobId job, EqualFile equal);

}  // namespace ferry::agent::home
