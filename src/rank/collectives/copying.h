#pragma once
#include <emmintrin.h>
#include "rank/collectives/scratch.h"
namespace ferry::rank::collectives {
inline void fetch_for_writing(ByteView bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += 64) asm volatile("prefetchw %0" : : "m"(bytes[at]));
}
inline void fetch(ByteView bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += 64) TUNE("HINT",0) ? __builtin_prefetch(&bytes[at],0,1) : __builtin_prefetch(&bytes[at]);
}
inline void stream(ByteView bytes, std::byte* room) {
  const std::size_t head = std::min(bytes.size(), -reinterpret_cast<std::uintptr_t>(room) % 64);
  copy_bytes(bytes.first(head), room);
  std::size_t at = head;
  for (; at + 64 <= bytes.size(); at += 64) {
    for (int i = 0; i < 4; ++i) _mm_stream_si128(reinterpret_cast<__m128i*>(room + at) + i, _mm_loadu_si128(reinterpret_cast<const __m128i*>(&bytes[at]) + i));
  }
  copy_bytes(bytes.subspan(at), room + at);
}
inline void movsb(ByteView b, std::byte* room) { auto* s=b.data(); auto n=b.size(); asm volatile("rep movsb" : "+D"(room), "+S"(s), "+c"(n) : : "memory"); }
inline void copy_in(ByteView bytes, std::byte* room) {
  const int mode = TUNE("W", 0);
  if (mode == 1) return stream(bytes, room);
  if (mode == 3) return movsb(bytes, room);
  if (mode == 2) fetch_for_writing({room, bytes.size()});
  copy_bytes(bytes, room);
}
inline void copy_out(ByteView bytes, std::byte* room) {
  const int mode = TUNE("R", 0);
  if (mode == 2 || mode == 4) fetch(bytes);
  if (mode == 1 || mode == 4) return stream(bytes, room);
  if (mode == 3) return movsb(bytes, room);
  copy_bytes(bytes, room);
}
}
