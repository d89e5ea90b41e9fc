// Wraps MPI_File_open, to distinguish the files of MPI-IO from other files. MPI-IO is safe between
// the clients of an NFS server, so a move may separate ranks that write such a file.
#include <cstdint>
#include <utility>

#include "image/guest/coordination.h"
#include "rank/export.h"
#include "rank/mpi/shared_file_pointer.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// A handle is an int in one library and a pointer in another. Either is passed in a register.
using Handle = std::uintptr_t;
using FileOpen = int(Handle, const char*, int, Handle, void*);

template <class... Arguments>
int open_mpi_file(FileOpen* original, Arguments... arguments) {
  [[maybe_unused]] static const bool wrapped = (wrap_shared_file_pointers(), true);
  const bool nested = std::exchange(image::in_mpi_file_open, true);
  const int result = original(arguments...);
  image::in_mpi_file_open = nested;
  return result;
}

}  // namespace

#define FERRY_FILE_OPEN(name)                                                                \
  FERRY_EXPORT int name(Handle group, const char* path, int mode, Handle info, void* file) { \
    static FileOpen* const original = find_next<FileOpen>(#name);                            \
    return open_mpi_file(original, group, path, mode, info, file);                           \
  }

FERRY_FILE_OPEN(MPI_File_open)
FERRY_FILE_OPEN(PMPI_File_open)

}  // namespace ferry::rank::mpi
