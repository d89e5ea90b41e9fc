#include "image/runs_static.h"

#include <elf.h>
#include <fcntl.h>

#include <array>
#include <cstring>
#include <string_view>

#include "image/guest/descriptors_of_file.h"

namespace ferry::image {
namespace {

template <class Header>
bool read_at(long file, std::uint64_t offset, Header& header) {
  return syscall(SYS_pread64, file, &header, sizeof header, offset) == sizeof header;
}

// A program of 32 bits does not load this library either.
bool is_static(long file) {
  Elf64_Ehdr elf{};
  if (!read_at(file, 0, elf) || std::memcmp(elf.e_ident, ELFMAG, SELFMAG) != 0) return false;
  if (elf.e_ident[EI_CLASS] != ELFCLASS64) return true;
  Elf64_Phdr segment{};
  for (std::size_t i = 0; i < elf.e_phnum; ++i) {
    if (!read_at(file, elf.e_phoff + i * sizeof segment, segment) || segment.p_type == PT_INTERP)
      return false;
  }
  return true;
}

// As much of a script's first line as the kernel reads.
using FirstLine = std::array<char, 256>;

// Null unless the file is a script.
const char* read_interpreter(long file, FirstLine& line) {
  line = {};
  if (syscall(SYS_pread64, file, line.data(), line.size() - 1, 0) < 2 ||
      !std::string_view(line.data()).starts_with("#!"))
    return nullptr;
  char* const name = &line[2] + std::strspn(&line[2], " \t");
  name[std::strcspn(name, " \t\n")] = '\0';
  return name;
}

// To close another descriptor of the file would end the process's POSIX locks on it.
template <class Read>
auto read_program(const char* path, const struct stat& status, Read read) {
  long known = -1;
  for_each_descriptor_of(status, [&](int descriptor) { known = descriptor; });
  const long file = known >= 0 ? known : syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
  const auto answer = read(file);
  if (file != known) syscall(SYS_close, file);
  return answer;
}

// The C library's own, which Python and ldd run to look for libraries.
bool writes_nothing(std::string_view path) {
  return path.ends_with("/ldconfig") || path.ends_with("/ldconfig.real") ||
         path.ends_with("/ld-linux-x86-64.so.2") || path.ends_with("/ld-linux.so.2");
}

}  // namespace

// An interpreter may itself be a script, to the kernel's limit.
bool runs_static(const char* path) {
  constexpr int interpreters_max = 5;
  FirstLine line;
  struct stat status{};
  for (int depth = 0; path != nullptr && depth <= interpreters_max; ++depth) {
    if (syscall(SYS_stat, path, &status) != 0 || !S_ISREG(status.st_mode) || writes_nothing(path))
      return false;
    const auto look = [&](long file) {
      path = read_interpreter(file, line);
      return path == nullptr && is_static(file);
    };
    if (read_program(path, status, look)) return true;
  }
  return false;
}

}  // namespace ferry::image
