#include "agent/address_reserve.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <mutex>
#include <new>
#include <utility>

#include "base/bytes.h"
#include "base/timeouts/memory.h"

namespace ferry::agent {
namespace {

// Enough for malloc to grow its heap once, and too little for a thread's stack.
constexpr std::size_t reserve_piece_bytes = mebibyte;
constexpr std::size_t reserve_pieces_max = 32;
constexpr std::size_t pieces_for_loop = reserve_pieces_max / 2;

struct ReservePieces {
  std::mutex mutex;
  std::array<void*, reserve_pieces_max> starts{};
  std::size_t count = 0;
  std::uint64_t given_up = 0;
} reserve;

// Then the allocation that has failed is a large one, whose caller expects that.
bool has_room_for_small_objects() {
  void* volatile object = std::malloc(4 * kibibyte);  // NOLINT(*-no-malloc): `new` would recurse
  const bool has_room = object != nullptr;
  std::free(object);  // NOLINT(*-no-malloc)
  return has_room;
}

// `new` tries again when this returns.
void give_up_piece() {
  thread_local std::uint64_t seen = 0;
  const std::scoped_lock lock(reserve.mutex);
  if (std::exchange(seen, reserve.given_up) != reserve.given_up) return;
  const bool is_loop = gettid() == getpid();
  if (reserve.count <= (is_loop ? 0 : pieces_for_loop) ||
      (!is_loop && has_room_for_small_objects()))
    throw std::bad_alloc();
  munmap(reserve.starts.at(--reserve.count), reserve_piece_bytes);
  seen = ++reserve.given_up;
}

void refill_reserve() {
  const std::scoped_lock lock(reserve.mutex);
  while (reserve.count < reserve_pieces_max) {
    void* const start =
        mmap(nullptr, reserve_piece_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) return;
    reserve.starts.at(reserve.count++) = start;
  }
}

}  // namespace

AddressReserve::AddressReserve(net::Loop& loop) : refill_(loop) {
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  refill_reserve();
  std::set_new_handler(give_up_piece);
  refill_.every(timeouts::address_reserve_refill, refill_reserve);
}

}  // namespace ferry::agent
