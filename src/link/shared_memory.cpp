#include "link/shared_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/mapping_hint.h"
#include "base/own_call.h"
#include "base/transient.h"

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

Result<SharedMemory> SharedMemory::make_transient(std::size_t bytes) {
  const Fd memory(memfd_create(transient_memfd_name, MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), static_cast<off_t>(bytes)) != 0)
    return fail_errno("cannot make a link's memory");
  return map(memory.get());
}

SharedMemory::~SharedMemory() {
  if (!bytes_.empty()) own_call(SYS_munmap, bytes_.data(), bytes_.size());
}

}  // namespace ferry::link
