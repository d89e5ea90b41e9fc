// Corrects the bindings that libferry.so's wrappers have taken, before any code uses them. This
// library's own constructors run after those of the program's other libraries, which is too late.
// But the C library's start files make each object call __gmon_start__, if anybody defines it,
// before its constructors.
#include <dlfcn.h>

#include <string_view>
#include <utility>

#include "rank/export.h"
#include "rank/mpi/absent_calls.h"
#include "rank/mpi/loaded_objects.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// A program that is built for gprof has a __gmon_start__ of its own.
[[gnu::constructor]] void hide_once() {
  static bool is_done = false;
  if (!std::exchange(is_done, true)) hide_absent_calls_at_start();
}

// A wrapper cannot tell whose call it has got: after a tail call it returns to another object.
void bind_to_private_stub(const Object& library) {
  const auto bind = [&](const Import& import) {
    const std::string_view name = import.name;
    if (name != "MPI_Init" && name != "MPI_Init_thread" && name != "MPI_Finalize") return;
    if (void* const stub = find_private_stub(library.path, import.name))
      library.set(import.word, reinterpret_cast<Elf64_Addr>(stub));
    dlerror();
  };
  library.for_each_import(library.data_relocations(), bind);
  library.for_each_import(library.call_relocations(), bind);
}

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
FERRY_EXPORT void __gmon_start__() {
  hide_once();
  const std::vector<Object> objects = list_objects();
  const Object* const caller = find_object(objects, __builtin_return_address(0));
  if (caller != nullptr && *caller->path != '\0') bind_to_private_stub(*caller);
}

}  // namespace ferry::rank::mpi
