#include "link/fabric/library.h"

#include <dlfcn.h>

#include <ranges>

#include "base/fd.h"
#include "base/transient.h"
#include "link/fabric/imports.h"

namespace ferry::link::fabric {
namespace {

// `original` is the same file as the loader has mapped it. Returns the number of destructors.
//
// Without its SONAME nobody else finds the copy, and with DT_SYMBOLIC it calls its own functions
// and not those of the MPI library's libfabric. Its destructors close the cards, so they must not
// run at the exit of a fork, or while the service thread polls.
std::size_t make_private(std::string& file, const Object& original) {
  const auto dynamic = std::ranges::find(original.segments, PT_DYNAMIC, &Elf64_Phdr::p_type);
  std::size_t destructor_bytes = 0;
  for (Elf64_Dyn& entry : std::span(reinterpret_cast<Elf64_Dyn*>(&file.at(dynamic->p_offset)),
                                    dynamic->p_filesz / sizeof(Elf64_Dyn))) {
    if (entry.d_tag == DT_SONAME) entry.d_tag = DT_SYMBOLIC;
    if (entry.d_tag == DT_FINI_ARRAYSZ) destructor_bytes = std::exchange(entry.d_un.d_val, 0);
  }
  return destructor_bytes / sizeof(void (*)());
}

}  // namespace

// The original is loaded for a moment, because only it can find what it needs by $ORIGIN.
Result<std::unique_ptr<Library>> Library::load(const Settings& settings) {
  const std::unique_ptr<void, int (*)(void*)> original(
      load_movable(settings.library.c_str(), RTLD_NOW | RTLD_LOCAL), dlclose);
  if (!original) return fail("{}", dlerror());
  std::string file = FERRY_TRY(read_file(settings.library));
  const std::size_t destructors = make_private(file, object_of(original.get()));
  const Fd memory(memfd_create(transient_memfd_name, MFD_CLOEXEC));
  if (!memory || write(memory.get(), file.data(), file.size()) != std::ssize(file))
    return fail_errno("cannot copy {}", settings.library.native());

  // The loader would take a library that the program has loaded by the same path for this one.
  const std::string path = fmt::format("/proc/self/fd/../fd/{}", memory.get());
  std::unique_ptr<Library> library(new Library);
  library->handle_ = load_movable(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library->handle_ == nullptr) return fail("cannot load a copy of libfabric: {}", dlerror());
  library->destructors_ = {object_of(library->handle_).table<void (*const)()>(DT_FINI_ARRAY),
                           destructors};
#define FERRY_FIND(name)                                                                           \
  library->name = reinterpret_cast<decltype(library->name)>(dlsym(library->handle_, "fi_" #name)); \
  if (library->name == nullptr) return fail("{} lacks fi_" #name, settings.library.native());
  FERRY_FABRIC_CALLS(FERRY_FIND)
#undef FERRY_FIND
  redirect_imports(library->handle_, settings);
  return library;
}

Library::~Library() {
  for (const auto destructor : destructors_ | std::views::reverse) destructor();
  if (handle_ != nullptr) dlclose(handle_);
}

}  // namespace ferry::link::fabric
