#include "link/shared_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "base/mapping_hint.h"

namespace ferry::link {

Result<SharedMemory> SharedMemory::map(int memory) {
  struct stat status{};
  if (fstat(memory, &status) != 0) return fail_errno("cannot measure a link's memory");
  const auto bytes = static_cast<std::size_t>(status.st_size);
  void* const start =
      mmap(next_mapping_hint(bytes), bytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  if (start == MAP_FAILED) return fail_errno("cannot map a link's memory");
  madvise(start, bytes, MADV_DONTFORK);
  return SharedMemory({static_cast<std::byte*>(start), bytes});
}

SharedMemory::~SharedMemory() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace ferry::link
