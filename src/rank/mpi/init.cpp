// MPI_Init and its kin, wrapped. Until a process calls one of them libferry.so does nothing, so the
// scripts and children that inherit the preload are not disturbed. Fortran calls the PMPI names.
#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <utility>

#include "rank/export.h"
#include "rank/mpi/start_up.h"
#include "rank/mpi/symbols.h"

namespace ferry::rank::mpi {
namespace {

// Its first line. Unlike most of MPI, this may be asked before MPI_Init.
std::string library_version() {
  constexpr std::size_t version_bytes_max = 8192;  // MPICH's, the largest
  auto* get_version = find_next<int(char*, int*)>("MPI_Get_library_version");
  if (get_version == nullptr) return "of unknown make";
  std::string text(version_bytes_max, '\0');
  int length = 0;
  get_version(text.data(), &length);
  text.resize(text.find_first_of(std::string_view(",\n\0", 3)));
  std::replace(text.begin(), text.end(), '\t', ' ');
  return text;
}

// A profiling tool's MPI_Init calls PMPI_Init, so these calls can nest.
bool wrapped = false;

template <class... Arguments>
int initialize(const char* name, Arguments... arguments) {
  auto* original = find_next<int(Arguments...)>(name);
  if (original == nullptr) {
    refuse(fmt::format("the program calls {} but has loaded no MPI library", name));
  }
  if (std::exchange(wrapped, true)) return original(arguments...);
  begin_start_up(library_version());
  const int status = original(arguments...);
  end_start_up();
  return status;
}

}  // namespace

FERRY_EXPORT int MPI_Init(int* argc, char*** argv) {
  return initialize("MPI_Init", argc, argv);
}

FERRY_EXPORT int PMPI_Init(int* argc, char*** argv) {
  return initialize("PMPI_Init", argc, argv);
}

FERRY_EXPORT int MPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  return initialize("MPI_Init_thread", argc, argv, required, provided);
}

FERRY_EXPORT int PMPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  return initialize("PMPI_Init_thread", argc, argv, required, provided);
}

}  // namespace ferry::rank::mpi
