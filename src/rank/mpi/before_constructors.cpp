// Corrects the bindings that libferry.so's wrappers have taken, before any code uses them. This
// library's own constructors run after those of the program's other libraries, which is too late.
// But the C library's start files make each object call __gmon_start__, if anybody defines it,
// before its constructors.
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "protocol/mpi_variables.h"
#include "rank/export.h"
#include "rank/mpi/absent_calls.h"
#include "rank/mpi/loaded_objects.h"
#include "rank/mpi/missed_wrappers.h"
#include "rank/own_release.h"
#include "rank/submitted_job.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

bool is_hidden = false;

// A program that is built for gprof has a __gmon_start__ of its own.
[[gnu::constructor]] void hide_once() {
  if (!std::exchange(is_hidden, true)) hide_absent_calls_at_start();
}

bool asks_for_mpi(const Object& object) {
  bool asks = false;
  object.for_each_import(object.data_relocations(), [&](const Import& import) {
    const std::string_view name = import.name;
    asks |= import.is_weak && (name.starts_with("MPI") || name.starts_with("PMPI"));
  });
  return asks;
}

bool calls(const Object& object, std::string_view name) {
  bool is_found = false;
  const auto look = [&](const Import& import) { is_found |= import.name == name; };
  object.for_each_import(object.data_relocations(), look);
  object.for_each_import(object.call_relocations(), look);
  return is_found;
}

// Open MPI 4's mpirun refuses to run within a rank. With these variables it would crash first.
void hide_job_from_mpirun(const Object& program) {
  if (!calls(program, "orte_submit_init")) return;
  unsetenv(protocol::job_number_variable);
  unsetenv("OMPI_MCA_pmix");
  unsetenv("OMPI_MCA_orte_create_session_dirs");
}

template <class Visit>
void for_each_mpi_import(const Object& library, Visit visit) {
  const auto filter = [&](const Import& import) {
    if (std::string_view(import.name).starts_with("MPI_")) visit(import);
  };
  library.for_each_import(library.data_relocations(), filter);
  library.for_each_import(library.call_relocations(), filter);
}

// The program's own definition comes before this library's.
bool reaches_wrapper(const char* name) {
  const auto address = reinterpret_cast<std::uintptr_t>(dlsym(RTLD_DEFAULT, name));
  return object_at(&is_hidden).segment_at(address, PT_LOAD) != nullptr;
}

// Returns the stub's function, if it has bound the import to one.
void* bind_to_stub(const Object& library, const Import& import) {
  void* const stub =
      reaches_wrapper(import.name) ? find_private_stub(library.path, import.name) : nullptr;
  if (stub != nullptr) library.set(import.word, reinterpret_cast<Elf64_Addr>(stub));
  dlerror();
  return stub;
}

// Unless the loader has bound some to a true MPI, which then comes first in the library's scope.
void bind_other_calls(const Object& library, const Object& stub) {
  const Object own = object_at(&is_hidden);
  const std::array known{&library, &stub, &own};
  bool has_true_mpi = false;
  for_each_mpi_import(library, [&](const Import& import) {
    const auto holds = [&](const Object* each) { return each->segment_at(import.word, PT_LOAD); };
    has_true_mpi |= import.word != 0 && std::ranges::none_of(known, holds);
  });
  if (has_true_mpi) return;
  for_each_mpi_import(library, [&](const Import& import) { bind_to_stub(library, import); });
}

// A wrapper cannot tell whose call it has got: after a tail call it returns to another object.
void bind_to_private_stub(const Object& library) {
  const void* stub = nullptr;
  for_each_mpi_import(library, [&](const Import& import) {
    const std::string_view name = import.name;
    if (name != "MPI_Init" && name != "MPI_Init_thread" && name != "MPI_Finalize") return;
    stub = bind_to_stub(library, import) ?: stub;
  });
  if (stub != nullptr) bind_other_calls(library, object_at(stub));
}

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
FERRY_EXPORT void __gmon_start__() {
  leave_submitted_job();
  keep_to_release_of_job();
  const Object caller = object_at(__builtin_return_address(0));
  if (!is_hidden && asks_for_mpi(caller)) hide_once();
  if (!is_hidden && calls(caller, "dlsym")) hide_absent_calls_from_dlsym();
  if (*caller.path == '\0') return hide_job_from_mpirun(caller);
  bind_to_private_stub(caller);
  lead_to_launcher(caller);
}

}  // namespace ferry::rank::mpi
