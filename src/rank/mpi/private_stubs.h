// A module that a program loads privately may bring a stub of MPI, as sequential MUMPS does. The
// loader binds the module's calls to libferry.so's wrappers, which would pass them to the true MPI.
// A wrapper cannot tell whose call it has got: after a tail call it returns to another object.
#pragma once

#include "base/loaded_objects.h"

namespace ferry::rank::mpi {

// Binds those of the library's calls to a stub that the loader would bind there without
// libferry.so. Call it before the library's constructors.
void bind_to_private_stub(const Object& library);

}  // namespace ferry::rank::mpi
