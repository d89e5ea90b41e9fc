// A digest of what the destination holds for each pre-copied page. A page that still has that
// digest in the freeze need not be sent again, whatever has happened to it or to its mapping in
// between.
#pragma once

#include <array>

#include "image/memory/ranges.h"

namespace ferry::image {

bool is_zero(ByteView page);

// 32 bytes for each page. Threads may work on different entries at once.
class PageDigests {
 public:
  using Digest = std::array<std::uint64_t, 2>;

  struct Entry {
    Address page = 0;
    Digest digest{};
    std::uint32_t sample_hash = 0;  // a hash of a few of its bytes, at the last sample
    bool filled = false;            // if false, the destination has zeros there
    bool watched = false;           // it was last read after the dirty tracker had protected it
  };

  using Entries = std::vector<Entry*>;

  PageDigests() = default;
  explicit PageDigests(Ranges pages);
  // The destination may hold anything there, so each of these pages must be sent.
  static PageDigests of_unknown_pages(Ranges pages);

  const Ranges& pages() const { return pages_; }
  std::span<Entry> entries(Range range);
  Entries entries_in(const Ranges& pages);
  Ranges unwatched_in(const Ranges& pages);

  // Whether the destination has these contents there.
  bool holds(const Entry& entry, ByteView contents) const;

  // What the scanner gives for these pages with seed(), if they are as the destination has them.
  Digest digest_of(Range block);
  std::uint64_t seed() const { return seed_; }

  // Returns whether the page must be sent. If so, the entry records it as sent.
  bool update(Entry& entry, ByteView contents) const;

  // The same for any page, even one for which the destination has a file's contents.
  bool update(Address page, ByteView contents, bool starts_as_zeros);

  // Forgets all other pages, because the destination unmaps them.
  void keep_only(const Ranges& kept);

 private:
  Ranges pages_;
  std::vector<Entry> entries_;
  std::uint64_t seed_ = 0;
  Digest digest_of_zeros_{};
};

}  // namespace ferry::image
