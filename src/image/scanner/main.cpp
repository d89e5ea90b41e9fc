// The scanner: code that a host runs on new threads of a stopped process, to digest its memory.
// It is position independent, and uses no library and no thread-local data.
#include <sys/syscall.h>

#include <algorithm>

#define XXH_INLINE_ALL
#define XXH_NO_STDLIB
#define XXH_NO_STREAM
#define XXH_PREFETCH_DIST 4096  // the CPU's own prefetcher stops at the end of a page
#include <xxhash.h>

#include "image/scanner/job.h"

namespace ferry::image::scanner {
namespace {

constexpr std::uint64_t pieces_per_turn = 16;
constexpr std::uint64_t page_bytes = 4096;

void digest(Piece& piece, std::uint64_t seed) {
  Digest result{};
  for (std::uint64_t page = piece.start; page < piece.start + piece.size; page += page_bytes) {
    const XXH128_hash_t hash =
        XXH3_128bits_withSeed(reinterpret_cast<const void*>(page), page_bytes, seed);
    result = with_next_page(result, {hash.low64, hash.high64});
  }
  piece.result = result;
}

}  // namespace

extern "C" [[noreturn, gnu::section(".entry")]] void scan(Job* job) {
  auto* const pieces = reinterpret_cast<Piece*>(job + 1);
  for (std::uint64_t i = 0; (i = job->next_piece.fetch_add(pieces_per_turn)) < job->piece_count;) {
    for (const std::uint64_t end = std::min(i + pieces_per_turn, job->piece_count); i < end; ++i)
      digest(pieces[i], job->seed);
  }
  for (;;) asm volatile("syscall" : : "a"(SYS_exit), "D"(0) : "rcx", "r11", "memory");
}

}  // namespace ferry::image::scanner
