#include "rank/mpi/absent_calls.h"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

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

// `is_absent` gets the name and the address that it is bound to.
template <class IsAbsent>
void unbind_weak_references(const Object& object, IsAbsent is_absent) {
  object.for_each_import(object.data_relocations(), [&](const Import& import) {
    if (import.is_weak && is_absent(import.name, import.word)) object.set(import.word, 0);
  });
}

Object own_object() {
  return object_at(reinterpret_cast<const void*>(&own_object));
}

// The wrappers stay visible, for an MPI that the program may load later.
void unbind_without_mpi() {
  const std::vector<Object> objects = list_objects();
  const Object own = own_object();
  const auto is_absent = [&](const char* name, Elf64_Addr address) {
    return own.segment_at(address, PT_LOAD) != nullptr && is_mpi_name(name) &&
           dlsym(RTLD_NEXT, name) == nullptr;
  };
  for (const Object& object : objects) unbind_weak_references(object, is_absent);
}

bool references_are_left = false;  // to wrappers that have been hidden

void hide_absent_from(void* library) {
  const std::vector<Object> objects = list_objects();
  const Object own = own_object();
  const auto is_present = [&](const char* name) { return dlsym(library, name) != nullptr; };
  references_are_left |= hide_wrappers(own, is_present);
  if (!std::exchange(references_are_left, false)) return;
  const auto is_absent = [&](const char* name, Elf64_Addr address) {
    return own.segment_at(address, PT_LOAD) != nullptr && is_newer_than_mpi_3(name) &&
           !is_present(name);
  };
  for (const Object& object : objects) unbind_weak_references(object, is_absent);
}

}  // namespace

void hide_absent_calls_from_dlsym() {
  const Object own = own_object();
  const auto is_present = [&](const char* name) {
    return find_object(
               [&](const Object& each) { return each.base != own.base && each.defines(name); })
        .has_value();
  };
  if (is_present("PMPI_Init")) references_are_left |= hide_wrappers(own, is_present);
}

// It opens no library, since that would run the library's constructors out of their order.
void hide_absent_calls_at_start() {
  if (dlsym(RTLD_NEXT, "PMPI_Init") != nullptr) {
    hide_absent_from(RTLD_NEXT);
  } else {
    unbind_without_mpi();
  }
  dlerror();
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
