#include "rank/mpi/absent_calls.h"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <string_view>
#include <utility>

#include "base/loaded_objects.h"
#include "image/guest/search_path.h"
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

bool is_of_newer_c_library(std::string_view name) {
  constexpr std::array<std::string_view, 8> names{"close_range", "closefrom",   "execveat",
                                                  "getdents64",  "mknod",       "openat2",
                                                  "pidfd_spawn", "pidfd_spawnp"};
  return std::ranges::count(names, name) != 0;
}

bool starts_mpi(std::string_view name) {
  return is_mpi_name(name) && (name.ends_with("MPI_Init") || name.ends_with("MPI_Init_thread"));
}

Object own_object() {
  return object_at(reinterpret_cast<const void*>(&own_object));
}

template <class Visit>
void for_each_wrapper(Visit visit) {
  const Object own = own_object();
  const char* const names = own.table<const char>(DT_STRTAB);
  for (Elf64_Sym& symbol : own.symbols_by_gnu_hash()) {
    if (symbol.st_value != 0) visit(own, names + symbol.st_name, symbol.st_value);
  }
}

// The loader passes over a symbol whose value is 0. Returns whether it has hidden any.
template <class IsUnwanted>
bool hide_wrappers(IsUnwanted is_unwanted) {
  bool any = false;
  for_each_wrapper([&](const Object& own, const char* name, Elf64_Addr& value) {
    if (!is_unwanted(name)) return;
    any = true;
    own.set(value, 0);
  });
  return any;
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
  const auto is_absent = [&](const char* name) {
    return is_newer_than_mpi_3(name) && dlsym(library, name) == nullptr;
  };
  references_are_left |= hide_wrappers(is_absent);
  if (!std::exchange(references_are_left, false)) return;
  for (const Object& object : list_objects()) unbind_wrappers(object, is_absent);
}

// Without an MPI its wrappers stay, for one that the program may load later.
void hide_absent_from_program() {
  const bool has_mpi = is_defined_elsewhere("PMPI_Init");
  references_are_left |= hide_wrappers([&](const char* name) {
    return (is_of_newer_c_library(name) || (has_mpi && is_newer_than_mpi_3(name))) &&
           !is_defined_elsewhere(name);
  });
}

// The wrappers of MPI_Init and its kin, while they are hidden, with their values.
constinit std::array<std::pair<Elf64_Addr*, Elf64_Addr>, 4> hidden_starts{};

// Another thread's dlopen may come at the same time, and must wait until they are all back.
void show_starts() {
  static constinit std::mutex mutex;
  const std::scoped_lock lock(mutex);
  for (auto& [place, value] : hidden_starts) {
    if (place != nullptr) own_object().set(*std::exchange(place, nullptr), value);
  }
  image::before_first_load = nullptr;
}

// Until its first dlopen, a program that began without MPI has none.
void hide_starts_until_a_load() {
  if (image::has_begun_a_load || image::before_first_load.exchange(show_starts) != nullptr) return;
  std::size_t count = 0;
  for_each_wrapper([&](const Object& own, const char* name, Elf64_Addr& value) {
    if (!starts_mpi(name) || is_defined_elsewhere(name)) return;
    hidden_starts.at(count++) = {&value, value};
    own.set(value, 0);
  });
}

}  // namespace

bool may_be_absent(std::string_view name) {
  return is_mpi_name(name) || is_of_newer_c_library(name);
}

void expect_unseen_loads() {
  image::has_begun_a_load = true;
  show_starts();
}

void hide_absent_calls_from_dlsym() {
  hide_absent_from_program();
  hide_starts_until_a_load();
}

// It opens no library, since that would run the library's constructors out of their order. Nor does
// it use the heap, as a dlsym that fails would: the program's allocator may not be ready.
void hide_absent_calls_at_start() {
  hide_absent_calls_from_dlsym();
  const bool has_mpi = is_defined_elsewhere("PMPI_Init");
  if (has_mpi && !std::exchange(references_are_left, false)) return;
  const auto is_absent = [&](const char* name) {
    return (is_of_newer_c_library(name) ||
            (has_mpi ? is_newer_than_mpi_3(name) : is_mpi_name(name))) &&
           !is_defined_elsewhere(name);
  };
  find_object([&](const Object& object) {
    unbind_wrappers(object, is_absent);
    return false;
  });
}

// The other wrappers, of the C library's calls, serve the rank's moves and stay.
void withdraw_mpi_wrappers() {
  const auto is_of_mpi = [](std::string_view name) {
    constexpr std::array prefixes{"MPI", "PMPI", "mpi_", "pmpi", "PMI_", "PMIx_", "mca_"};
    return std::ranges::any_of(prefixes, [&](const char* each) { return name.starts_with(each); });
  };
  hide_wrappers(is_of_mpi);
  const Object own = own_object();
  for (const Object& object : list_objects()) {
    const auto bind_to_library = [&](const Import& import) {
      if (!is_of_mpi(import.name) || own.segment_at(import.word, PT_LOAD) == nullptr) return;
      if (void* const next = find_next_symbol(import.name))
        object.set(import.word, reinterpret_cast<Elf64_Addr>(next));
    };
    if (object.base == own.base) continue;
    object.for_each_import(object.data_relocations(), bind_to_library);
    object.for_each_import(object.call_relocations(), bind_to_library);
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
