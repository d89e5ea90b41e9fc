// Sends the contents of a frozen process's memory. It skips the pages that a file or a new mapping
// supplies anyway, and the pre-copied pages that have not changed.
#pragma once

#include <future>

#include "image/memory/mappings.h"
#include "image/memory/page_digests.h"
#include "image/memory/page_stream.h"
#include "image/memory/poisoned_pages.h"

namespace ferry::image {

// Of a stopped process. `settled` pages are left out.
Result<Ranges> find_pages(int pid, const Layout& layout, const Ranges& settled);

struct PageSource {
  Ranges pages;
  int pid = 0;
  // Returns the bytes of a batch: those from sender.read(), or the caller's own.
  std::function<Result<ByteView>(PageSender& sender, const Ranges& batch)> read;
  PageSender::Compression compression = PageSender::Compression::while_it_pays;
  // If valid: the settled pages that turn out to have changed. They follow the others.
  std::shared_future<Ranges> late_pages;
};

Result<PageSource> pages_of_frozen(FrozenReader& reader, const Layout& layout,
                                   const Ranges& settled);

// Sends the lists of blocks, and then the pages. Returns the pages of `page_digests` that are
// neither among them nor `settled`, and which the process therefore no longer has.
Result<Ranges> send_pages(const PageSource& source, const Layout& layout, PageDigests& page_digests,
                          const Ranges& settled, Streams streams);

}  // namespace ferry::image
