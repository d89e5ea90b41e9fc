#include "image/memory/sparse_blocks.h"

#include <sys/mman.h>
#include <sys/prctl.h>

#include "image/memory/page_stream.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// A read maps the kernel's shared page of zeros, and so allocates nothing but the page table.
Result<> read_first_bytes(const RemoteMemory& memory, const Ranges& blocks) {
  std::array<std::byte, batch_pages_max> buffer{};
  for (const Ranges& batch : cut_into_batches(blocks, buffer.size() * huge_page_bytes)) {
    Ranges bytes;
    for (const Range& run : batch) {
      for (Address at = run.start; at < run.end(); at += huge_page_bytes) bytes.push_back({at, 1});
    }
    if (bytes.size() > buffer.size()) return fail("the image has an impossible list of blocks");
    FERRY_TRY(memory.gather(bytes, std::span(buffer).first(bytes.size())));
  }
  return {};
}

// Only the blocks at the ends of a run of pages can have holes.
Ranges find_sparse_blocks(const Layout& layout, const Ranges& pages, const Ranges& sent) {
  Ranges anonymous;
  for (const Mapping& mapping : layout.mappings) {
    if (!mapping.file) append(anonymous, mapping.range);
  }
  Ranges sparse;
  for (Address next = 0; const Range& run : pages) {
    for (const Range& block : {block_of(run.start), block_of(run.end() - 1)}) {
      if (block.start < std::exchange(next, block.end())) continue;
      const bool has_holes = !difference(difference({block}, pages), sent).empty();
      if (has_holes && difference({block}, anonymous).empty()) append(sparse, block);
    }
  }
  return sparse;
}

// A mapping with advice is left to that advice.
Ranges find_dense_blocks(int pid, const Layout& layout, const Ranges& pages) {
  Ranges plain;
  for (const Mapping& mapping : layout.mappings) {
    if (mapping.file || !mapping.advice.empty() || (mapping.flags & ~MAP_NORESERVE) != MAP_PRIVATE)
      continue;
    for (const Range& blocks : whole_blocks_in({mapping.range})) append(plain, blocks);
  }
  Ranges dense = intersection(whole_blocks_in(pages), plain);
  if (!dense.empty() && value_after(read_proc(pid, "status").value_or(""), "THP_enabled:") != "1")
    dense.clear();
  return dense;
}

}  // namespace

Blocks classify_blocks(int pid, const Layout& layout, const Ranges& pages, const Ranges& sent) {
  return {find_sparse_blocks(layout, pages, sent), find_dense_blocks(pid, layout, pages)};
}

// The lowest bit switches huge pages off, and since Linux 6.18 the others are exceptions. A kernel
// without exceptions leaves huge pages on, so that advice for them still holds.
void restore_huge_page_setting(Calls& calls, std::uint64_t setting) {
  calls.attempt(SYS_prctl, PR_SET_THP_DISABLE, setting == 1);
  if (setting > 1) calls.attempt(SYS_prctl, PR_SET_THP_DISABLE, 1, setting & ~1UL);
}

// MADV_NOHUGEPAGE cannot be used, because no advice undoes it.
Result<> make_page_tables(Tracee& restore_target, const Ranges& blocks) {
  Calls calls(restore_target);
  calls.add("read the setting for huge pages", SYS_prctl, PR_GET_THP_DISABLE);
  const std::uint64_t setting = FERRY_TRY(calls.run());
  calls.add("switch off huge pages", SYS_prctl, PR_SET_THP_DISABLE, 1);
  FERRY_TRY(calls.run());
  FERRY_TRY(read_first_bytes(restore_target.memory(), blocks));
  restore_huge_page_setting(calls, setting);
  FERRY_TRY(calls.run());
  return {};
}

}  // namespace ferry::image
