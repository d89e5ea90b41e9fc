// While a first node is silent, its files get their names on their holder. If other ranks began
// there, the next job's would take those files for their own, so the names are only for the
// meantime. The store lists them. These calls block.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// After the plan has been carried out. Unchanged input that has taken a free name does not count.
void note_interim_names(const local::StoredRoot& store, const Versions& versions, const Plan& plan);
FileStates read_interim_names(const local::StoredRoot& store);

// Once the first node has the files. Each becomes NAME.ferry-ID, and a file that it had displaced
// gets its name back. Nothing changes if somebody has gone on working with one of them. Gives the
// paths that are free again.
std::vector<std::string> give_interim_names_back(const local::StoredRoot& store);

}  // namespace ferry::image::home
