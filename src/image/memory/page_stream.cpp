#include "image/memory/page_stream.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/catching.h"
#include "base/check.h"
#include "base/hang_watch.h"
#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/numa/slices.h"

namespace ferry::image {
namespace {

// A block with their contents follows.
struct Pages {
  Ranges runs;
  PageNodes nodes;
  std::optional<std::uint64_t> decompressed_digest;  // set if that block is compressed
};
struct Prefault {
  Ranges runs;
  std::vector<PageNodes> nodes;  // for each batch of them
};
// A block follows, which only serves to measure the link.
struct Filler {};

struct End {};
using Message = std::variant<Pages, Prefault, End, Filler>;

// While many ranks are sent at once, their threads compete for the agent's table of mappings. One
// thread then sends a few batches in less time than it takes to start others at both ends. With
// fewer ranks each needs all its streams, which may take different networks.
constexpr std::size_t few_batches = 8;
constexpr long many_senders = 8;

Result<> check_pages(const Ranges& runs, std::uint64_t bytes_max) {
  const auto fits = [&](Range run) { return run.size % page_bytes == 0 && run.size <= bytes_max; };
  if (runs.size() <= bytes_max / page_bytes && std::ranges::all_of(runs, fits) &&
      size_of(runs) <= bytes_max) {
    return {};
  }
  return fail("the image has an impossible list of pages");
}

class PageReceiver {
 public:
  PageReceiver(const RemoteMemory& memory, const NearMemory& near, const HugePageArea& area,
               Stream& stream)
      : memory_(memory), near_(near), area_(area), stream_(stream) {}

  Result<> run() {
    for (;;) {
      const auto message = FERRY_TRY(receive_message<Message>(stream_));
      if (std::holds_alternative<End>(message)) return {};
      if (const auto* pages = std::get_if<Pages>(&message)) FERRY_TRY(store(*pages));
      if (const auto* pages = std::get_if<Prefault>(&message)) FERRY_TRY(prefault(*pages));
      if (std::holds_alternative<Filler>(message)) FERRY_TRY(receive_block(stream_, buffer_));
    }
  }

 private:
  Result<> store(const Pages& pages) {
    FERRY_TRY(check_pages(pages.runs, block_bytes_max));
    const std::size_t size = size_of(pages.runs);
    ByteView contents = FERRY_TRY(receive_block(stream_, buffer_));
    if (pages.decompressed_digest) {
      if (!decompressor_) decompressor_.emplace();
      contents = FERRY_TRY(decompressor_->decompress(contents, size));
      if (digest_of(contents) != *pages.decompressed_digest)
        return fail("the image was damaged on its way: unpacked pages do not match their digest");
    }
    if (contents.size() != size) return fail("the image's pages do not match their list");
    place_like(pages.nodes);
    return area_.scatter(memory_, pages.runs, contents);
  }

  void place_like(const PageNodes& nodes) {
    if (nodes != std::exchange(last_nodes_, nodes)) near_.place_like(nodes);
  }

  Result<> prefault(const Prefault& pages) {
    FERRY_TRY(check_pages(pages.runs, prefault_bytes_max));
    if (prefault_time_ > timeouts::prefault_max) return {};
    const Instant began = Clock::now();
    const std::vector<Ranges> batches = cut_into_batches(pages.runs, block_bytes_max);
    for (std::size_t i = 0; i < std::min(batches.size(), pages.nodes.size()); ++i) {
      place_like(pages.nodes[i]);
      FERRY_TRY(touch(batches[i]));
    }
    prefault_time_ += Clock::now() - began;
    return {};
  }

  Result<> touch(const Ranges& batch) const {
    static constexpr std::array<std::byte, batch_pages_max> zeros{};
    Ranges first_bytes;
    for (const Range& run : batch) {
      for (Address page = run.start; page < run.end(); page += page_bytes)
        first_bytes.push_back({page, 1});
    }
    return area_.scatter(memory_, first_bytes, std::span(zeros).first(first_bytes.size()));
  }

  const RemoteMemory& memory_;
  const NearMemory& near_;
  const HugePageArea& area_;
  Stream& stream_;
  std::optional<PageNodes> last_nodes_;
  std::shared_ptr<Workspace> workspace_ = borrow_workspace();
  Bytes& buffer_ = workspace_->received;
  std::optional<Decompressor>& decompressor_ = workspace_->decompressor;
  Duration prefault_time_{};
};

// The first error is the one reported. It cancels the other streams, whose threads may be waiting.
Result<> on_each(Streams streams, const std::function<Result<>(Stream&)>& work) {
  Result<> outcome;
  std::atomic_flag failed;
  const auto attempt = [&, watch = HangWatch::current()](Stream* stream) {
    const WatchedThread watched(watch);
    Result<> result = catching([&] { return work(*stream); });
    if (result || failed.test_and_set()) return;
    outcome = std::move(result);
    for (const auto& other : streams) {
      if (other.get() != stream) other->cancel();
    }
  };
  std::vector<std::jthread> helpers;
  for (const auto& stream : streams.subspan(1)) helpers.emplace_back(attempt, stream.get());
  attempt(streams.front().get());
  helpers.clear();
  return outcome;
}

}  // namespace

Result<ByteView> PageSender::read(const RemoteMemory& memory, const Ranges& pages) {
  FERRY_CHECK(size_of(pages) <= buffer_.size());
  pid_ = memory.pid();
  const MutableByteView contents = buffer_.first(size_of(pages));
  FERRY_TRY(memory.gather(pages, contents));
  return contents;
}

Result<ByteView> PageSender::read_each(const RemoteMemory& memory, const Ranges& pages,
                                       Ranges& unreadable) {
  FERRY_CHECK(size_of(pages) <= buffer_.size());
  pid_ = memory.pid();
  for (std::size_t offset = 0; const Range& run : pages) {
    for (Address page = run.start; page < run.end(); page += page_bytes, offset += page_bytes) {
      const MutableByteView contents = buffer_.subspan(offset, page_bytes);
      const Result<> copied = memory.read(page, contents);
      if (copied) continue;
      if (copied.error().error_number != EIO) return tl::unexpected(copied.error());
      std::ranges::fill(contents, std::byte{});
      append_page(unreadable, page);
    }
  }
  return buffer_.first(size_of(pages));
}

Result<> PageSender::send(const Ranges& pages, const Needed& needed) {
  return send_from(pid_, pages, buffer_.first(size_of(pages)), needed);
}

// Copies only if some pages are left out. `contents` may lie in the buffer.
Result<> PageSender::send_from(int pid, const Ranges& pages, ByteView contents,
                               const Needed& needed) {
  Ranges chosen;
  Ranges offsets;
  for (std::size_t offset = 0; const Range& run : pages) {
    for (Address page = run.start; page < run.end(); page += page_bytes, offset += page_bytes) {
      if (!needed(page, contents.subspan(offset, page_bytes))) continue;
      append_page(chosen, page);
      append_page(offsets, offset);
    }
  }
  if (chosen.empty()) return {};
  const std::size_t size = size_of(chosen);
  if (offsets.size() == 1) return send_batch(pid, chosen, contents.subspan(offsets[0].start, size));
  FERRY_CHECK(size <= buffer_.size());
  for (std::byte* end = buffer_.data(); const Range& part : offsets)
    std::memmove(std::exchange(end, end + part.size), &contents[part.start], part.size);
  return send_batch(pid, chosen, buffer_.first(size));
}

Result<> PageSender::send_batch(int pid, const Ranges& pages, ByteView contents) {
  const ByteView block = FERRY_TRY(compress_if_it_pays(contents));
  Pages message{pages, find_page_nodes(pid, pages)};
  if (block.data() != contents.data()) message.decompressed_digest = digest_of(contents);
  FERRY_TRY(send_prefix_block(stream_, encode(Message(std::move(message)))));
  if (compression_ == Compression::never) return send_block(stream_, block);
  const auto time_off_cpu = [] { return Clock::now() - read_clock(CLOCK_THREAD_CPUTIME_ID); };
  const auto before = time_off_cpu();
  FERRY_TRY(send_block(stream_, block));
  choice_.note_write(block.size(), waits_.take(time_off_cpu() - before, stream_.socket()));
  return {};
}

Result<ByteView> PageSender::compress_if_it_pays(ByteView contents) {
  const std::optional<Compressor::Effort> effort = choice_.next_effort();
  if (!effort) return contents;
  std::optional<Compressor>& compressor = workspace_->compressor;
  if (!compressor) compressor.emplace();
  const Duration before = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const ByteView compressed = FERRY_TRY(compressor->compress(contents, *effort));
  const Duration cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID) - before;
  return choice_.note_compression(*effort, contents.size(), compressed.size(), cpu_time)
             ? compressed
             : contents;
}

Result<> PageSender::prefault(const RemoteMemory& memory, const Ranges& pages) {
  if (pages.empty()) return {};
  Prefault message{pages};
  for (const Ranges& batch : cut_into_batches(pages, block_bytes_max))
    message.nodes.push_back(find_page_nodes(memory.pid(), batch));
  return send_message(stream_, Message(std::move(message)));
}

Result<> PageSender::send_filler(std::size_t bytes) {
  std::ranges::fill(buffer_.first(bytes), std::byte{});
  FERRY_TRY(send_message(stream_, Message(Filler{})));
  return send_block(stream_, buffer_.first(bytes));
}

Result<> PageSender::end() {
  return send_message(stream_, Message(End{}));
}

Result<> send_on_each(Streams streams, PageSender::Compression compression,
                      const SendOnStream& send) {
  FERRY_TRY(send_message(*streams.front(), static_cast<std::uint32_t>(streams.size())));
  std::atomic<std::size_t> next = 0;
  return on_each(streams, [&](Stream& stream) -> Result<> {
    const PinnedThread pinned(stream.cpu_place());
    PageSender sender(stream, compression);
    FERRY_TRY(send(sender, next++));
    return sender.end();
  });
}

Result<> send_batches(Streams streams, PageSender::Compression compression, std::size_t count,
                      const SendBatch& send) {
  std::atomic<std::size_t> next = 0;
  static const auto senders = std::make_shared<char>();  // each has a reference
  const std::shared_ptr<char> counted(senders, nullptr);
  const bool uses_all = count > few_batches || counted.use_count() <= many_senders;
  const auto take_batches = [&](PageSender& sender, std::size_t) -> Result<> {
    for (std::size_t batch = 0; (batch = next++) < count;) FERRY_TRY(send(sender, batch));
    return {};
  };
  return send_on_each(uses_all ? streams : streams.first(1), compression, take_batches);
}

Result<> receive_pages(const RemoteMemory& memory, const NearMemory& near, Streams streams,
                       const HugePageArea& area) {
  const auto used = FERRY_TRY(receive_message<std::uint32_t>(*streams.front()));
  if (used == 0 || used > streams.size())
    return fail("the source names {} streams of {}", used, streams.size());
  return on_each(streams.first(used),
                 [&](Stream& stream) { return PageReceiver(memory, near, area, stream).run(); });
}

}  // namespace ferry::image
