#include "image/trace/signal_frames.h"

#include <ucontext.h>

#include <algorithm>
#include <cstring>

namespace ferry::image {
namespace {

constexpr std::size_t frame_bytes = offsetof(ucontext_t, uc_sigmask) + sizeof(std::uint64_t);
constexpr std::size_t alignment = 16;

std::uint64_t word_at(ByteView frame, std::size_t offset) {
  std::uint64_t word = 0;
  std::memcpy(&word, &frame[offset], sizeof word);
  return word;
}

bool is_frame(ByteView frame, const std::function<bool(SignalFrame)>& matches) {
  constexpr std::uint64_t user_code_segment = 0x33;
  const auto saved = [&](int index) {
    return word_at(frame, offsetof(ucontext_t, uc_mcontext.gregs) + index * sizeof(greg_t));
  };
  return (saved(REG_CSGSFS) & 0xffff) == user_code_segment &&
         matches({saved(REG_RIP), word_at(frame, offsetof(ucontext_t, uc_sigmask))});
}

}  // namespace

bool has_signal_frame(const RemoteMemory& memory, Range stack,
                      const std::function<bool(SignalFrame)>& matches) {
  Bytes part;
  for (Address start = stack.start / alignment * alignment; start < stack.end();
       start += mebibyte) {
    const Range range{start, std::min<std::uint64_t>(mebibyte + frame_bytes, stack.end() - start)};
    part.assign(range.size, std::byte{});
    std::ignore = memory.gather({&range, 1}, part);
    for (std::size_t at = 0; at + frame_bytes <= part.size(); at += alignment) {
      if (is_frame(ByteView(part).subspan(at), matches)) return true;
    }
  }
  return false;
}

}  // namespace ferry::image
