#include "image/guest/path_buffer.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "image/guest/kept_errno.h"

// A program's ThreadSanitizer sees the C library's writes to a buffer, but not this library's
// atomics. These tell it that a buffer changes hands. They are null in any other program.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] void __tsan_acquire(void* address);
extern "C" [[gnu::weak, gnu::visibility("default")]] void __tsan_release(void* address);
extern "C" [[gnu::weak, gnu::visibility("default")]] void __tsan_mutex_create(void*, unsigned);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace ferry::image {
namespace {

struct alignas(64) Slot {
  std::array<char, PathBuffer::bytes> text;
  std::atomic<bool> is_taken;
};

// Only the pages of the first few are ever touched.
std::array<Slot, 64> pool;

// Go's race detector has the other two names, with other arguments.
bool has_thread_sanitizer() {
  return __tsan_mutex_create != nullptr;
}

char* take_slot() {
  for (Slot& slot : pool) {
    if (slot.is_taken.exchange(true, std::memory_order_acquire)) continue;
    if (has_thread_sanitizer()) __tsan_acquire(slot.text.data());
    return slot.text.data();
  }
  return nullptr;
}

char* map_buffer() {
  const KeptErrno kept;
  const long address = syscall(SYS_mmap, 0L, PathBuffer::bytes, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0L);
  if (address != -1) return reinterpret_cast<char*>(address);
  sched_yield();  // so that another thread gives a buffer back
  return nullptr;
}

}  // namespace

PathBuffer::PathBuffer() {
  while (data_ == nullptr) {
    data_ = take_slot();
    if (data_ == nullptr) data_ = map_buffer();
  }
  *data_ = '\0';
}

PathBuffer::~PathBuffer() {
  const std::uintptr_t offset =
      reinterpret_cast<std::uintptr_t>(data_) - reinterpret_cast<std::uintptr_t>(pool.data());
  if (offset < sizeof pool) {
    if (has_thread_sanitizer()) __tsan_release(data_);
    pool[offset / sizeof(Slot)].is_taken.store(false, std::memory_order_release);
  } else {
    const KeptErrno kept;
    syscall(SYS_munmap, data_, bytes);
  }
}

}  // namespace ferry::image
