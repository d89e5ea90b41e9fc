// A program that asks which ranks share its node is given its group. The library is only asked for
// a plain split, so no algorithm of its own learns of the group.
#include <algorithm>

#include "rank/endpoint.h"
#include "rank/mpi/one_sided/communicators.h"
#include "rank/mpi/one_sided/windows.h"

namespace ferry::rank::mpi::one_sided {
namespace {

bool means_node(int type, Handle info) {
  if (std::ranges::count(library.guided_splits, type) > 0)
    return value_in(info, "mpi_hw_resource_type") == "mpi_shared_memory";
  return std::ranges::count(library.splits_by_node, type) > 0;
}

// Collective, since a rank that passes MPI_UNDEFINED does not know what the others ask for. On an
// intercommunicator, the second round brings the news from the rank's own side.
bool is_split_by_node(Handle communicator, int type, Handle info) {
  if (!take_over_windows() || is_null_communicator(communicator)) return false;
  char by_node = means_node(type, info) ? 1 : 0;
  for (int rounds = is_intercommunicator(communicator) ? 2 : 1; rounds > 0; --rounds)
    by_node = std::max(by_node, std::ranges::max(gather_from_all(by_node, communicator)));
  return by_node != 0;
}

int split_by_group(Handle communicator, int type, int key, void* place) {
  const int color = type == undefined ? undefined : static_cast<int>(Endpoint::instance().group());
  return FERRY_MPI(_Comm_split, communicator, color, key, place);
}

}  // namespace

FERRY_WRAP(Comm_split_type, (Handle comm, int type, int key, Handle info, void* place),
           (comm, type, key, info, place),
           return is_split_by_node(comm, type, info) ? split_by_group(comm, type, key, place)
                                                     : next(comm, type, key, info, place))

}  // namespace ferry::rank::mpi::one_sided
