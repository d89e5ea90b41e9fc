// Sends and receives pages. They travel in batches on several streams, in any order, up to an end
// mark.
#pragma once

#include <functional>

#include "base/time.h"
#include "image/memory/compression_choice.h"
#include "image/memory/huge_page_area.h"
#include "image/memory/near_memory.h"
#include "image/memory/ranges.h"
#include "image/memory/workspace.h"
#include "image/transfer.h"
#include "image/wire.h"

namespace ferry::image {

constexpr std::size_t batch_pages_max = block_bytes_max / page_bytes;

// The limit is large, because many small messages would look like a slow link.
constexpr std::uint64_t prefault_bytes_max = 16 * mebibyte;

// One stream's end at the source. No call but prefault() takes more than a batch.
class PageSender {
 public:
  // Compression is for a frozen process, whose cores are idle.
  enum class Compression : bool { never, while_it_pays };
  PageSender(Stream& stream, Compression compression)
      : stream_(stream), compression_(compression) {}

  Result<ByteView> read(const RemoteMemory& memory, const Ranges& pages);
  // Reads page by page. A page that cannot be read is added to `unreadable`, and gives zeros.
  Result<ByteView> read_each(const RemoteMemory& memory, const Ranges& pages, Ranges& unreadable);

  // send() sends those of the pages last read that the destination needs.
  using Needed = std::function<bool(Address page, ByteView contents)>;
  Result<> send(const Ranges& pages, const Needed& needed);
  // Likewise, straight from `contents`. If they change meanwhile, the destination rejects them.
  Result<> send_from(int pid, const Ranges& pages, ByteView contents, const Needed& needed);

  // Has the destination allocate pages that it holds nothing for yet.
  Result<> prefault(const RemoteMemory& memory, const Ranges& pages);

  Result<> send_filler(std::size_t bytes);  // which the destination discards

  Result<> end();

 private:
  Result<> send_batch(int pid, const Ranges& pages, ByteView contents);
  Result<ByteView> compress_if_it_pays(ByteView contents);

  Stream& stream_;
  Compression compression_;
  int pid_ = 0;  // the process whose pages were last read
  std::shared_ptr<Workspace> workspace_ = borrow_workspace();
  MutableByteView buffer_ = workspace_->pages;
  WaitMeter waits_;
  CompressionChoice choice_;
};

// Calls `send` once for each stream, with one thread for each.
using SendOnStream = std::function<Result<>(PageSender& sender, std::size_t stream)>;
Result<> send_on_each(Streams streams, PageSender::Compression compression,
                      const SendOnStream& send);

// Distributes the batches from 0 up to `count` over the streams, with one thread for each stream.
// A few batches all take the first stream.
using SendBatch = std::function<Result<>(PageSender& sender, std::size_t batch)>;
Result<> send_batches(Streams streams, PageSender::Compression compression, std::size_t count,
                      const SendBatch& send);

// Receives everything that one call of those two sends.
Result<> receive_pages(const RemoteMemory& memory, const NearMemory& near, Streams streams,
                       const HugePageArea& area = {});

}  // namespace ferry::image
