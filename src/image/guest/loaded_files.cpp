// The kernel opens a script's interpreter, and the loader a program's libraries, by calls that no
// wrapper sees. A move compares them while they are mapped. These notes outlast that.
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>

#include <atomic>
#include <cstring>

#include "image/guest/kept_errno.h"
#include "image/guest/loader_search.h"
#include "image/guest/locate.h"
#include "image/guest/lookups.h"
#include "image/guest/next.h"

namespace ferry::image {
namespace {

void note_if_local(const char* name) {
  if (std::strchr(name, '/') == nullptr || is_system_path(name, false)) return;
  if (Path path; locate(AT_FDCWD, name, path)) note_program(name);
}

// Another node may have a library of that name where the loader looked first, and found none.
void note_places_before(const char* library, const std::vector<std::string>& directories) {
  const char* const name = std::strrchr(library, '/');
  if (name == nullptr) return;
  for (const std::string& directory : directories) {
    const std::string place = directory + name;
    if (place == library) return;
    note_if_local(place.c_str());
  }
}

// The loader itself. It is never unloaded, and all that dlopen loads is listed behind it.
const link_map* loader = nullptr;
std::atomic<std::uint64_t> loads_noted = 0;

[[gnu::constructor]] void note_first_files() {
  const KeptErrno kept;
  if (Path program; program.read_link("/proc/self/exe")) note_if_local(program.c_str());
  const std::vector<std::string> directories = directories_searched_for(_r_debug.r_map);
  for (const link_map* library = _r_debug.r_map; library != nullptr; library = library->l_next) {
    note_places_before(library->l_name, directories);
    note_if_local(library->l_name);
    if (library->l_addr == _r_debug.r_ldbase) loader = library;
  }
}

// dlopen notes only the library that it is asked for, and not those that come with it.
[[gnu::destructor]] void note_later_files() {
  const KeptErrno kept;
  for (const link_map* library = loader; library != nullptr; library = library->l_next)
    note_if_local(library->l_name);
}

// Runs under the loader's lock, so no other thread changes the list.
int note_if_loaded_more(dl_phdr_info* first, std::size_t /*bytes*/, void* /*unused*/) {
  if (loads_noted.exchange(first->dlpi_adds) != first->dlpi_adds) note_later_files();
  return 1;
}

}  // namespace
}  // namespace ferry::image

[[gnu::visibility("default")]] int dlclose(void* library) noexcept {
  dl_iterate_phdr(ferry::image::note_if_loaded_more, nullptr);
  return FERRY_NEXT(dlclose)(library);
}
