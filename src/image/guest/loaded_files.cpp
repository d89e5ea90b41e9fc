// The kernel opens a script's interpreter, and the loader a program's libraries, by calls that no
// wrapper sees. A move compares them while they are mapped. These notes outlast that.
#include "image/guest/loaded_files.h"

#include <dlfcn.h>
#include <fcntl.h>

#include <cstring>

#include "image/guest/absent_libraries.h"
#include "image/guest/kept_errno.h"
#include "image/guest/loader_search.h"
#include "image/guest/locate.h"
#include "image/guest/lookups.h"
#include "image/guest/next.h"

namespace ferry::image {
namespace {

// Before that, the program's allocator may not be ready.
bool has_started = false;

void note_if_local(const char* name) {
  if (std::strchr(name, '/') == nullptr || is_system_path(name, false)) return;
  if (Path path; locate(AT_FDCWD, name, path)) note_program(name);
}

// dlopen notes only the library that it is asked for, and not those that come with it.
[[gnu::destructor]] void note_new_libraries() {
  const KeptErrno kept;
  AbsentLibraries absent;
  for (const std::string& path : paths_of_new_libraries()) {
    if (!is_system_path(path, false) && !absent.note(path)) note_if_local(path.c_str());
  }
}

[[gnu::constructor]] void note_first_files() {
  const KeptErrno kept;
  if (Path program; program.read_link("/proc/self/exe")) note_if_local(program.c_str());
  note_new_libraries();
  has_started = true;
}

}  // namespace

// The C library loads these modules by itself, and leaves the program's dlerror as it is. The notes
// would clear it.
void note_libraries_being_loaded(const char* path) {
  for (const char* part : {"/gconv/", "/libnss_", "/libgcc_s.so"}) {
    if (std::strstr(path, part) != nullptr) return;
  }
  if (has_started) note_new_libraries();
}

}  // namespace ferry::image

[[gnu::visibility("default")]] int dlclose(void* library) noexcept {
  ferry::image::note_new_libraries();
  return FERRY_NEXT(dlclose)(library);
}
