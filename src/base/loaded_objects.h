// The tables of the program and its libraries, as the loader has left them in memory.
#pragma once

#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace ferry {

// An object's reference that the loader binds, to a symbol of its own or another's.
struct Import {
  const char* name;
  bool is_weak;      // and not defined by the object
  Elf64_Addr& word;  // where the object keeps the symbol's address
};

// The program, or one of its libraries.
struct Object {
  static constexpr std::uintptr_t page_bytes = 4 * kibibyte;

  std::uintptr_t base = 0;
  std::span<const Elf64_Phdr> segments;
  const char* path = "";  // empty for the program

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

  std::vector<std::string_view> needed_names() const {
    std::vector<std::string_view> names;
    const auto dynamic = std::ranges::find(segments, PT_DYNAMIC, &Elf64_Phdr::p_type);
    if (dynamic == segments.end()) return names;
    const auto* each = reinterpret_cast<const Elf64_Dyn*>(base + dynamic->p_vaddr);
    for (; each->d_tag != DT_NULL; ++each) {
      if (each->d_tag == DT_NEEDED)
        names.emplace_back(table<const char>(DT_STRTAB) + each->d_un.d_val);
    }
    return names;
  }

  bool defines(std::string_view name) const { return address_of(name) != 0; }

  // Of its own definition. Zero if there is none.
  std::uintptr_t address_of(std::string_view name) const {
    if (entry(DT_GNU_HASH) != 0) return address_by_gnu_hash(name);
    return entry(DT_HASH) != 0 ? address_by_older_hash(name) : 0;
  }

  std::uintptr_t address_if_named(std::uint32_t index, std::string_view name) const {
    const Elf64_Sym& symbol = table<const Elf64_Sym>(DT_SYMTAB)[index];
    const bool is_it =
        symbol.st_shndx != SHN_UNDEF && name == table<const char>(DT_STRTAB) + symbol.st_name;
    return is_it ? base + symbol.st_value : 0;
  }

  std::uintptr_t address_by_older_hash(std::string_view name) const {
    const auto* const hashes = table<const std::uint32_t>(DT_HASH);
    const std::span buckets(hashes + 2, hashes[0]);
    const std::span chains(hashes + 2 + hashes[0], hashes[1]);
    std::uint32_t hash = 0;
    for (const unsigned char letter : name) {
      hash = (hash << 4) + letter;
      hash = (hash ^ (hash >> 24 & 0xf0)) & 0x0fff'ffff;
    }
    if (buckets.empty()) return 0;
    for (std::uint32_t index = buckets[hash % buckets.size()]; index != 0; index = chains[index]) {
      if (const std::uintptr_t address = address_if_named(index, name)) return address;
    }
    return 0;
  }

  std::uintptr_t address_by_gnu_hash(std::string_view name) const {
    const auto* const hashes = table<const std::uint32_t>(DT_GNU_HASH);
    const std::span buckets(hashes + 4 + 2 * std::size_t{hashes[2]}, hashes[0]);
    std::uint32_t hash = 5381;
    for (const unsigned char letter : name) hash = hash * 33 + letter;
    if (buckets.empty() || buckets[hash % buckets.size()] == 0) return 0;
    for (std::uint32_t index = buckets[hash % buckets.size()];; ++index) {
      if (const std::uintptr_t address = address_if_named(index, name)) return address;
      if ((buckets.data()[buckets.size() + index - hashes[1]] & 1) != 0) return 0;
    }
  }

  // Only the hash table tells where the symbols end: at the last one of its last chain.
  std::span<Elf64_Sym> symbols_by_gnu_hash() const {
    const auto* const hashes = table<const std::uint32_t>(DT_GNU_HASH);
    const std::span buckets(hashes + 4 + 2 * std::size_t{hashes[2]}, hashes[0]);
    std::uint32_t last = std::ranges::max(buckets);
    while ((buckets.data()[buckets.size() + last - hashes[1]] & 1) == 0) ++last;
    return {table<Elf64_Sym>(DT_SYMTAB), last + 1};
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

  void set(Elf64_Addr& word, Elf64_Addr value) const {
    const auto address = reinterpret_cast<std::uintptr_t>(&word);
    const int protection = protection_of(address);
    void* const page = reinterpret_cast<void*>(address / page_bytes * page_bytes);
    if (mprotect(page, page_bytes, protection | PROT_WRITE) != 0) return;
    word = value;
    mprotect(page, page_bytes, protection);
  }

  // The leading ones name no symbol, and are left out.
  std::span<const Elf64_Rela> data_relocations() const {
    return std::span(table<const Elf64_Rela>(DT_RELA), entry(DT_RELASZ) / sizeof(Elf64_Rela))
        .subspan(entry(DT_RELACOUNT));
  }

  std::span<const Elf64_Rela> call_relocations() const {
    return {table<const Elf64_Rela>(DT_JMPREL), entry(DT_PLTRELSZ) / sizeof(Elf64_Rela)};
  }

  template <class Visit>
  void for_each_import(std::span<const Elf64_Rela> relocations, Visit visit) const {
    const char* const names = table<const char>(DT_STRTAB);
    const auto* const symbols = table<const Elf64_Sym>(DT_SYMTAB);
    for (const Elf64_Rela& relocation : relocations) {
      const auto type = ELF64_R_TYPE(relocation.r_info);
      if (type != R_X86_64_GLOB_DAT && type != R_X86_64_64 && type != R_X86_64_JUMP_SLOT) continue;
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      const bool is_weak =
          symbol.st_shndx == SHN_UNDEF && ELF64_ST_BIND(symbol.st_info) == STB_WEAK;
      visit(Import{names + symbol.st_name, is_weak,
                   *reinterpret_cast<Elf64_Addr*>(base + relocation.r_offset)});
    }
  }
};

inline std::vector<Object> list_objects() {
  std::vector<Object> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* list) {
        static_cast<std::vector<Object>*>(list)->push_back(
            {object->dlpi_addr, {object->dlpi_phdr, object->dlpi_phnum}, object->dlpi_name});
        return 0;
      },
      &objects);
  return objects;
}

// These do not use the heap.
template <class IsWanted>
std::optional<Object> find_object(IsWanted is_wanted) {
  std::pair<IsWanted&, std::optional<Object>> search{is_wanted, {}};
  dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* argument) {
        auto& [wants, found] = *static_cast<decltype(search)*>(argument);
        const Object object{info->dlpi_addr, {info->dlpi_phdr, info->dlpi_phnum}, info->dlpi_name};
        if (wants(object)) found = object;
        return found ? 1 : 0;
      },
      &search);
  return search.second;
}

inline Object object_at(const void* address) {
  const auto number = reinterpret_cast<std::uintptr_t>(address);
  const auto holds = [&](const Object& each) {
    return each.segment_at(number, PT_LOAD) != nullptr;
  };
  return find_object(holds).value_or(Object{});
}

}  // namespace ferry
