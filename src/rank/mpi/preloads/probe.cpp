// `ferry check PROGRAM` preloads this before libferry.so. So it runs once the program's libraries
// are ready, and before any code of the program's own. It starts and ends their MPI, and exits.
#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <cstdio>

namespace {

template <class Function>
Function* find(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
}

// The version that it prints is empty without an MPI.
[[gnu::constructor]] void probe() {
  std::array<char, 8192> version{};  // MPICH's size, the largest
  if (auto* const get_version = find<int(char*, int*)>("PMPI_Get_library_version")) {
    int length = 0;
    get_version(version.data(), &length);
    if (find<int(int*, char***)>("MPI_Init")(nullptr, nullptr) != 0 ||
        find<int()>("MPI_Finalize")() != 0)
      _exit(1);
  }
  dprintf(STDOUT_FILENO, "ferry-probe: %s\n", version.data());
  _exit(0);
}

}  // namespace
