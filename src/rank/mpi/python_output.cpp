// Under mpirun a program's output is a terminal, so Python prints it line by line. Python has no
// setting for that. Its unbuffered mode is no substitute: it drops the rest of a write that a
// signal has cut short.
#include <unistd.h>

#include "image/guest/next.h"
#include "rank/export.h"
#include "rank/mpi/loaded_objects.h"

namespace ferry::rank::mpi {
namespace {

// Python chooses the buffering of its streams before it calls itself initialized.
bool is_starting_python(const void* caller) {
  const Object object = object_at(caller);
  const auto is_initialized = reinterpret_cast<int (*)()>(object.address_of("Py_IsInitialized"));
  return is_initialized != nullptr && is_initialized() == 0;
}

}  // namespace

// Everyone else gets the truth, also Python's scripts, so that no log fills with colours.
FERRY_EXPORT int isatty(int descriptor) noexcept {
  const bool is_output = descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
  if (is_output && is_starting_python(__builtin_return_address(0))) return 1;
  return FERRY_NEXT(isatty)(descriptor);
}

}  // namespace ferry::rank::mpi
