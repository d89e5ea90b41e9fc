// Estimates which pages of a running process are clean, from hashes of a few of their bytes.
//
// Memory is classified in pieces, each by a sample of its pages. Every page of a piece is hashed
// only if its sampled pages disagree. A wrong estimate costs only time, because PageDigests decides
// what is sent in the freeze.
#pragma once

#include "base/time.h"
#include "image/memory/page_digests.h"

namespace ferry::image {

class DirtyPageSampler {
 public:
  // Takes the first sample.
  DirtyPageSampler(const RemoteMemory& memory, PageDigests& page_digests, const Ranges& pages);

  // Waits a little, and samples again. Returns the pieces that have turned out dirty, and forgets
  // them.
  Ranges look_again();
  bool needs_another_look() const { return needs_another_look_; }

  // Those of the pieces that seemed worth sending at the last look.
  Ranges clean_pages() const;

  // Several threads may call clean_in() at once, for different pieces.
  std::size_t piece_count() const { return pieces_.size(); }
  const Ranges& pages_in(std::size_t piece) const { return pieces_[piece].pages; }
  PageDigests::Entries clean_in(std::size_t piece);

 private:
  struct Piece {
    Ranges pages;
    PageDigests::Entries clean_sample;
    std::size_t sample_size = 0;
    bool hashed_in_full = false;
  };

  bool changes_class(Piece& piece);
  PageDigests::Entries take_sample_hashes(const PageDigests::Entries& entries) const;

  const RemoteMemory& memory_;
  PageDigests& page_digests_;
  std::vector<Piece> pieces_;
  Instant began_ = Clock::now();
  Instant looked_at_ = began_;
  Instant swept_at_ = began_;  // one quiet look may only mean that the job was held up
  bool needs_another_look_ = true;
};

}  // namespace ferry::image
