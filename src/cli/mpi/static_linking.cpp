#include "cli/mpi/static_linking.h"

#include <elf.h>

#include <algorithm>
#include <cstring>
#include <optional>

namespace ferry::cli::mpi {
namespace {

ByteView part_of(ByteView file, std::uint64_t offset, std::uint64_t bytes) {
  if (offset > file.size() || bytes > file.size() - offset) return {};
  return file.subspan(offset, bytes);
}

template <class Record>
std::vector<Record> records_in(ByteView bytes) {
  std::vector<Record> records(bytes.size() / sizeof(Record));
  if (!records.empty()) std::memcpy(records.data(), bytes.data(), std::span(records).size_bytes());
  return records;
}

struct Symbols {
  bool defines_init = false;
  bool imports_mpi = false;
  std::vector<std::string_view> imports;

  void add(const Elf64_Sym& symbol, std::string_view names) {
    std::string_view name = names.substr(std::min<std::size_t>(symbol.st_name, names.size()));
    name = name.substr(0, name.find('\0'));
    if (symbol.st_shndx == SHN_UNDEF) imports.push_back(name.substr(0, name.find('@')));
    if (name.starts_with('P') || name.starts_with('p')) name.remove_prefix(1);
    if (symbol.st_shndx == SHN_UNDEF) {
      imports_mpi |= name.starts_with("MPI_") || name.starts_with("mpi_");
    } else {
      defines_init |= name == "MPI_Init" || name == "MPI_Init_thread";
    }
  }
};

std::optional<Symbols> symbols_of(ByteView file) {
  const auto headers = records_in<Elf64_Ehdr>(part_of(file, 0, sizeof(Elf64_Ehdr)));
  if (headers.empty() || !as_text(file).starts_with(ELFMAG)) return std::nullopt;
  const Elf64_Ehdr& header = headers.front();
  if (header.e_ident[EI_CLASS] != ELFCLASS64) return std::nullopt;
  const auto sections =
      records_in<Elf64_Shdr>(part_of(file, header.e_shoff, header.e_shnum * sizeof(Elf64_Shdr)));
  const auto contents = [&](const Elf64_Shdr& section) {
    return part_of(file, section.sh_offset, section.sh_size);
  };
  Symbols symbols;
  for (const Elf64_Shdr& section : sections) {
    const bool is_table = section.sh_type == SHT_SYMTAB || section.sh_type == SHT_DYNSYM;
    if (!is_table || section.sh_link >= sections.size()) continue;
    const std::string_view names = as_text(contents(sections[section.sh_link]));
    for (const Elf64_Sym& symbol : records_in<Elf64_Sym>(contents(section)))
      symbols.add(symbol, names);
  }
  return symbols;
}

// For a stripped program: words that only the libraries' own messages and settings hold.
bool has_words_of_a_library(std::string_view text) {
  const auto has = [&](std::string_view word) {
    return memmem(text.data(), text.size(), word.data(), word.size()) != nullptr;
  };
  return has("MPI_COMM_SELF") &&
         (has("MPIR_Init_thread") || has("MPII_Init_thread") || has("ompi_mpi_init:"));
}

}  // namespace

bool has_mpi_linked_in(ByteView file) {
  const std::optional<Symbols> symbols = symbols_of(file);
  // A profiling tool defines MPI_Init too, but imports the rest.
  return symbols && !symbols->imports_mpi &&
         (symbols->defines_init || has_words_of_a_library(as_text(file)));
}

std::vector<std::string_view> imports_of(ByteView file) {
  return symbols_of(file).value_or(Symbols()).imports;
}

}  // namespace ferry::cli::mpi
