#include "link/boxes.h"

#include <immintrin.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/transient.h"

namespace ferry::link {

// A rank keeps the lock for one copy, which takes a few microseconds at most.
bool Box::try_lock() {
  constexpr int tries_max = 256;
  for (int tries = 0; tries < tries_max; ++tries) {
    if (!is_locked_.load(std::memory_order_relaxed) && !is_locked_.exchange(true)) return true;
    _mm_pause();
  }
  return false;
}

bool Box::try_put(ByteView bytes) {
  if (!try_lock()) return false;
  const bool fits = filled_bytes_ + bytes.size() <= bytes_max;
  if (fits) {
    copy_bytes(bytes, bytes_.data() + filled_bytes_);
    puts_.store(puts_ + 1, std::memory_order_relaxed);
    filled_bytes_.store(filled_bytes_ + bytes.size(), std::memory_order_relaxed);
  }
  unlock();
  return fits;
}

Result<Fd> Boxes::make_memory() {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (limit.rlim_cur < sizeof(Layout))
    return fail("boxes need a `ulimit -f` of {} bytes, not {}", sizeof(Layout), limit.rlim_cur);
  Fd memory(memfd_create(transient_memfd_name, MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), sizeof(Layout)) != 0)
    return fail_errno("cannot make the memory for boxes");
  return memory;
}

Result<Boxes> Boxes::map(int memory) {
  SharedMemory mapped = FERRY_TRY(SharedMemory::map(memory));
  if (mapped.bytes().size() != sizeof(Layout))
    return fail("{} bytes do not make boxes", mapped.bytes().size());
  return Boxes(std::move(mapped));
}

Box* Boxes::box_for(NodeId node) {
  Layout& layout = *reinterpret_cast<Layout*>(memory_.bytes().data());
  for (std::size_t index = 0; index < count; ++index) {
    NodeId found = 0;
    if (layout.nodes[index].compare_exchange_strong(found, node + 1) || found == node + 1)
      return &layout.boxes[index];
  }
  return nullptr;
}

}  // namespace ferry::link
