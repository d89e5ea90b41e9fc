// What `ferry check PROGRAM` finds out about a program's MPI.
#pragma once

#include "image/self_check.h"

namespace ferry::cli::mpi {

constexpr const char* program_subject = "program";

// Starts and ends the MPI of a program or a library in a job of two ranks on this host. The
// program's libraries are loaded, but none of its own code runs.
std::vector<image::Finding> check_program(const std::string& name);

}  // namespace ferry::cli::mpi
