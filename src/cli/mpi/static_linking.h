// Detects an MPI that is linked into the program itself, where libferry.so cannot reach it.
#pragma once

#include "base/bytes.h"

namespace ferry::cli::mpi {

// `file` may have any contents.
bool has_mpi_linked_in(ByteView file);

// The names that it takes from libraries. They lie in `file`.
std::vector<std::string_view> imports_of(ByteView file);

}  // namespace ferry::cli::mpi
