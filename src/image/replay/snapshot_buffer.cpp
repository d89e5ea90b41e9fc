#include "image/replay/snapshot_buffer.h"

#include <emmintrin.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/catching.h"
#include "image/numa/slices.h"

namespace ferry::image {
namespace {

// The memory bus limits the copy, and the kernel's stores would first read their target. So the
// pages pass through a core's cache, and leave it by stores that do not.
Result<> copy_past_cache(const RemoteMemory& memory, const Ranges& pages, std::byte* target) {
  constexpr std::size_t cached_bytes = 256 * kibibyte;
  alignas(page_bytes) std::array<std::byte, cached_bytes> cached;
  auto* to = reinterpret_cast<__m128i*>(target);
  for (const Ranges& part : cut_into_batches(pages, cached_bytes)) {
    const std::size_t size = size_of(part);
    FERRY_TRY(memory.gather(part, std::span(cached).first(size)));
    const auto* const from = reinterpret_cast<const __m128i*>(cached.data());
    for (std::size_t i = 0; i < size / sizeof *from; ++i) _mm_stream_si128(to++, from[i]);
  }
  _mm_sfence();
  return {};
}

}  // namespace

SnapshotBuffer::~SnapshotBuffer() {
  if (!memory_.empty()) munmap(memory_.data(), memory_.size());
}

Result<> SnapshotBuffer::reset(std::uint64_t capacity_bytes, std::uint64_t expected_bytes) {
  const std::size_t size = std::max(capacity_bytes / huge_page_bytes, 1UL) * huge_page_bytes;
  void* const start = memory_.empty()
                          ? mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)
                          : mremap(memory_.data(), memory_.size(), size, MREMAP_MAYMOVE);
  if (start == MAP_FAILED) return fail_errno("cannot map {} MiB for its snapshot", size / mebibyte);
  memory_ = {static_cast<std::byte*>(start), size};
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP})
    madvise(start, size, advice);
  places_.clear();
  used_bytes_ = 0;
  const std::size_t from = std::min(allocated_bytes_, size) / huge_page_bytes;
  const std::size_t to = std::max(from, std::min(expected_bytes, size) / huge_page_bytes);
  on_all_cpus(to - from, [&](std::size_t piece) {
    madvise(&memory_[(from + piece) * huge_page_bytes], huge_page_bytes, MADV_POPULATE_WRITE);
  });
  allocated_bytes_ = to * huge_page_bytes;
  madvise(start, size, MADV_FREE);
  return {};
}

void SnapshotBuffer::add(const RemoteMemory& memory, const Ranges& pages) {
  const std::uint64_t room = memory_.size() - used_bytes_;
  if (room == 0 || pages.empty()) return;
  const Ranges fitting = cut_into_batches(pages, room).front();
  std::vector<Ranges> batches = cut_into_batches(fitting, huge_page_bytes);
  const auto offset_of = [this](std::size_t batch) {
    return used_bytes_ + batch * huge_page_bytes;
  };
  on_all_cpus(batches.size(), [&](std::size_t i) {
    if (!catching([&] { return copy_past_cache(memory, batches[i], &memory_[offset_of(i)]); }))
      batches[i].clear();
  });
  madvise(memory_.data(), memory_.size(), MADV_FREE);
  for (std::size_t i = 0; i < batches.size(); ++i) {
    for (std::size_t offset = offset_of(i); const Range& run : batches[i])
      places_.emplace_back(run, std::exchange(offset, offset + run.size));
  }
  used_bytes_ += size_of(fitting);
  std::ranges::sort(places_, {}, [](const auto& place) { return place.first.start; });
}

Ranges SnapshotBuffer::pages() const {
  Ranges pages;
  for (const auto& [run, offset] : places_) append(pages, run);
  return pages;
}

ByteView SnapshotBuffer::read(const Ranges& batch, Bytes& scratch) const {
  const auto end_of = [](const auto& place) { return place.first.end(); };
  Ranges copies;
  for (const Range& run : batch) {
    for (Address start = run.start; start < run.end();) {
      const auto& [original, offset] = *std::ranges::upper_bound(places_, start, {}, end_of);
      const Address end = std::min(run.end(), original.end());
      append(copies, {offset + (start - original.start), end - start});
      start = end;
    }
  }
  if (copies.size() == 1) return memory_.subspan(copies.front().start, copies.front().size);
  scratch.clear();
  for (const auto [offset, size] : copies)
    scratch.insert(scratch.end(), memory_.data() + offset, memory_.data() + offset + size);
  return scratch;
}

std::unique_ptr<SnapshotBuffer> SnapshotBuffers::take() {
  const std::scoped_lock lock(mutex_);
  if (idle_.empty()) return std::make_unique<SnapshotBuffer>();
  std::unique_ptr<SnapshotBuffer> buffer = std::move(idle_.back());
  idle_.pop_back();
  return buffer;
}

void SnapshotBuffers::give_back(std::unique_ptr<SnapshotBuffer> buffer) {
  const std::scoped_lock lock(mutex_);
  idle_.push_back(std::move(buffer));
}

}  // namespace ferry::image
