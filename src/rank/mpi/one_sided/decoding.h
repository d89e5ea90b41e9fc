// Reads a datatype through MPI's own calls for decoding it.
#pragma once

#include "rank/mpi/one_sided/library.h"
#include "rank/window/origin.h"

namespace ferry::rank::mpi::one_sided {

bool is_predefined(Handle type);
void note_first_name(Handle type);  // before the program renames it  // or as lasting as one
// Whether it is known to be predefined elements in a row, without any gap.
bool is_plain_array(Handle type);
window::Datatype decode(Handle type);

}  // namespace ferry::rank::mpi::one_sided
