// A host's changes to the links in keeper/copy_marks.h.
#pragma once

namespace ferry::image {

void mark_released(int keeper_pid);

// Returns once no neighbour's signal can reach this copy any more.
void mark_retired(int keeper_pid);

}  // namespace ferry::image
