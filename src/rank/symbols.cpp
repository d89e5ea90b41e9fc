#include "rank/symbols.h"

#include <dlfcn.h>
#include <link.h>

#include <string>
#include <vector>

namespace ferry::rank {
namespace {

std::vector<std::string> other_libraries() {
  std::vector<std::string> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* list) {
        const std::string_view path = object->dlpi_name;
        if (path.empty() || path.ends_with("/libferry.so")) return 0;
        static_cast<std::vector<std::string>*>(list)->emplace_back(path);
        return 0;
      },
      &paths);
  return paths;
}

struct Found {
  void* symbol = nullptr;
  bool is_beside_mpi = false;  // a true one, which has the profiling interface
};

// Looks in a loaded library, and in those that it needs.
Found find_in(const char* path, const char* name) {
  void* const library = dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return {};
  void* const symbol = dlsym(library, name);
  const bool is_beside_mpi = symbol != nullptr && dlsym(library, "PMPI_Init") != nullptr;
  dlclose(library);
  return {symbol, is_beside_mpi};
}

}  // namespace

void* find_next_symbol(const char* name) {
  if (void* symbol = dlsym(RTLD_NEXT, name)) return symbol;
  void* first = nullptr;
  for (const std::string& path : other_libraries()) {
    const Found found = find_in(path.c_str(), name);
    if (found.is_beside_mpi) return found.symbol;
    if (first == nullptr) first = found.symbol;
  }
  return first;
}

}  // namespace ferry::rank
