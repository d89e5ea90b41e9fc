#include "rank/mpi/absent_calls.h"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <utility>

#include "rank/mpi/loaded_objects.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

bool is_mpi_name(std::string_view name) {
  return name.starts_with("MPI") || name.starts_with("PMPI");
}

bool is_newer_than_mpi_3(std::string_view name) {
  constexpr std::array parts{"_Session_", "_Parrived", "_get_status_", "tach_buffer", "_notify"};
  const auto is_in_name = [&](const char* part) { return name.find(part) != name.npos; };
  return is_mpi_name(name) && (name.ends_with("_c") || std::ranges::any_of(parts, is_in_name));
}

// The loader passes over a symbol whose value is 0. Returns whether it has hidden any.
template <class IsPresent>
bool hide_wrappers(const Object& own, IsPresent is_present) {
  bool any = false;
  const char* const names = own.table<const char>(DT_STRTAB);
  // Only the hash table tells where the symbols end: at the last one of its last chain.
  const auto* const hashes = own.table<const std::uint32_t>(DT_GNU_HASH);
  const std::span buckets(hashes + 4 + 2 * std::size_t{hashes[2]}, hashes[0]);
  std::uint32_t last = std::ranges::max(buckets);
  while ((buckets.data()[buckets.size() + last - hashes[1]] & 1) == 0) ++last;
  for (Elf64_Sym& symbol : std::span(own.table<Elf64_Sym>(DT_SYMTAB), last + 1)) {
    const char* const name = names + symbol.st_name;
    if (symbol.st_value == 0 || !is_newer_than_mpi_3(name) || is_present(name)) continue;
    any = true;
    own.set(symbol.st_value, 0);
  }
  return any;
}

Object own_object() {
  return object_at(reinterpret_cast<const void*>(&own_object));
}

bool is_defined_elsewhere(const char* name) {
  const Object own = own_object();
  const auto defines = [&](const Object& each) {
    return each.base != own.base && each.defines(name);
  };
  return find_object(defines).has_value();
}

// Unbinds the weak references to those of this library's wrappers that `is_absent` names.
template <class IsAbsent>
void unbind_wrappers(const Object& object, IsAbsent is_absent) {
  const Object own = own_object();
  object.for_each_import(object.data_relocations(), [&](const Import& import) {
    if (import.is_weak && own.segment_at(import.word, PT_LOAD) != nullptr && is_absent(import.name))
      object.set(import.word, 0);
  });
}

bool references_are_left = false;  // to wrappers that have been hidden

void hide_absent_from(void* library) {
  const auto is_present = [&](const char* name) { return dlsym(library, name) != nullptr; };
  references_are_left |= hide_wrappers(own_object(), is_present);
  if (!std::exchange(references_are_left, false)) return;
  const auto is_absent = [&](const char* name) {
    return is_newer_than_mpi_3(name) && !is_present(name);
  };
  for (const Object& object : list_objects()) unbind_wrappers(object, is_absent);
}

}  // namespace

// Without an MPI the wrappers stay visible, for one that the program may load later.
void hide_absent_calls_from_dlsym() {
  if (is_defined_elsewhere("PMPI_Init"))
    references_are_left |= hide_wrappers(own_object(), is_defined_elsewhere);
}

// It opens no library, since that would run the library's constructors out of their order. Nor does
// it use the heap, as a dlsym that fails would: the program's allocator may not be ready.
void hide_absent_calls_at_start() {
  hide_absent_calls_from_dlsym();
  const bool has_mpi = is_defined_elsewhere("PMPI_Init");
  if (has_mpi && !std::exchange(references_are_left, false)) return;
  const auto is_absent = [&](const char* name) {
    return (has_mpi ? is_newer_than_mpi_3(name) : is_mpi_name(name)) && !is_defined_elsewhere(name);
  };
  find_object([&](const Object& object) {
    unbind_wrappers(object, is_absent);
    return false;
  });
}

void hide_absent_calls() {
  Dl_info place{};
  if (dladdr(find_next_symbol("PMPI_Init"), &place) == 0) return;
  void* const library = dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return;
  hide_absent_from(library);
  dlclose(library);
  dlerror();
}

}  // namespace ferry::rank::mpi
