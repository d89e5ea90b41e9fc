// libferry.so wraps calls that older MPI libraries lack. A program that asks whether such a call
// exists, by a weak symbol or by dlsym, must get the library's answer.
#pragma once

namespace ferry::rank::mpi {

// A program may ask before MPI_Init, and a library in its constructor.
void hide_absent_calls_at_start();

// The part of that which needs no heap, for a constructor that may ask dlsym.
void hide_absent_calls_from_dlsym();

// Call this once the MPI library is loaded.
void hide_absent_calls();

}  // namespace ferry::rank::mpi
