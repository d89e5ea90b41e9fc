// MemorySanitizer checks the arguments of the C library's string functions. It does not see this
// library's stores, so it would take all of its strings for uninitialised. In such a program this
// library therefore calls those functions directly.
#include <dlfcn.h>

#include <string_view>

#include "base/loaded_objects.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] void __msan_init();

namespace ferry::rank::mpi {
namespace {

// Before this library's other constructors.
[[gnu::constructor(101)]] void bypass_memory_sanitizer() {
  if (&__msan_init == nullptr) return;
  const Object own = object_at(reinterpret_cast<const void*>(&bypass_memory_sanitizer));
  const auto bind = [&](const Import& import) {
    const std::string_view name = import.name;
    if (!name.starts_with("str") && !name.starts_with("stp") && !name.starts_with("mem")) return;
    if (void* const plain = dlsym(RTLD_NEXT, import.name))
      own.set(import.word, reinterpret_cast<Elf64_Addr>(plain));
  };
  own.for_each_import(own.data_relocations(), bind);
  own.for_each_import(own.call_relocations(), bind);
}

}  // namespace
}  // namespace ferry::rank::mpi
