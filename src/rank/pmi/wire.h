// PMI-1 as lines of text on a descriptor, which is what MPICH speaks. A thread of the rank itself
// answers, so both ends of the socket are inside the process and move with it.
#pragma once

namespace ferry::rank::pmi {

// Starts that thread and sets PMI_FD, PMI_RANK and PMI_SIZE.
void serve_on_descriptor();
int served_descriptor();  // ferry's end, or -1

}  // namespace ferry::rank::pmi
