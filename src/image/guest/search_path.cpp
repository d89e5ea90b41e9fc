// Preloaded into the program. The C library searches for programs and libraries by calls of its
// own, which no wrapper sees.
#include "image/guest/search_path.h"

#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "image/guest/go_libraries.h"
#include "image/guest/kept_errno.h"
#include "image/guest/loader_search.h"
#include "image/guest/next.h"
#include "image/guest/path_search.h"
#include "image/guest/state.h"
#include "image/keeper/static_programs.h"

namespace ferry::image {
namespace {

// The loader passes over some files, such as those for other CPUs, so all of that name count.
void before_load(const char* name, void* caller) {
  expect_new_libraries();
  if (move_count() == 0) return;
  const KeptErrno kept;
  Dl_info place{};
  void* library = _r_debug.r_map;  // the loader counts generated code as the program's
  dladdr1(caller, &place, &library, RTLD_DL_LINKMAP);
  before_library(name, static_cast<link_map*>(library)->l_name);
  if (std::strchr(name, '/') != nullptr) return refresh_program(name);
  for (const std::string& directory : directories_searched_for(static_cast<link_map*>(library)))
    refresh_program((directory + "/" + name).c_str());
}

}  // namespace

void before_search(const char* name, const char* directories, char* const* environment) {
  const KeptErrno kept;
  search_for(name, directories, [&](const char* path) {
    before_exec(path, environment);
    struct stat status{};
    return path == name || keeper::is_executable_file(path, status);
  });
}

}  // namespace ferry::image

extern "C" [[gnu::used]] void* ferry_before_dlopen(const char* name, void* caller) {
  if (name != nullptr) {
    if (std::strstr(name, "libcuda.so") != nullptr) ferry::image::has_asked_for_cuda = true;
    ferry::image::has_begun_a_load = ferry::image::has_new_load = true;
    if (auto* const task = ferry::image::before_first_load.load()) task();
    ferry::image::before_load(name, caller);
  }
  return reinterpret_cast<void*>(FERRY_NEXT(dlopen));
}

#pragma GCC visibility push(default)

// The loader chooses the run path by the return address, so no frame of a wrapper may stay.
[[gnu::naked]] void* dlopen(const char* /*name*/, int /*mode*/) noexcept {
  asm("push %rdi\n"
      ".cfi_adjust_cfa_offset 8\n"
      "push %rsi\n"
      ".cfi_adjust_cfa_offset 8\n"
      "push %rsi\n"
      ".cfi_adjust_cfa_offset 8\n"
      "mov 24(%rsp), %rsi\n"
      "call ferry_before_dlopen\n"
      "mov 8(%rsp), %rsi\n"
      "mov 16(%rsp), %rdi\n"
      "add $24, %rsp\n"
      ".cfi_adjust_cfa_offset -24\n"
      "jmp *%rax");
}

#pragma GCC visibility pop
