#include "image/memory/address_space.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "image/memory/guards.h"
#include "image/memory/joinable.h"
#include "image/memory/vm_flags.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Keeps the distances between the parts.
std::vector<Range> move_vdso(Calls& calls, std::vector<Range> parts, Address target) {
  const std::uint64_t distance = target - parts.front().start;
  if (distance == 0) return parts;
  for (Range& part : parts) {
    calls.add("move the vDSO", SYS_mremap, part.start, part.size, part.size,
              MREMAP_MAYMOVE | MREMAP_FIXED, part.start + distance);
    part.start += distance;
  }
  return parts;
}

// Each kernel's vDSO gets its own place. A frozen signal handler that had interrupted one kernel's
// vDSO then returns to a fault, and not into the middle of another kernel's code.
Address parking_place() {
  constexpr std::uint64_t place_bytes = 256 * kibibyte;
  constexpr std::uint64_t places = (stub::end - stub::parking) / place_bytes;
  return stub::parking + vdso_signature(host_vdso()) % places * place_bytes + place_bytes / 2;
}

bool fills_its_file(const Mapping& mapping) {
  return mapping.file && mapping.contents == Contents::all_pages;
}

bool is_hugetlb(const Mapping& mapping) {
  return (mapping.flags & MAP_HUGETLB) != 0;
}

// Pages that are written from outside reach a file only through a shared and writable mapping, and
// hugetlb pages only through a writable one.
Mapping opened_for_filling(Mapping mapping) {
  if (is_hugetlb(mapping)) mapping.protection = PROT_READ | PROT_WRITE;
  if (!fills_its_file(mapping)) return mapping;
  mapping.flags = (mapping.flags & ~MAP_PRIVATE) | MAP_SHARED;
  mapping.protection = PROT_READ | PROT_WRITE;
  return mapping;
}

// By default the kernel refuses to commit more than the machine's memory in one call, but it allows
// any number of smaller calls and joins their mappings.
std::uint64_t commit_bytes_max() {
  static const std::uint64_t bytes = sysconf(_SC_PHYS_PAGES) * page_bytes / 2;
  return bytes / huge_page_bytes * huge_page_bytes;
}

bool is_committed(const Mapping& mapping) {
  return (mapping.flags & (MAP_SHARED | MAP_NORESERVE | MAP_HUGETLB)) == 0 &&
         (mapping.protection & PROT_WRITE) != 0;
}

// Hugetlb pages are always reserved, or a later fault could find the pool empty. If the pool lacks
// them, ordinary pages are used, and the comparison warns of that.
void map_at_once(Calls& calls, const Mapping& mapping, int descriptor) {
  const auto [start, size] = mapping.range;
  const int flags = mapping.flags | MAP_FIXED_NOREPLACE | (mapping.file ? 0 : MAP_ANONYMOUS);
  if (is_hugetlb(mapping)) {
    const int ordinary = flags & ~(MAP_HUGETLB | MAP_HUGE_MASK << MAP_HUGE_SHIFT);
    for (const int choice : {flags & ~MAP_NORESERVE, ordinary})
      calls.attempt(SYS_mmap, start, size, mapping.protection, choice, -1, 0);
  } else {
    calls.add(fmt::format("map {} bytes at {:#x}", size, start), SYS_mmap, start, size,
              mapping.protection, flags, descriptor, mapping.file ? mapping.offset : 0);
  }
  for (const int advice : mapping.advice) calls.attempt(SYS_madvise, start, size, advice);
}

// The mapping stays inaccessible until it has its advice, so that it does not merge with a
// neighbour that has pages.
void map_in_steps(Calls& calls, const Mapping& mapping, int descriptor) {
  Mapping reserved = mapping;
  reserved.protection = PROT_NONE;
  map_at_once(calls, reserved, descriptor);
  for (const Ranges& step : cut_into_batches({mapping.range}, commit_bytes_max())) {
    calls.add(fmt::format("commit {} bytes at {:#x} (see vm.overcommit_memory and ulimit -d)",
                          mapping.range.size, mapping.range.start),
              SYS_mprotect, step.front().start, step.front().size, mapping.protection);
  }
}

void map(Calls& calls, const Mapping& mapping, int descriptor) {
  const bool too_large = is_committed(mapping) && mapping.range.size > commit_bytes_max();
  (too_large ? map_in_steps : map_at_once)(calls, mapping, descriptor);
}

// Only writable memory is counted as committed, and it joins no memory that is not.
int protection_of_whole(const Mapping& part) {
  return (part.flags & MAP_NORESERVE) != 0 ? PROT_NONE : PROT_READ | PROT_WRITE;
}

// A write gives the first page an ancestry, and the rest joins that page.
void map_whole(Calls& calls, Range whole, const Mapping& first, int descriptor) {
  const int protection = protection_of_whole(first);
  const Range page{whole.start, page_bytes};
  const Range rest{page.end(), whole.size - page_bytes};
  map(calls, {page, PROT_READ | PROT_WRITE, first.flags, first.file, first.offset}, descriptor);
  calls.attempt(SYS_time, whole.start);
  calls.add("drop a page", SYS_madvise, whole.start, page_bytes, MADV_DONTNEED);
  calls.add("protect memory", SYS_mprotect, whole.start, page_bytes, protection);
  map(calls, {rest, protection, first.flags, first.file, first.offset + page_bytes}, descriptor);
}

void map_from_whole(Calls& calls, Range whole, std::span<const Mapping> parts, int descriptor) {
  map_whole(calls, whole, parts.front(), descriptor);
  Ranges wanted;
  for (const Mapping& part : parts) append(wanted, part.range);
  for (const auto [start, size] : difference({whole}, wanted))
    calls.add("unmap memory", SYS_munmap, start, size);
}

bool overlaps(Range range, const Ranges& others) {
  return !intersection({range}, others).empty();
}

// Gives the restore target the descriptor to make a mapping from. A library's mappings follow one
// another, and share one.
class FileLender {
 public:
  FileLender(Calls& calls, const MappedFiles& files, FdPasser& fd_passer)
      : calls_(calls), files_(files), fd_passer_(fd_passer) {}

  Result<int> lend(const Mapping& mapping) {
    if (!mapping.file) return -1;
    const int mode = mapping.file_writable || fills_its_file(mapping) ? O_RDWR : O_RDONLY;
    const Key key{*mapping.file, mode, mapping.descriptor};
    if (number_ >= 0 && key == key_) return number_;
    take_back();
    key_ = key;
    const Fd file = FERRY_TRY(mapping.descriptor && files_.open_descriptor
                                  ? files_.open_descriptor(*mapping.descriptor)
                                  : files_.open(*mapping.file, mode));
    return number_ = FERRY_TRY(fd_passer_.pass(calls_, file.get()));
  }

  void take_back() {
    if (number_ >= 0) fd_passer_.close(calls_, std::exchange(number_, -1));
  }

 private:
  using Key = std::tuple<FileIndex, int, std::optional<DescriptorId>>;

  Calls& calls_;
  const MappedFiles& files_;
  FdPasser& fd_passer_;
  Key key_;
  int number_ = -1;
};

// How far from its place the range is free. At that distance huge pages stay whole.
std::uint64_t distance_to_free_place(Range range, const Layout& layout) {
  const Ranges gaps =
      difference({{0, stub::code}, {stub::end, user_space_end - stub::end}}, ranges_of(layout));
  const Range widest = std::ranges::max(gaps, {}, &Range::size);
  return (widest.start + widest.size / 2 - range.start) / huge_page_bytes * huge_page_bytes;
}

// The new parts join a kept one without advice for a moment, and so get its ancestry. Kept parts
// with advice could be in their way, so plain memory stands in for those meanwhile.
void map_beside_kept(Calls& calls, Range whole, const Layout& layout, std::vector<Mapping> parts,
                     const Ranges& kept) {
  std::erase_if(parts,
                [&](const Mapping& it) { return overlaps(it.range, kept) && it.advice.empty(); });
  std::vector<Range> advised;
  for (const Mapping& part : parts) {
    if (overlaps(part.range, kept)) advised.push_back(part.range);
  }
  const std::uint64_t aside = advised.empty() ? 0 : distance_to_free_place(whole, layout);
  const auto shift = [&](std::uint64_t from, std::uint64_t to) {
    for (const auto [start, size] : advised)
      calls.add("move memory", SYS_mremap, start + from, size, size, MREMAP_MAYMOVE | MREMAP_FIXED,
                start + to);
  };
  shift(0, aside);
  for (Mapping& part : parts) {
    part.protection = advised.empty() ? protection_of_whole(part) : PROT_READ | PROT_WRITE;
    part.advice.clear();
    map(calls, part, -1);
  }
  shift(aside, 0);
}

Result<> map_joinable(Calls& calls, Range whole, const Layout& layout, const Ranges& kept,
                      FileLender& lender) {
  const auto start_of = [](const Mapping& mapping) { return mapping.range.start; };
  std::vector<Mapping> parts(std::ranges::lower_bound(layout.mappings, whole.start, {}, start_of),
                             std::ranges::lower_bound(layout.mappings, whole.end(), {}, start_of));
  const std::vector<Mapping> all = parts;
  std::erase_if(parts, [&](const Mapping& part) { return overlaps(part.range, kept); });
  if (parts.empty()) return {};
  if (overlaps(whole, kept)) {
    map_beside_kept(calls, whole, layout, all, kept);
  } else {
    map_from_whole(calls, whole, parts, FERRY_TRY(lender.lend(parts.front())));
  }
  for (const Mapping& part : parts) {
    const auto [start, size] = part.range;
    for (const int advice : part.advice) calls.attempt(SYS_madvise, start, size, advice);
    calls.add("protect memory", SYS_mprotect, start, size, part.protection);
  }
  return {};
}

Result<> end_filling(Calls& calls, const Mapping& mapping, const FileRestorer& files,
                     FdPasser& fd_passer) {
  const auto [start, size] = mapping.range;
  if (is_hugetlb(mapping) || (fills_its_file(mapping) && mapping.file_writable)) {
    calls.add("protect memory", SYS_mprotect, start, size, mapping.protection);
  } else if (fills_its_file(mapping)) {
    const Fd file = FERRY_TRY(files.open(*mapping.file, O_RDONLY));
    const int descriptor = FERRY_TRY(fd_passer.pass(calls, file.get()));
    calls.add("unmap memory", SYS_munmap, start, size);
    map(calls, mapping, descriptor);
    fd_passer.close(calls, descriptor);
  }
  return {};
}

// Failures are ignored here, because the comparison finds them.
void lock_and_seal(Calls& calls, const Mapping& mapping) {
  const auto [start, size] = mapping.range;
  if (has_flag(mapping.vm_flags, "lo"))
    calls.attempt(SYS_mlock2, start, size, has_flag(mapping.vm_flags, "lf") ? MLOCK_ONFAULT : 0);
  if (has_flag(mapping.vm_flags, "sl")) calls.attempt(mseal_call, start, size, 0);
}

}  // namespace

Result<MmFields> capture_mm_fields(Tracee& tracee, const FileTable& files) {
  Calls calls(tracee);
  calls.add("find the end of the heap", SYS_brk, 0);
  const Address heap_end = FERRY_TRY(calls.run());
  const auto stat = FERRY_TRY(read_stat(tracee.pid()));
  return MmFields{.addresses = {stat[26], stat[27], stat[45], stat[46], stat[47], heap_end,
                                stat[28], stat[48], stat[49], stat[50], stat[51]},
                  .auxiliary_vector = FERRY_TRY(read_proc(tracee.pid(), "auxv")),
                  .executable = files.find(FERRY_TRY(read_link(proc_path(tracee.pid(), "exe")))),
                  .vdso = FERRY_TRY(read_first_vdso(tracee.pid(), tracee.memory()))};
}

Result<std::vector<Range>> clear_address_space(Tracee& restore_target, const Ranges& kept) {
  Calls calls(restore_target);
  auto parked = move_vdso(calls, FERRY_TRY(kernel_mappings(restore_target.pid())), parking_place());
  if (const auto moved = calls.run(); !moved) {
    if (moved.error().error_number != EPERM) return tl::unexpected(moved.error());
    return fail(
        "the kernel has sealed the vDSO, which a move must put in another place; use a kernel "
        "without CONFIG_MSEAL_SYSTEM_MAPPINGS");
  }
  for (const auto [start, size] :
       difference({{0, stub::code}, {stub::end, user_space_end - stub::end}}, kept))
    calls.add("clear memory", SYS_munmap, start, size);
  FERRY_TRY(calls.run());
  return parked;
}

Result<> lay_out(Tracee& restore_target, const Layout& layout, const Ranges& kept,
                 const MappedFiles& files, FdPasser& fd_passer) {
  Calls calls(restore_target);
  FileLender lender(calls, files, fd_passer);
  // Map these first, so that the new parts merge with the kept parts and not with some other
  // neighbour.
  for (const Mapping& mapping : layout.mappings) {
    if (!overlaps(mapping.range, kept)) continue;
    Mapping part = mapping;
    for (const Range& range : difference({mapping.range}, kept)) {
      part.range = range;
      map_in_steps(calls, part, -1);
    }
  }
  Ranges mapped;
  for (const Range& whole : joinable_of(layout)) {
    FERRY_TRY(map_joinable(calls, whole, layout, kept, lender));
    append(mapped, whole);
  }
  for (const Mapping& mapping : layout.mappings) {
    if (overlaps(mapping.range, kept) || overlaps(mapping.range, mapped)) continue;
    map(calls, opened_for_filling(mapping), FERRY_TRY(lender.lend(mapping)));
  }
  lender.take_back();
  FERRY_TRY(calls.run());
  return {};
}

// A gateway is ordinary memory, so a process that has one keeps it.
Result<> place_vdso(Tracee& restore_target, const Layout& layout, const FirstVdso& first,
                    const std::vector<Range>& parked) {
  const bool has_gateway = layout.vdso != first.address;
  const bool fits = !has_gateway && vdso_signature(first.elf) == vdso_signature(host_vdso());
  Calls calls(restore_target);
  if (fits) {
    move_vdso(calls, parked, first.address);
  } else if (!has_gateway) {
    const Range place{first.address, first.elf.size()};
    map(calls, {.range = place, .protection = PROT_READ | PROT_EXEC, .flags = MAP_PRIVATE}, -1);
  }
  if (layout.vdso_sealed) calls.attempt(mseal_call, first.address, first.elf.size(), 0);
  FERRY_TRY(calls.run());
  if (fits) return {};
  const Bytes gateway = FERRY_TRY(make_gateway(first.elf, parked.front().start));
  return restore_target.memory().write(first.address, gateway);
}

Result<> seal_layout(Calls& calls, const Layout& layout, const FileRestorer& files,
                     FdPasser& fd_passer, const AcceptedLosses& accepted) {
  for (const Mapping& mapping : layout.mappings) {
    FERRY_TRY(end_filling(calls, mapping, files, fd_passer));
    install_guards(calls, mapping, accepted);
    lock_and_seal(calls, mapping);
  }
  return {};
}

Result<> restore_mm_fields(Calls& calls, const MmFields& mm_fields, const OpenMappedFile& open,
                           FdPasser& fd_passer) {
  prctl_mm_map map{};
  std::memcpy(&map, mm_fields.addresses.data(), sizeof mm_fields.addresses);
  map.auxv = reinterpret_cast<__u64*>(calls.place_bytes(as_bytes(mm_fields.auxiliary_vector)));
  map.auxv_size = mm_fields.auxiliary_vector.size();
  map.exe_fd = -1;
  calls.add("restore the heap's bounds", SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, calls.place(map),
            sizeof map);
  if (!mm_fields.executable) return {};
  const Fd executable = FERRY_TRY(open(*mm_fields.executable, O_RDONLY));
  const int descriptor = FERRY_TRY(fd_passer.pass(calls, executable.get()));
  map.exe_fd = descriptor;
  calls.attempt(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, calls.place(map), sizeof map);
  fd_passer.close(calls, descriptor);
  return {};
}

}  // namespace ferry::image
