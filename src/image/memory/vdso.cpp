#include "image/memory/vdso.h"

#include <elf.h>
#include <sys/auxv.h>

#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

template <class T>
std::span<const T> table_at(const Elf64_Ehdr& elf, std::size_t offset, std::size_t count) {
  return {reinterpret_cast<const T*>(reinterpret_cast<const char*>(&elf) + offset), count};
}

const Elf64_Ehdr& own_vdso() {
  static const Elf64_Ehdr none{};
  const auto* header = reinterpret_cast<const Elf64_Ehdr*>(getauxval(AT_SYSINFO_EHDR));
  return header != nullptr ? *header : none;
}

// The section headers come last.
std::size_t vdso_bytes() {
  return own_vdso().e_shoff + own_vdso().e_shnum * sizeof(Elf64_Shdr);
}

}  // namespace

Result<Range> vdso_of(int pid) {
  const std::string auxiliary = FERRY_TRY(read_proc(pid, "auxv"));
  for (std::size_t at = 0; at + sizeof(Elf64_auxv_t) <= auxiliary.size();
       at += sizeof(Elf64_auxv_t)) {
    Elf64_auxv_t entry;
    std::memcpy(&entry, &auxiliary[at], sizeof entry);
    if (entry.a_type == AT_SYSINFO_EHDR) return Range{entry.a_un.a_val, vdso_bytes()};
  }
  return fail("it has ended, or is not a 64-bit program with a vDSO");
}

// Not the code itself, which one kernel patches differently for different CPUs.
std::uint64_t vdso_signature() {
  const Elf64_Ehdr& elf = own_vdso();
  const auto sections = table_at<Elf64_Shdr>(elf, elf.e_shoff, elf.e_shnum);
  std::uint64_t signature = (vdso_bytes() + page_bytes - 1) / page_bytes;
  for (const Elf64_Shdr& section : sections) {
    if (section.sh_type != SHT_DYNSYM) continue;
    const char* names = table_at<char>(elf, sections[section.sh_link].sh_offset, 0).data();
    for (const auto& symbol :
         table_at<Elf64_Sym>(elf, section.sh_offset, section.sh_size / sizeof(Elf64_Sym))) {
      signature = digest_of(as_bytes(names + symbol.st_name), signature + symbol.st_value);
    }
  }
  return signature;
}

Result<std::uint64_t> vdso_system_call_offset() {
  const std::size_t offset =
      as_text(table_at<std::byte>(own_vdso(), 0, vdso_bytes())).find("\x0f\x05");
  if (offset == std::string_view::npos) return fail("this kernel's vDSO makes no system call");
  return offset;
}

}  // namespace ferry::image
