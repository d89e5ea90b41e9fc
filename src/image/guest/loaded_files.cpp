// The kernel opens a script's interpreter, and the loader a program's libraries, by calls that no
// wrapper sees. A move compares them while they are mapped. These notes outlast that.
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>

#include "image/guest/kept_errno.h"
#include "image/guest/locate.h"
#include "image/guest/lookups.h"
#include "image/guest/next.h"

namespace ferry::image {
namespace {

void note_if_local(const char* name) {
  if (is_system_path(name, false)) return;
  const KeptErrno kept;
  if (Path path; locate(AT_FDCWD, name, path)) note_program(name);
}

// The keeper's child keeps its files for as long as the rank lives.
[[gnu::constructor]] void note_loaded_files() {
  const KeptErrno kept;
  if (syscall(SYS_getppid) == 1) return;
  if (Path program; program.read_link("/proc/self/exe")) note_if_local(program.c_str());
  for (const link_map* library = _r_debug.r_map; library != nullptr; library = library->l_next) {
    if (std::string_view(library->l_name).find('/') != std::string_view::npos)
      note_if_local(library->l_name);
  }
}

}  // namespace
}  // namespace ferry::image

// dlopen may have found the library by a search.
[[gnu::visibility("default")]] int dlclose(void* library) noexcept {
  if (const link_map* map = nullptr; dlinfo(library, RTLD_DI_LINKMAP, &map) == 0)
    ferry::image::note_if_local(map->l_name);
  return FERRY_NEXT(dlclose)(library);
}
