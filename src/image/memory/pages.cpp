#include "image/memory/pages.h"

#include <fcntl.h>

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "image/memory/changed_pages.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

constexpr std::size_t batch_pages_max = block_bytes_max / page_bytes;

// On the wire: runs of pages in a message, then their bytes in a block. No runs end a stream.
using Runs = std::vector<Range>;

struct Page {
  Address address = 0;
  bool starts_as_zeros = false;  // at the destination
};

bool is_zero(ByteView page) {
  static constexpr std::array<std::byte, page_bytes> zeros{};
  return std::memcmp(page.data(), zeros.data(), page_bytes) == 0;
}

// Hands out the pages to send, a batch at a time, to any thread.
class PageFinder {
 public:
  PageFinder(Fd pagemap, const Layout& layout)
      : pagemap_(std::move(pagemap)), mappings_(layout.mappings) {}

  Result<std::vector<Page>> next_batch() {
    const std::lock_guard lock(mutex_);
    std::vector<Page> batch;
    while (batch.size() < batch_pages_max && FERRY_TRY(find_runs())) {
      Range& run = runs_.front();
      batch.push_back({run.start, starts_as_zeros_});
      run = {run.start + page_bytes, run.size - page_bytes};
      if (run.size == 0) runs_.pop_front();
    }
    return batch;
  }

 private:
  Result<bool> find_runs() {
    while (runs_.empty()) {
      if (unsearched_.size > 0) {
        auto found = scan_changed_pages(pagemap_.get(), unsearched_);
        if (!found) found = read_changed_pages(pagemap_.get(), unsearched_);
        for (const Range& run : FERRY_TRY(std::move(found))) runs_.push_back(run);
      } else if (mappings_.empty()) {
        return false;
      } else {
        enter(mappings_.front());
        mappings_ = mappings_.subspan(1);
      }
    }
    return true;
  }

  void enter(const Mapping& mapping) {
    starts_as_zeros_ = mapping.contents == Contents::all_pages || !mapping.file;
    if (mapping.contents == Contents::all_pages) runs_.push_back(mapping.range);
    if (mapping.contents == Contents::changed_pages) unsearched_ = mapping.range;
  }

  std::mutex mutex_;
  Fd pagemap_;
  std::span<const Mapping> mappings_;  // those not yet entered
  Range unsearched_;
  std::deque<Range> runs_;
  bool starts_as_zeros_ = false;
};

// Closes up `bytes` over the pages that need not be sent, and returns the others.
Runs drop_zero_pages(const std::vector<Page>& batch, MutableByteView& bytes) {
  Runs runs;
  std::size_t kept = 0;
  for (std::size_t i = 0; i < batch.size(); ++i) {
    const ByteView page = bytes.subspan(i * page_bytes, page_bytes);
    if (batch[i].starts_as_zeros && is_zero(page)) continue;
    if (kept != i) std::memcpy(&bytes[kept * page_bytes], page.data(), page_bytes);
    append_page(runs, batch[i].address);
    ++kept;
  }
  bytes = bytes.first(kept * page_bytes);
  return runs;
}

Result<> send_share(const RemoteMemory& memory, PageFinder& finder, Stream& stream) {
  Bytes buffer(block_bytes_max);
  for (std::vector<Page> batch; !(batch = FERRY_TRY(finder.next_batch())).empty();) {
    Runs runs;
    for (const Page& page : batch) append_page(runs, page.address);
    MutableByteView bytes = std::span(buffer).first(batch.size() * page_bytes);
    FERRY_TRY(memory.gather(runs, bytes));
    runs = drop_zero_pages(batch, bytes);
    if (runs.empty()) continue;
    FERRY_TRY(send_message(stream, runs));
    FERRY_TRY(send_block(stream, bytes));
  }
  // A search of a process that has been killed finds no pages, rather than failing.
  FERRY_TRY(memory.load<std::byte>(stub::code));
  return send_message(stream, Runs{});
}

bool fill_exactly(const Runs& runs, std::uint64_t size) {
  for (const Range& run : runs) {
    if (run.size > size) return false;
    size -= run.size;
  }
  return size == 0 && runs.size() <= batch_pages_max;
}

Result<> receive_share(const RemoteMemory& memory, Stream& stream) {
  Bytes buffer;
  for (Runs runs; !(runs = FERRY_TRY(receive_message<Runs>(stream))).empty();) {
    const ByteView bytes = FERRY_TRY(receive_block(stream, buffer));
    if (!fill_exactly(runs, bytes.size())) return fail("the image's pages do not match their list");
    FERRY_TRY(memory.scatter(runs, bytes));
  }
  return {};
}

// The first error is the one reported. It cancels the other streams, whose threads may be waiting.
Result<> on_each(Streams streams, const std::function<Result<>(Stream&)>& work) {
  Result<> outcome;
  std::atomic_flag failed;
  const auto attempt = [&](Stream* stream) {
    Result<> result = work(*stream);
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

Result<> send_pages(int pid, const RemoteMemory& memory, const Layout& layout, Streams streams) {
  PageFinder finder(FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY)), layout);
  return on_each(streams, [&](Stream& stream) { return send_share(memory, finder, stream); });
}

Result<> receive_pages(const RemoteMemory& memory, Streams streams) {
  return on_each(streams, [&](Stream& stream) { return receive_share(memory, stream); });
}

}  // namespace ferry::image
