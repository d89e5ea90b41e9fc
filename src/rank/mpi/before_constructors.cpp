// Corrects the bindings that libferry.so's wrappers have taken, before any code uses them. This
// library's own constructors run after those of the program's other libraries, which is too late.
// But the C library's start files make each object call __gmon_start__, if anybody defines it,
// before its constructors.
#include <cstdlib>
#include <string_view>
#include <utility>

#include "base/loaded_objects.h"
#include "image/guest/search_path.h"
#include "protocol/mpi_variables.h"
#include "rank/export.h"
#include "rank/mpi/absent_calls.h"
#include "rank/mpi/missed_wrappers.h"
#include "rank/mpi/private_stubs.h"
#include "rank/own_release.h"
#include "rank/submitted_job.h"

namespace ferry::rank::mpi {
namespace {

bool is_hidden = false;

// A program that is built for gprof has a __gmon_start__ of its own.
[[gnu::constructor]] void hide_once() {
  if (!std::exchange(is_hidden, true)) hide_absent_calls_at_start();
}

bool asks_whether_a_call_exists(const Object& object) {
  bool asks = false;
  object.for_each_import(object.data_relocations(), [&](const Import& import) {
    asks |= import.is_weak && may_be_absent(import.name);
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

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
FERRY_EXPORT void __gmon_start__() {
  leave_submitted_job();
  keep_to_release_of_job();
  const Object caller = object_at(__builtin_return_address(0));
  if (!image::has_begun_a_load && calls(caller, "dlmopen")) expect_unseen_loads();
  if (!is_hidden && asks_whether_a_call_exists(caller)) hide_once();
  if (!is_hidden && calls(caller, "dlsym")) hide_absent_calls_from_dlsym();
  if (*caller.path == '\0') return hide_job_from_mpirun(caller);
  bind_to_private_stub(caller);
  lead_to_launcher(caller);
}

}  // namespace ferry::rank::mpi
