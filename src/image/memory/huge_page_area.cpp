#include "image/memory/huge_page_area.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>

#include "base/kernel_time.h"
#include "image/memory/mappings.h"
#include "image/memory/page_scan.h"
#include "image/proc.h"
#include "image/trace/calls.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

// The headers of older systems lack these.
constexpr int user_mode_only = 1;
constexpr std::uint64_t move_feature = 1 << 16;
struct MoveRequest {
  Address to = 0;
  Address from = 0;
  std::uint64_t size = 0;
  std::uint64_t mode = 0;
  std::int64_t moved_bytes = 0;
};
constexpr unsigned long move_command = _IOWR(UFFDIO, 5, MoveRequest);

// Their requests must fit into the stub's workspace.
constexpr std::size_t moves_per_run_max = 4096;

// A seccomp filter, which the restore target has inherited, may kill it for a userfaultfd.
bool may_use_area() {
  const Result<std::string> setting = read_file("/sys/kernel/mm/transparent_hugepage/enabled");
  return setting && setting->find("[madvise]") != setting->npos && prctl(PR_GET_SECCOMP) <= 0;
}

Result<Ranges> used_pages_in(int pid, const Ranges& ranges) {
  const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  const PageQuery query{.any_of = page_is::present | page_is::swapped};
  Ranges used;
  for (const Range& range : ranges) {
    for (const Range& run : FERRY_TRY(scan_pages(pagemap.get(), range, query))) append(used, run);
  }
  return used;
}

Result<std::vector<Address>> empty_blocks_among(int pid, const Ranges& blocks) {
  std::vector<Address> empty;
  for (const Range& run :
       whole_blocks_in(difference(blocks, FERRY_TRY(used_pages_in(pid, blocks))))) {
    for (Address block = run.start; block < run.end(); block += huge_page_bytes)
      empty.push_back(block);
  }
  return empty;
}

// Far from all mappings, so that the kernel joins the area to none.
Result<Address> free_place_in(int pid) {
  const std::string maps = FERRY_TRY(read_proc(pid, "maps"));
  Ranges mapped;
  for (const SmapsEntry& entry : parse_smaps(maps)) append(mapped, entry.range);
  const Range widest =
      std::ranges::max(difference({{0, user_space_end}}, mapped), {}, &Range::size);
  return block_of(widest.start + widest.size / 2).start;
}

// Small pages are judged by a sample. If this write fails, that of the contents will too.
Duration time_allocation(const RemoteMemory& memory, Address block, bool is_huge) {
  constexpr int samples_per_block = 16;
  static const std::array<std::byte, huge_page_bytes / page_bytes / samples_per_block> zeros{};
  Ranges first_bytes(is_huge ? 1 : zeros.size());
  for (Range& byte : first_bytes) byte = {std::exchange(block, block + page_bytes), 1};
  const Duration before = read_clock(CLOCK_THREAD_CPUTIME_ID);
  std::ignore = memory.scatter(first_bytes, std::span(zeros).first(first_bytes.size()));
  return (read_clock(CLOCK_THREAD_CPUTIME_ID) - before) * (is_huge ? 1 : samples_per_block);
}

}  // namespace

Result<HugePageArea> HugePageArea::map(Tracee& restore_target, const Ranges& dense_blocks) {
  HugePageArea area;
  if (dense_blocks.empty() || !may_use_area()) return area;
  const int pid = restore_target.pid();
  auto blocks =
      empty_blocks_among(pid, intersection(FERRY_TRY(anonymous_mappings(pid)), dense_blocks));
  if (!blocks || blocks->empty()) return area;

  Calls calls(restore_target);
  calls.attempt(SYS_userfaultfd, O_CLOEXEC | user_mode_only);
  FERRY_TRY(calls.run());
  area.userfaults_ = static_cast<int>(calls.result(0));
  if (area.userfaults_ < 0) return area;
  area.blocks_ = std::move(*blocks);
  area.places_ = std::vector<Place>(area.blocks_.size());
  area.start_ = FERRY_TRY(free_place_in(pid));
  const auto [start, size] = area.range();
  calls.add("move pages", SYS_ioctl, area.userfaults_, UFFDIO_API,
            calls.place(uffdio_api{.api = UFFD_API, .features = move_feature}));
  calls.add("map memory", SYS_mmap, start, size, PROT_READ | PROT_WRITE,
            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0);
  calls.attempt(SYS_madvise, start, size, MADV_HUGEPAGE);
  if (calls.run()) return area;
  calls.add("close a descriptor", SYS_close, area.userfaults_);
  FERRY_TRY(calls.run());
  return HugePageArea();
}

Range HugePageArea::range() const {
  return {start_, blocks_.size() * huge_page_bytes};
}

Address HugePageArea::place_of(const RemoteMemory& memory, Address block) const {
  const std::size_t index = std::ranges::lower_bound(blocks_, block) - blocks_.begin();
  if (index == blocks_.size() || blocks_[index] != block) return block;
  Place& place = places_[index];
  std::call_once(place.decided, [&] {
    const bool is_huge = choice_->next_is_huge();
    place.start = is_huge ? start_ + index * huge_page_bytes : block;
    choice_->note_allocation(is_huge, time_allocation(memory, place.start, is_huge));
  });
  return place.start;
}

Result<> HugePageArea::scatter(const RemoteMemory& memory, const Ranges& ranges,
                               ByteView bytes) const {
  std::vector<Range> places;
  for (Range rest : ranges) {
    while (rest.size > 0) {
      const Range block = block_of(rest.start);
      const std::uint64_t size = std::min(rest.size, block.end() - rest.start);
      append(places, {place_of(memory, block.start) + (rest.start - block.start), size});
      rest = {rest.start + size, rest.size - size};
    }
  }
  return memory.scatter(places, bytes);
}

Result<> HugePageArea::move_into_place(Tracee& restore_target) const {
  FERRY_TRY(move_pages(restore_target));
  FERRY_TRY(copy_pages_left(restore_target));
  Calls calls(restore_target);
  calls.add("unmap memory", SYS_munmap, range().start, range().size);
  calls.add("close a descriptor", SYS_close, userfaults_);
  FERRY_TRY(calls.run());
  return {};
}

Result<std::vector<HugePageArea::Move>> HugePageArea::moves_left(int pid) const {
  std::vector<Move> moves;
  for (const Ranges& piece : pieces_of(FERRY_TRY(used_pages_in(pid, {range()})))) {
    for (const auto [from, size] : piece) {
      const Address block = blocks_[(from - start_) / huge_page_bytes];
      moves.push_back({from, {block + from % huge_page_bytes, size}});
    }
  }
  return moves;
}

// Registers whole mappings, because the kernel would not join their parts again.
Result<> HugePageArea::move_pages(Tracee& restore_target) const {
  const int pid = restore_target.pid();
  Calls registering(restore_target);
  // khugepaged would fill a half-moved block with zeros, and those would count as pages left.
  registering.add("end the advice for huge pages", SYS_madvise, start_, range().size,
                  MADV_NOHUGEPAGE);
  for (const auto [start, size] : FERRY_TRY(anonymous_mappings(pid))) {
    const auto block = std::ranges::lower_bound(blocks_, start);
    if (block == blocks_.end() || *block >= start + size) continue;
    const uffdio_register request{{start, size}, UFFDIO_REGISTER_MODE_WP};
    registering.attempt(SYS_ioctl, userfaults_, UFFDIO_REGISTER, registering.place(request));
  }
  FERRY_TRY(registering.run());
  const std::vector<Move> moves = FERRY_TRY(moves_left(pid));
  for (std::size_t first = 0; first < moves.size(); first += moves_per_run_max) {
    Calls calls(restore_target);
    const std::size_t count = std::min(moves.size() - first, moves_per_run_max);
    for (const auto& [from, to] : std::span(moves).subspan(first, count))
      calls.attempt(SYS_ioctl, userfaults_, move_command,
                    calls.place(MoveRequest{to.start, from, to.size}));
    FERRY_TRY(calls.run());
  }
  return {};
}

// The kernel does not move a page that it is using just then, as for compaction. Each is dropped at
// once, so that no more memory is needed.
Result<> HugePageArea::copy_pages_left(Tracee& restore_target) const {
  Bytes buffer;
  for (const auto& [from, to] : FERRY_TRY(moves_left(restore_target.pid()))) {
    buffer.resize(to.size);
    FERRY_TRY(restore_target.memory().read(from, buffer));
    Calls calls(restore_target);
    calls.add("drop pages", SYS_madvise, from, to.size, MADV_DONTNEED);
    FERRY_TRY(calls.run());
    FERRY_TRY(restore_target.memory().scatter({&to, 1}, buffer));
  }
  return {};
}

}  // namespace ferry::image
