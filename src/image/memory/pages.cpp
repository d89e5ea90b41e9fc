#include "image/memory/pages.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "image/memory/changed_pages.h"
#include "image/memory/sparse_blocks.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Batches are taken from this many parts of memory in turn. Pages that are only read and compared
// then mix with pages that are sent, and the link stays busy.
constexpr std::size_t lanes_max = 16;

// Two whole records of a stream.
constexpr std::size_t batch_bytes = 488 * kibibyte;
static_assert(batch_bytes <= block_bytes_max);

// A stream takes adjacent batches, so that the core which clears a huge page also fills it. With
// many turns each, the streams still end together.
constexpr std::size_t batches_per_turn_max = 8;
constexpr std::size_t turns_per_stream_min = 48;

bool starts_as_zeros(const Layout& layout, Address page) {
  const auto end_of = [](const Mapping& mapping) { return mapping.range.end(); };
  const Mapping& mapping = *std::ranges::upper_bound(layout.mappings, page, {}, end_of);
  return mapping.contents == Contents::all_pages || !mapping.file;
}

// Shared by the streams' threads.
class LateBatches {
 public:
  explicit LateBatches(std::shared_future<Ranges> pages) : pages_(std::move(pages)) {}

  // Waits until the pages are known. Returns null if none is left.
  const Ranges* take() {
    const std::scoped_lock lock(mutex_);
    if (!batches_) batches_ = cut_into_batches(pages_.get(), batch_bytes);
    return next_ < batches_->size() ? &(*batches_)[next_++] : nullptr;
  }

 private:
  std::mutex mutex_;
  std::shared_future<Ranges> pages_;
  std::optional<std::vector<Ranges>> batches_;
  std::size_t next_ = 0;
};

}  // namespace

Result<Ranges> find_pages(int pid, const Layout& layout, const Ranges& settled) {
  const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  Ranges pages;
  for (const Mapping& mapping : layout.mappings) {
    if (mapping.contents == Contents::none && !may_have_poisoned_page(mapping)) continue;
    const Range whole{mapping.range.start, mapping.bytes_sent_whole};
    for (const Range& run : difference({whole}, mapping.holes)) append(pages, run);
    if (whole.end() == mapping.range.end()) continue;
    const Ranges unknown = difference({{whole.end(), mapping.range.size - whole.size}}, settled);
    const Backing backing = mapping.file ? Backing::file : Backing::anonymous;
    for (const Range& run : FERRY_TRY(changed_pages(pagemap.get(), unknown, backing)))
      append(pages, run);
  }
  return pages;
}

Result<PageSource> pages_of_frozen(FrozenReader& reader, const Layout& layout,
                                   const Ranges& settled) {
  const RemoteMemory& memory = reader.memory();
  Ranges pages = FERRY_TRY(find_pages(memory.pid(), layout, settled));
  // A search of a process that has been killed finds no pages, rather than failing.
  FERRY_TRY(memory.load<std::byte>(stub::code));
  return PageSource{std::move(pages), memory.pid(), std::bind_front(&FrozenReader::read, &reader)};
}

Result<Ranges> send_pages(const PageSource& source, const Layout& layout, PageDigests& page_digests,
                          const Ranges& settled, Streams streams) {
  const Ranges& pages = source.pages;
  FERRY_TRY(send_message(*streams.front(), classify_blocks(source.pid, layout, pages, settled)));
  std::vector<Ranges> batches = cut_into_batches(pages, batch_bytes);
  const std::size_t turn_size = std::clamp<std::size_t>(
      batches.size() / (streams.size() * turns_per_stream_min), 1, batches_per_turn_max);
  const std::size_t turns = (batches.size() + turn_size - 1) / turn_size;
  const std::size_t lanes = std::clamp<std::size_t>(turns, 1, lanes_max);
  const std::size_t lane_size = (turns + lanes - 1) / lanes;
  batches.resize(lanes * lane_size * turn_size);
  const auto is_needed = [&](Address page, ByteView contents) {
    return page_digests.update(page, contents, starts_as_zeros(layout, page));
  };
  const auto send_batch = [&](PageSender& sender, const Ranges& batch) -> Result<> {
    const ByteView bytes = FERRY_TRY(source.read(sender, batch));
    return sender.send_from(source.pid, batch, bytes, is_needed);
  };
  LateBatches late(source.late_pages);
  const auto send = [&](PageSender& sender, std::size_t turn) -> Result<> {
    if (turn >= lanes * lane_size) {
      while (const Ranges* batch = late.take()) FERRY_TRY(send_batch(sender, *batch));
      return {};
    }
    const std::size_t first = (turn % lanes * lane_size + turn / lanes) * turn_size;
    for (const Ranges& batch : std::span(batches).subspan(first, turn_size))
      FERRY_TRY(send_batch(sender, batch));
    return {};
  };
  const std::size_t late_turns = source.late_pages.valid() ? streams.size() : 0;
  FERRY_TRY(send_batches(streams, source.compression, lanes * lane_size + late_turns, send));
  return difference(difference(page_digests.pages(), settled), pages);
}

}  // namespace ferry::image
