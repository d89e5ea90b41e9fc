// libferry.so wraps calls that older MPI libraries or C libraries lack. A program that asks whether
// such a call exists, by a weak symbol or by dlsym, must get the library's answer.
#pragma once

#include <string_view>

namespace ferry::rank::mpi {

bool may_be_absent(std::string_view name);

// A program may ask before MPI_Init, and a library in its constructor.
void hide_absent_calls_at_start();

// The part of that which needs no heap, for a constructor that may ask dlsym.
void hide_absent_calls_from_dlsym();

// For a program that may load its MPI by dlmopen, which libferry.so does not wrap.
void expect_unseen_loads();

// Call this once the MPI library is loaded.
void hide_absent_calls();

// From now on this process's calls of MPI, and MPI's calls of its launcher, go past libferry.so.
void withdraw_mpi_wrappers();

}  // namespace ferry::rank::mpi
