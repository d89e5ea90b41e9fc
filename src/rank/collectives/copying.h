// What a post costs is mostly the passing of its cache lines between cores. A writer must first
// take each line from those that have read it last.
#pragma once

#include <emmintrin.h>

#include "rank/collectives/scratch.h"

namespace ferry::rank::collectives {

// Beyond this the processor foresees the lines itself.
constexpr std::size_t prefetched_bytes_max = 4 * kibibyte;

inline void prefetch_for_reading(ByteView bytes) {
  for (std::size_t at = 0; at < std::min(bytes.size(), prefetched_bytes_max);
       at += cache_line_bytes)
    __builtin_prefetch(&bytes[at]);
}

inline void prefetch_for_writing(ByteView bytes) {
  for (std::size_t at = 0; at < std::min(bytes.size(), prefetched_bytes_max);
       at += cache_line_bytes)
    asm volatile("prefetchw %0" : : "m"(bytes[at]));
}

// Writes a post that has a part for each reader. Stores that bypass the cache do not wait for their
// lines. But they load the memory bus, so they do not pay if all ranks write long posts.
class PartWriter {
 public:
  enum class Writers : bool { one, all };

  PartWriter(std::size_t post_bytes, Writers writers)
      : bypasses_cache_(post_bytes > prefetched_bytes_max &&
                        (writers == Writers::one || post_bytes <= 64 * kibibyte)) {}

  void copy(ByteView part, std::byte* room) const {
    const std::size_t head_bytes =
        bypasses_cache_ ? -reinterpret_cast<std::uintptr_t>(room) % cache_line_bytes : part.size();
    std::size_t at = copy_bytes(piece_of(part, 0, head_bytes), room) - room;
    for (const std::size_t end = part.size() - (part.size() - at) % cache_line_bytes; at < end;
         at += sizeof(__m128i))
      _mm_stream_si128(reinterpret_cast<__m128i*>(room + at),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(&part[at])));
    copy_bytes(part.subspan(at), room + at);
  }

 private:
  const bool bypasses_cache_;
};

}  // namespace ferry::rank::collectives
