#include "rank/mpi/absent_calls.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

constexpr std::uintptr_t page_bytes = 4 * kibibyte;

bool is_mpi_name(std::string_view name) {
  return name.starts_with("MPI") || name.starts_with("PMPI");
}

bool is_newer_than_mpi_3(std::string_view name) {
  constexpr std::array parts{"_Session_", "_Parrived", "_get_status_", "tach_buffer", "_notify"};
  const auto is_in_name = [&](const char* part) { return name.find(part) != name.npos; };
  return is_mpi_name(name) && (name.ends_with("_c") || std::ranges::any_of(parts, is_in_name));
}

// The program, or one of its libraries.
struct Object {
  std::uintptr_t base = 0;
  std::span<const Elf64_Phdr> segments;

  const Elf64_Phdr* segment_at(std::uintptr_t address, Elf64_Word type) const {
    const auto found = std::ranges::find_if(segments, [&](const Elf64_Phdr& segment) {
      return segment.p_type == type && address - base - segment.p_vaddr < segment.p_memsz;
    });
    return found != segments.end() ? &*found : nullptr;
  }

  std::uintptr_t entry(Elf64_Sxword tag) const {
    const auto dynamic = std::ranges::find(segments, PT_DYNAMIC, &Elf64_Phdr::p_type);
    if (dynamic == segments.end()) return 0;
    const auto* found = reinterpret_cast<const Elf64_Dyn*>(base + dynamic->p_vaddr);
    while (found->d_tag != DT_NULL && found->d_tag != tag) ++found;
    return found->d_un.d_val;
  }

  // The loader has added the base only if the dynamic section is writable.
  template <class Type>
  Type* table(Elf64_Sxword tag) const {
    const std::uintptr_t address = entry(tag);
    return reinterpret_cast<Type*>(address < base ? base + address : address);
  }

  int protection_of(std::uintptr_t address) const {
    const Elf64_Phdr* const sealed = segment_at(address, PT_GNU_RELRO);
    if (sealed != nullptr &&
        address / page_bytes < (base + sealed->p_vaddr + sealed->p_memsz) / page_bytes)
      return PROT_READ;
    const Elf64_Word flags = segment_at(address, PT_LOAD)->p_flags;
    return PROT_READ | ((flags & PF_W) != 0 ? PROT_WRITE : 0) |
           ((flags & PF_X) != 0 ? PROT_EXEC : 0);
  }

  void clear(Elf64_Addr& word) const {
    const auto address = reinterpret_cast<std::uintptr_t>(&word);
    const int protection = protection_of(address);
    void* const page = reinterpret_cast<void*>(address / page_bytes * page_bytes);
    if (mprotect(page, page_bytes, protection | PROT_WRITE) != 0) return;
    word = 0;
    mprotect(page, page_bytes, protection);
  }
};

std::vector<Object> list_objects() {
  std::vector<Object> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* list) {
        static_cast<std::vector<Object>*>(list)->push_back(
            {object->dlpi_addr, {object->dlpi_phdr, object->dlpi_phnum}});
        return 0;
      },
      &objects);
  return objects;
}

// The loader passes over a symbol whose value is 0. Returns the wrappers' addresses.
std::vector<Elf64_Addr> hide_wrappers(const Object& own, void* library) {
  std::vector<Elf64_Addr> wrappers;
  const char* const names = own.table<const char>(DT_STRTAB);
  // Only the hash table tells where the symbols end: at the last one of its last chain.
  const auto* const hashes = own.table<const std::uint32_t>(DT_GNU_HASH);
  const std::span buckets(hashes + 4 + 2 * std::size_t{hashes[2]}, hashes[0]);
  std::uint32_t last = std::ranges::max(buckets);
  while ((buckets.data()[buckets.size() + last - hashes[1]] & 1) == 0) ++last;
  for (Elf64_Sym& symbol : std::span(own.table<Elf64_Sym>(DT_SYMTAB), last + 1)) {
    const char* const name = names + symbol.st_name;
    if (symbol.st_value == 0 || !is_newer_than_mpi_3(name) || dlsym(library, name) != nullptr)
      continue;
    wrappers.push_back(own.base + symbol.st_value);
    own.clear(symbol.st_value);
  }
  return wrappers;
}

// `is_absent` gets the name and the address that it is bound to.
template <class IsAbsent>
void unbind_weak_references(const Object& object, IsAbsent is_absent) {
  const char* const names = object.table<const char>(DT_STRTAB);
  const auto* const symbols = object.table<const Elf64_Sym>(DT_SYMTAB);
  const std::size_t count = object.entry(DT_RELASZ) / sizeof(Elf64_Rela);
  const std::span relocations(object.table<const Elf64_Rela>(DT_RELA), count);
  // The leading ones name no symbol.
  for (const Elf64_Rela& relocation : relocations.subspan(object.entry(DT_RELACOUNT))) {
    const auto type = ELF64_R_TYPE(relocation.r_info);
    if (type != R_X86_64_GLOB_DAT && type != R_X86_64_64) continue;
    const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
    if (ELF64_ST_BIND(symbol.st_info) != STB_WEAK || symbol.st_shndx != SHN_UNDEF) continue;
    auto& word = *reinterpret_cast<Elf64_Addr*>(object.base + relocation.r_offset);
    if (is_absent(names + symbol.st_name, word)) object.clear(word);
  }
}

const Object& own_among(const std::vector<Object>& objects) {
  return *std::ranges::find_if(objects, [](const Object& object) {
    return object.segment_at(reinterpret_cast<std::uintptr_t>(&list_objects), PT_LOAD) != nullptr;
  });
}

// The wrappers stay visible, for an MPI that the program may load later.
void unbind_without_mpi() {
  const std::vector<Object> objects = list_objects();
  const Object& own = own_among(objects);
  const auto is_absent = [&](const char* name, Elf64_Addr address) {
    return own.segment_at(address, PT_LOAD) != nullptr && is_mpi_name(name) &&
           dlsym(RTLD_NEXT, name) == nullptr;
  };
  for (const Object& object : objects) unbind_weak_references(object, is_absent);
}

// A program may ask before MPI_Init.
[[gnu::constructor]] void hide_if_linked() {
  if (dlsym(RTLD_NEXT, "PMPI_Init") != nullptr) {
    hide_absent_calls();
  } else {
    unbind_without_mpi();
  }
  dlerror();
}

}  // namespace

void hide_absent_calls() {
  Dl_info place{};
  if (dladdr(find_next_symbol("PMPI_Init"), &place) == 0) return;
  void* const library = dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return;
  const std::vector<Object> objects = list_objects();
  const std::vector<Elf64_Addr> wrappers = hide_wrappers(own_among(objects), library);
  dlclose(library);
  dlerror();
  if (wrappers.empty()) return;
  const auto is_absent = [&](const char* /*name*/, Elf64_Addr address) {
    return std::ranges::count(wrappers, address) > 0;
  };
  for (const Object& object : objects) unbind_weak_references(object, is_absent);
}

}  // namespace ferry::rank::mpi
