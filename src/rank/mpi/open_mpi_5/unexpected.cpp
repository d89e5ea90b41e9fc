#include "rank/mpi/open_mpi_5/unexpected.h"

#include <new>

namespace ferry::rank::mpi::open_mpi_5 {
namespace {

constexpr std::size_t bookkeeping_bytes = 512;  // an estimate of ob1's own

// The message follows this struct in memory.
struct alignas(16) Kept {
  Rank sender;
  std::size_t memory_bytes;
};

void* allocate(Allocator* /*self*/, std::size_t bytes, std::size_t /*alignment*/) {
  auto* const kept =
      new (operator new(sizeof(Kept) + bytes)) Kept{current_sender, bookkeeping_bytes + bytes};
  if (kept->sender != any_rank) Endpoint::instance().note_kept(kept->sender, kept->memory_bytes);
  return kept + 1;
}

void release(Allocator* /*self*/, void* memory) {
  Kept* const kept = static_cast<Kept*>(memory) - 1;
  if (kept->sender != any_rank) Endpoint::instance().note_taken(kept->sender, kept->memory_bytes);
  operator delete(kept);
}

int succeed(Allocator* /*self*/) {
  return success;
}

}  // namespace

Allocator& unexpected_allocator() {
  static Allocator allocator{
      .allocate = allocate, .release = release, .compact = succeed, .finalize = succeed};
  return allocator;
}

}  // namespace ferry::rank::mpi::open_mpi_5
