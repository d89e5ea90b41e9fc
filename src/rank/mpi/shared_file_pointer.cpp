// Open MPI keeps an MPI file's shared pointer in a lock file, which it names after the file and the
// pid of the communicator's first rank. Two handles of one file would share that pointer, and
// closing either would delete it. So each open adds a serial number to the name.
#include <fmt/core.h>

#include <atomic>
#include <cstdint>

#include "rank/export.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// MPI_BYTE's number in Open MPI's Fortran bindings. Its C handle is an address in the program.
constexpr int fortran_byte = 1;

int broadcast(std::uint64_t& number, void* communicator) {
  void* const byte = find_next<void*(int)>("PMPI_Type_f2c")(fortran_byte);
  return find_next<int(void*, int, void*, int, void*)>("PMPI_Bcast")(&number, sizeof number, byte,
                                                                     0, communicator);
}

}  // namespace

// Collective. The original uses `name` only for the lock file.
FERRY_EXPORT int mca_sharedfp_lockedfile_file_open(void* communicator, const char* name, int mode,
                                                   void* info, void* file) {
  static std::atomic<std::uint64_t> files_opened = 0;
  std::uint64_t serial = files_opened++;
  if (const int error = broadcast(serial, communicator); error != 0) return error;
  return find_next<int(void*, const char*, int, void*, void*)>(__func__)(
      communicator, fmt::format("{}-{}", name, serial).c_str(), mode, info, file);
}

}  // namespace ferry::rank::mpi
