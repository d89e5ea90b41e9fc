// An MPI that is linked into the program itself is out of libferry.so's reach.
#pragma once

#include "base/bytes.h"

namespace ferry::cli::mpi {

// Of a file's contents, whatever they are.
bool has_mpi_linked_in(ByteView file);

}  // namespace ferry::cli::mpi
