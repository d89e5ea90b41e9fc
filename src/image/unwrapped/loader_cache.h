// /etc/ld.so.cache, which gives the loader the paths of libraries by their names. This allocates
// nothing.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace ferry::image {

class LoaderCache {
 public:
  LoaderCache() {
    const long file = syscall(SYS_openat, AT_FDCWD, "/etc/ld.so.cache", O_RDONLY | O_CLOEXEC);
    if (file < 0) return;
    const long size = syscall(SYS_lseek, file, 0L, SEEK_END);
    if (const long start = syscall(SYS_mmap, nullptr, size, PROT_READ, MAP_PRIVATE, file, 0L);
        start != -1)
      whole_ = {reinterpret_cast<const char*>(start), static_cast<std::size_t>(size)};
    syscall(SYS_close, file);
    table_ = from(whole_, whole_.find("glibc-ld.so.cache1.1"));  // an older form may come first
  }
  LoaderCache(const LoaderCache&) = delete;
  LoaderCache& operator=(const LoaderCache&) = delete;
  ~LoaderCache() {
    if (!whole_.empty()) syscall(SYS_munmap, whole_.data(), whole_.size());
  }

  void for_each_path(std::string_view name, const auto& visit) const {
    constexpr std::size_t count_offset = 20;
    constexpr std::size_t header_bytes = 48;
    constexpr std::size_t entry_bytes = 24;
    constexpr std::size_t name_offset = 4;
    constexpr std::size_t path_offset = 8;
    const std::size_t end =
        std::min(table_.size(), header_bytes + number_at(count_offset) * entry_bytes);
    for (std::size_t entry = header_bytes; entry < end; entry += entry_bytes) {
      if (text_at(entry + name_offset) == name) visit(text_at(entry + path_offset));
    }
  }

 private:
  static std::string_view from(std::string_view text, std::size_t offset) {
    return text.substr(std::min(offset, text.size()));
  }

  std::size_t number_at(std::size_t offset) const {
    std::uint32_t number = 0;
    from(table_, offset).copy(reinterpret_cast<char*>(&number), sizeof number);
    return number;
  }

  // The text whose offset stands there.
  std::string_view text_at(std::size_t offset) const {
    const std::string_view rest = from(table_, number_at(offset));
    return rest.substr(0, rest.find('\0'));
  }

  std::string_view whole_;
  std::string_view table_;
};

}  // namespace ferry::image
