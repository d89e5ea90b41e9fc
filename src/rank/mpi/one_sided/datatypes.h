// The decoded form of each datatype that one-sided calls have used.
#pragma once

#include "rank/mpi/one_sided/library.h"
#include "rank/window/origin.h"

namespace ferry::rank::mpi::one_sided {

// Valid until the program frees the datatype.
const window::Datatype& datatype_of(Handle type);
const window::Datatype* find_predefined(Handle type);  // null for a derived datatype

// Call this for each new window, and before the first collective. Sessions can end the library and
// start it again, and it then gives the numbers of keys and datatypes out anew.
void forget_datatypes_of_earlier_starts();

}  // namespace ferry::rank::mpi::one_sided
