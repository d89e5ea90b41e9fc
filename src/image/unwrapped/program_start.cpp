// Part of the preloaded library: what must be done before an exec or a dlopen, since the kernel,
// the loader and a static program pass no wrapper.
#include "image/unwrapped/program_start.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/guest/descriptors_of_file.h"
#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"
#include "image/guest/owner_calls.h"
#include "image/guest/search_path.h"
#include "image/guest/state.h"
#include "image/keeper/static_programs.h"
#include "image/unwrapped/needed_libraries.h"

namespace ferry::image {
namespace {

bool may_see_old_cache() {
  return is_revalidating() && syscall(SYS_access, old_cache_path, F_OK) == 0;
}

void prepare(const char* path, char* const* environment, int interpreters_left) {
  refresh_program(path);
  struct stat status{};
  if (!keeper::is_executable_file(path, status)) return;
  keeper::ProgramFile program;
  with_descriptor_of(path, id_of(status), [&](int file) { program.read(file, status); });
  if (const char* const interpreter = program.interpreter()) {
    if (interpreters_left > 0) prepare(interpreter, environment, interpreters_left - 1);
  } else if (program.counts_as_static() ||
             (may_see_old_cache() && refresh_needed_libraries(path, environment).has_go)) {
    before_static_program(path);
  }
}

}  // namespace

// Code that passes no wrapper revalidates nothing, so it starts only once the old cache has
// expired.
void before_static_program(const char* path) {
  keeper::note_raw_lister(path);
  const timespec pause = to_timespec(timeouts::attribute_cache_margin);
  while (may_see_old_cache()) syscall(SYS_nanosleep, &pause, nullptr);
  if (syscall(SYS_access, old_cache_path, F_OK) == 0)
    ask_about_process({keeper::OwnerCall::drop_old_pages});
}

void before_exec(const char* path, char* const* environment) {
  const KeptErrno kept;
  prepare(path, environment, keeper::ProgramFile::interpreters_max);
}

void before_library(const char* name, const char* caller) {
  if (may_see_old_cache() && refresh_loaded_libraries(name, caller).has_go)
    before_static_program(name);
}

}  // namespace ferry::image
