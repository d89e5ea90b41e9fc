#include "image/guest/go_libraries.h"

#include <link.h>

#include <span>
#include <utility>

#include "image/guest/kept_errno.h"
#include "image/keeper/static_programs.h"
#include "image/unwrapped/program_start.h"

namespace ferry::image {
namespace {

// The process in which this thread has called dlopen. A child of fork must not list the libraries
// for its parent's call, since it may find the loader's lock taken for ever.
[[gnu::tls_model("initial-exec")]] constinit thread_local pid_t loading_process = 0;

// The program itself has no name here, and was looked at before its exec.
int find_go_library(dl_phdr_info* library, std::size_t, void* name) {
  const auto has_go_note = [library](const Elf64_Phdr& segment) {
    return keeper::is_go_note(segment, [&](std::uint64_t offset, auto& record) {
      if (offset + sizeof record > segment.p_filesz) return false;
      std::memcpy(&record, reinterpret_cast<char*>(library->dlpi_addr + segment.p_vaddr + offset),
                  sizeof record);
      return true;
    });
  };
  *static_cast<const char**>(name) = library->dlpi_name;
  return *library->dlpi_name != '\0' &&
         std::ranges::any_of(std::span(library->dlpi_phdr, library->dlpi_phnum), has_go_note);
}

[[gnu::constructor]] void note_go_libraries() {
  const KeptErrno kept;
  if (const char* name = nullptr; dl_iterate_phdr(find_go_library, &name) != 0)
    before_static_program(name);
}

}  // namespace

void expect_new_libraries() {
  loading_process = getpid();
}

void before_new_thread() {
  if (loading_process != 0 && std::exchange(loading_process, 0) == getpid()) note_go_libraries();
}

}  // namespace ferry::image
