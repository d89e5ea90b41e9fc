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

}  // namespace

void* find_next_symbol(const char* name) {
  if (void* symbol = dlsym(RTLD_NEXT, name)) return symbol;
  for (const std::string& path : other_libraries()) {
    void* library = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    void* symbol = dlsym(library, name);
    dlclose(library);
    if (symbol != nullptr) return symbol;
  }
  return nullptr;
}

}  // namespace ferry::rank
