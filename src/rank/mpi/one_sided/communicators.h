// What ferry asks the library about a program's communicator. take_over_windows() must be true.
#pragma once

#include <vector>

#include "rank/mpi/one_sided/library.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi::one_sided {

// All other calls here need a communicator that is not null.
inline bool is_null_communicator(Handle communicator) {
  return library.handle(communicator) == library.null_communicator ||
         library.handle(communicator) == 0;
}

inline bool is_intercommunicator(Handle communicator) {
  int answer = 0;
  FERRY_MPI(_Comm_test_inter, communicator, &answer);
  return answer != 0;
}

inline int size_of(Handle communicator) {
  int size = 0;
  FERRY_MPI(_Comm_size, communicator, &size);
  return size;
}

inline int rank_in(Handle communicator) {
  int rank = 0;
  FERRY_MPI(_Comm_rank, communicator, &rank);
  return rank;
}

// Collective. On an intercommunicator it gives the values of the other side.
template <class Value>
std::vector<Value> gather_from_all(const Value& own, Handle communicator) {
  int count = size_of(communicator);
  if (is_intercommunicator(communicator)) FERRY_MPI(_Comm_remote_size, communicator, &count);
  std::vector<Value> all(count);
  constexpr int bytes = sizeof(Value);
  if (FERRY_MPI(_Allgather, &own, bytes, library.byte_type, all.data(), bytes, library.byte_type,
                communicator) != 0)
    pmi::refuse("the program has passed a communicator on which MPI_Allgather fails");
  return all;
}

}  // namespace ferry::rank::mpi::one_sided
