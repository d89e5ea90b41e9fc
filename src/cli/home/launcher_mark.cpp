#include "cli/home/launcher_mark.h"

#include <sys/mman.h>

#include "agent/process_marks.h"

namespace ferry::cli {
namespace {

std::string name_of_mark(JobId job) {
  return fmt::format("ferry-attends-{:016x}", job);
}

}  // namespace

Fd mark_as_launcher(JobId job) {
  return Fd(memfd_create(name_of_mark(job).c_str(), MFD_CLOEXEC));
}

bool has_launcher_here(JobId job) {
  const auto marks = agent::find_process_marks(name_of_mark(job));
  return marks && !marks->empty();
}

}  // namespace ferry::cli
