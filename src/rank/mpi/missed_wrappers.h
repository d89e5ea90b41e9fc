// A program can start its MPI past this library's wrappers. ferry then stops the job with an error
// that says so, but only if that MPI gets as far as to turn to its launcher through this library.
#pragma once

#include "base/loaded_objects.h"

namespace ferry::rank::mpi {

// Call this for each library, before its constructors. It does not use the heap.
void lead_to_launcher(const Object& library);

}  // namespace ferry::rank::mpi
