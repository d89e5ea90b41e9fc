// What the tests of links within a node share.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "link/inbox.h"
#include "link/link.h"

namespace ferry::link {

struct Collector : Sink {
  void take(ByteView bytes) override { text += as_text(bytes); }
  MutableByteView room() override { return place; }
  void filled(std::size_t bytes) override { take(std::span(place).first(bytes)); }

  std::string text;
  std::array<std::byte, 100> place{};
};

inline std::shared_ptr<Inbox> make_inbox(std::size_t blocks = Inbox::blocks_max) {
  const Fd memory(memfd_create("inbox", MFD_CLOEXEC));
  const auto bytes = static_cast<off_t>(4 * kibibyte + blocks * Inbox::block_bytes);
  FERRY_CHECK(ftruncate(memory.get(), bytes) == 0);
  return Inbox::map(memory.get()).value();
}

}  // namespace ferry::link
