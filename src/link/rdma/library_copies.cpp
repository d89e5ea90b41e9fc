#include "link/rdma/library_copies.h"

#include <link.h>
#include <sys/mman.h>

#include <cstring>
#include <tuple>

#include "base/bytes.h"

namespace ferry::link::rdma {
namespace {

constexpr std::uintptr_t page_bytes = 4 * kibibyte;
constexpr int anonymous = MAP_PRIVATE | MAP_ANONYMOUS;

std::byte* page_of(std::uintptr_t address) {
  return reinterpret_cast<std::byte*>(address / page_bytes * page_bytes);
}

bool is_part_of_rdma_core(std::string_view path) {
  const auto has = [&](std::string_view part) { return path.find(part) != path.npos; };
  return has("/libibverbs.so") || has("/libnl-") || has("-rdmav");
}

// If a step fails, the file stays mapped.
void replace_by_copy(MutableByteView pages, ElfW(Word) flags) {
  void* const copy = mmap(nullptr, pages.size(), PROT_READ | PROT_WRITE, anonymous, -1, 0);
  if (copy == MAP_FAILED) return;
  std::memcpy(copy, pages.data(), pages.size());
  const int protection =
      PROT_READ | ((flags & PF_W) != 0 ? PROT_WRITE : 0) | ((flags & PF_X) != 0 ? PROT_EXEC : 0);
  if (mprotect(copy, pages.size(), protection) != 0 ||
      mremap(copy, pages.size(), pages.size(), MREMAP_MAYMOVE | MREMAP_FIXED, pages.data()) ==
          MAP_FAILED)
    munmap(copy, pages.size());
}

}  // namespace

// The gaps between the segments map the file too. The loadable segments are listed first.
void replace_by_copies(const Object& object) {
  std::byte* last_end = nullptr;
  for (const ElfW(Phdr) & segment : object.segments) {
    const std::uintptr_t address = object.base + segment.p_vaddr;
    std::byte* const start = page_of(address);
    if (segment.p_type == PT_GNU_RELRO)
      mprotect(start, page_of(address + segment.p_memsz) - start, PROT_READ);
    if (segment.p_type != PT_LOAD) continue;
    if (last_end != nullptr && last_end < start)
      std::ignore = mmap(last_end, start - last_end, PROT_NONE, anonymous | MAP_FIXED, -1, 0);
    last_end = page_of(address + segment.p_memsz + page_bytes - 1);
    replace_by_copy({start, last_end}, segment.p_flags);
  }
}

LibraryCopies::LibraryCopies() {
  for (const Object& object : list_objects()) known_.insert(object.base);
}

LibraryCopies::~LibraryCopies() {
  find_object([&](const Object& object) {
    if (!known_.contains(object.base) && is_part_of_rdma_core(object.path))
      replace_by_copies(object);
    return false;
  });
}

}  // namespace ferry::link::rdma
