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
#include "image/guest/run_paths.h"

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

// One of its modules, or what such a module needs. The caller holds the loader's lock.
bool is_loaded_by_c_library(const char* path) {
  link_map* library = _r_debug.r_map;
  while (library != nullptr && library->l_name != path) library = library->l_next;
  if (library == nullptr) return false;
  if (std::strstr(path, "/libgcc_s.so") != nullptr) return true;
  for (; library != nullptr; library = first_to_need(*library)) {
    for (const char* part : {"/gconv/", "/libnss_", "/libidn2.so"}) {
      if (std::strstr(library->l_name, part) != nullptr) return true;
    }
  }
  return false;
}

}  // namespace

// The notes would clear the program's dlerror, which the C library's own loads leave as it is.
void note_libraries_being_loaded(const char* path) {
  if (has_started && !is_loaded_by_c_library(path)) note_new_libraries();
}

}  // namespace ferry::image

[[gnu::visibility("default")]] int dlclose(void* library) noexcept {
  ferry::image::note_new_libraries();
  return FERRY_NEXT(dlclose)(library);
}
