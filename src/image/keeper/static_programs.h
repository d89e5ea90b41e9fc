// A static program goes past all of the preloaded library's wrappers. So the keeper looks at a
// rank's first program before it starts, and the library at each later one. The caller may be a
// child of vfork, so this allocates nothing, and makes its system calls directly.
#pragma once

#include <elf.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <optional>

#include "image/files/notes.h"

namespace ferry::image::keeper {

inline void note_raw_lister(const char* program) {
  if (syscall(SYS_symlink, program, raw_lister_path) != 0 && errno != EEXIST)
    syscall(SYS_chmod, notes_directory, S_IRWXU | notes_lost_mode);
}

template <class Record>
bool read_record(int file, std::uint64_t offset, Record& record) {
  return syscall(SYS_pread64, file, &record, sizeof record, offset) == sizeof record;
}

template <class Header = Elf64_Ehdr, class Segment = Elf64_Phdr>
std::optional<Segment> find_segment(int file, const auto& is_wanted) {
  Header header{};
  Segment segment{};
  if (!read_record(file, 0, header) || header.e_phentsize != sizeof segment) return std::nullopt;
  for (unsigned i = 0; i < header.e_phnum; ++i) {
    if (!read_record(file, header.e_phoff + i * sizeof segment, segment)) break;
    if (is_wanted(segment)) return segment;
  }
  return std::nullopt;
}

// Go's runtime makes its system calls by itself, even in a dynamic program or in a library. Its
// linker leaves a note. `read` fills a record from an offset within the segment.
bool is_go_note(const Elf64_Phdr& segment, const auto& read) {
  const std::uint64_t step = segment.p_align == 8 ? 8 : 4;
  const auto padded = [step](std::uint64_t size) { return (size + step - 1) / step * step; };
  struct {
    Elf64_Nhdr header;
    std::array<char, 4> owner;
  } note{};
  for (std::uint64_t at = 0;
       segment.p_type == PT_NOTE && at < segment.p_filesz && read(at, note);) {
    if (note.header.n_namesz > 0 && note.owner == std::array<char, 4>{"Go"}) return true;
    at += padded(sizeof note.header + note.header.n_namesz) + padded(note.header.n_descsz);
  }
  return false;
}

inline bool is_built_by_go(int file) {
  const auto has_its_note = [file](const Elf64_Phdr& segment) {
    return is_go_note(segment, [&](std::uint64_t offset, auto& record) {
      return read_record(file, segment.p_offset + offset, record);
    });
  };
  return find_segment(file, has_its_note).has_value();
}

// ldd starts the loader, and Python's ctypes starts ldconfig to print its cache. Both are static,
// but neither asks for a group or lists the user's files.
inline bool is_tool_of_c_library(const struct stat& program) {
  constexpr std::array tools{"/sbin/ldconfig", "/sbin/ldconfig.real", "/lib64/ld-linux-x86-64.so.2",
                             "/lib/ld-linux.so.2"};
  return std::ranges::any_of(tools, [&](const char* path) {
    struct stat tool{};
    return syscall(SYS_stat, path, &tool) == 0 && tool.st_dev == program.st_dev &&
           tool.st_ino == program.st_ino;
  });
}

inline bool is_executable_file(const char* path, struct stat& status) {
  return syscall(SYS_stat, path, &status) == 0 && S_ISREG(status.st_mode) &&
         syscall(SYS_access, path, X_OK) == 0;
}

// What the kernel makes of a file that it is to execute.
class ProgramFile {
 public:
  static constexpr int interpreters_max = 5;  // that the kernel follows

  void read(int file, const struct stat& status) {
    syscall(SYS_pread64, file, start_.data(), start_.size() - 1, 0L);
    const auto is_loader = [](const auto& segment) { return segment.p_type == PT_INTERP; };
    const auto has_loader = [&] {
      return find_segment(file, is_loader) || find_segment<Elf32_Ehdr, Elf32_Phdr>(file, is_loader);
    };
    counts_as_static_ = std::memcmp(start_.data(), ELFMAG, SELFMAG) == 0 &&
                        (has_loader() ? is_built_by_go(file) : !is_tool_of_c_library(status));
  }

  // A program that could not be read may be anything.
  bool counts_as_static() const { return counts_as_static_; }

  // Null unless it is a script.
  const char* interpreter() {
    if (std::memcmp(start_.data(), "#!", 2) != 0) return nullptr;
    char* const name = &start_[2] + std::strspn(&start_[2], " \t");
    name[std::strcspn(name, " \t\n")] = '\0';
    return name;
  }

 private:
  std::array<char, 257> start_{};  // as much as the kernel reads, and a zero
  bool counts_as_static_ = true;
};

}  // namespace ferry::image::keeper
