#include "image/replay/snapshot_buffer.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "image/memory/changed_pages.h"
#include "image/proc.h"
#include "image/replay/scan.h"
#include "image/trace/calls.h"

namespace ferry::image {
namespace {

constexpr Address buffer_address = replay::pointer_table_address + 4 * replay::log_bytes_max;

// Other pages are copied from outside, slowly, while the rank stands still.
constexpr std::uint64_t slow_bytes_max = 256 * mebibyte;

constexpr std::uint64_t bytes_between_memory_checks = 64 * mebibyte;

// A read of a file's page can fault, which the scanner must never do.
Ranges scannable_part_of(const Layout& layout) {
  Ranges ranges;
  for (const Mapping& mapping : layout.mappings) {
    if (!mapping.file && mapping.contents == Contents::changed_pages &&
        (mapping.protection & PROT_READ) != 0)
      append(ranges, mapping.range);
  }
  return ranges;
}

Result<> copy_from_outside(const RemoteMemory& memory, const Ranges& pages, Address target) {
  Bytes buffer;
  for (const Ranges& batch : cut_into_batches(pages, block_bytes_max)) {
    buffer.resize(size_of(batch));
    const Range place{std::exchange(target, target + buffer.size()), buffer.size()};
    FERRY_TRY(memory.gather(batch, buffer));
    FERRY_TRY(memory.scatter({&place, 1}, buffer));
  }
  return {};
}

// The first byte allocates all of it, if the kernel has a huge page.
Result<> allocate_block(const RemoteMemory& memory, int pagemap, Range block) {
  FERRY_TRY(memory.store(block.start, std::byte{}));
  Ranges first_bytes;
  const Ranges allocated = FERRY_TRY(changed_pages(pagemap, {block}, Backing::anonymous));
  for (const Range& run : difference({block}, allocated)) {
    for (Address page = run.start; page < run.end(); page += page_bytes)
      first_bytes.push_back({page, 1});
  }
  return memory.scatter(first_bytes, Bytes(first_bytes.size()));
}

}  // namespace

Result<> allocate_ahead(const RemoteMemory& memory, Range range, const HasRoom& has_room) {
  const Fd pagemap = FERRY_TRY(open_file(proc_path(memory.pid(), "pagemap"), O_RDONLY));
  for (std::uint64_t done = 0; done < range.size; done += huge_page_bytes) {
    if (done % bytes_between_memory_checks == 0 && !has_room(0))
      return fail("memory ran short at the source");
    FERRY_TRY(allocate_block(memory, pagemap.get(), {range.start + done, huge_page_bytes}));
  }
  return {};
}

SnapshotBuffer::SnapshotBuffer(std::uint64_t capacity)
    : range_{buffer_address, (capacity / huge_page_bytes + 1) * huge_page_bytes} {}

Result<> SnapshotBuffer::allocate(const RemoteMemory& memory, std::uint64_t bytes,
                                  const HasRoom& has_room) {
  allocated_bytes_ = std::min(bytes, range_.size);
  return allocate_ahead(memory, {range_.start, allocated_bytes_}, has_room);
}

Address SnapshotBuffer::append_runs(const Ranges& runs) {
  const Address first = range_.start + used_bytes_;
  for (const Range& run : runs) {
    places_.emplace_back(run, range_.start + used_bytes_);
    used_bytes_ += run.size;
  }
  return first;
}

Result<> SnapshotBuffer::fill(Tracee& tracee, const Layout& layout, const Ranges& pages,
                              const HasRoom& has_room) {
  const Ranges fast = intersection(pages, scannable_part_of(layout));
  const Ranges slow = difference(pages, fast);
  if (size_of(pages) > range_.size) return fail("it has outgrown the buffer for its snapshot");
  if (size_of(pages) > allocated_bytes_ && !has_room(size_of(pages) - allocated_bytes_))
    return fail("memory ran short at the source");
  if (size_of(slow) > slow_bytes_max) {
    return fail(
        "it has {} MiB in shared memory or in changed pages of files, and a snapshot takes {}",
        size_of(slow) / mebibyte, slow_bytes_max / mebibyte);
  }
  FERRY_TRY(copy_inside(tracee, fast, append_runs(fast)));
  FERRY_TRY(copy_from_outside(tracee.memory(), slow, append_runs(slow)));
  std::ranges::sort(places_, {}, [](const auto& place) { return place.first.start; });
  Calls calls(tracee);
  calls.attempt(SYS_madvise, range_.start, range_.size, MADV_FREE);
  FERRY_TRY(calls.run());
  return {};
}

Result<ByteView> SnapshotBuffer::read(PageSender& sender, const RemoteMemory& memory,
                                      const Ranges& batch) const {
  const auto end_of = [](const auto& place) { return place.first.end(); };
  Ranges copies;
  for (const Range& run : batch) {
    for (Address start = run.start; start < run.end();) {
      const auto& [original, copy] = *std::ranges::upper_bound(places_, start, {}, end_of);
      const Address end = std::min(run.end(), original.end());
      append(copies, {copy + (start - original.start), end - start});
      start = end;
    }
  }
  return sender.read(memory, copies);
}

}  // namespace ferry::image
