#include "image/memory/shared_holes.h"

#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <algorithm>

#include "image/proc.h"
#include "image/trace/calls.h"

namespace ferry::image {
namespace {

// Less than this is copied about as fast as it is searched.
constexpr std::uint64_t hole_bytes_min = 256 * kibibyte;

// mincore() looks in the file, and so also sees pages that the mapping has never touched.
Result<Ranges> absent_pages(Tracee& tracee, Range range) {
  using Residence = std::array<std::uint8_t, 32 * kibibyte>;
  Ranges absent;
  for (const Ranges& batch : cut_into_batches({range}, sizeof(Residence) * page_bytes)) {
    const auto [start, size] = batch.front();
    Calls calls(tracee);
    const Address answer = calls.place(Residence{});
    calls.add("find the holes in shared memory", SYS_mincore, start, size, answer);
    FERRY_TRY(calls.run());
    const auto residence = calls.fetch<Residence>(answer);
    for (std::size_t page = 0; page < size / page_bytes; ++page) {
      if ((residence[page] & 1) == 0) append_page(absent, start + page * page_bytes);
    }
  }
  return absent;
}

// To mincore(), a page in swap looks like a hole. This check comes after mincore(), because a
// frozen process's pages can go to swap but do not come back.
Result<> forget_holes_beside_swap(int pid, Layout& layout) {
  if (struct sysinfo host{}; sysinfo(&host) == 0 && host.freeswap == host.totalswap) return {};
  const std::string smaps = FERRY_TRY(read_proc(pid, "smaps"));
  for (const SmapsEntry& entry : parse_smaps(smaps)) {
    if (entry.swap_bytes == 0 || entry.inode == 0) continue;
    for (Mapping& mapping : layout.mappings) {
      if (entry.range.contains(mapping.range.start)) mapping.holes.clear();
    }
  }
  return {};
}

}  // namespace

// Anonymous shared memory is on the same hidden mount as every memfd.
bool is_tmpfs(int pid, std::uint64_t device) {
  const Fd memfd(memfd_create("", MFD_CLOEXEC));
  if (struct stat status{}; fstat(memfd.get(), &status) == 0 && status.st_dev == device)
    return true;
  const std::string mounts = read_proc(pid, "mountinfo").value_or("");
  return std::ranges::any_of(lines_of(mounts), [&](std::string_view line) {
    return line.find(" - tmpfs ") != line.npos && parse_device(words_of(line).at(2), 10) == device;
  });
}

bool may_have_holes(int pid, const SmapsEntry& entry) {
  return entry.swap_bytes == 0 && entry.range.size - entry.resident_bytes >= hole_bytes_min &&
         is_tmpfs(pid, entry.device);
}

Result<> find_holes(Tracee& tracee, Layout& layout) {
  bool found = false;
  for (Mapping& mapping : layout.mappings) {
    if (mapping.may_have_holes) mapping.holes = FERRY_TRY(absent_pages(tracee, mapping.range));
    found |= !mapping.holes.empty();
  }
  return found ? forget_holes_beside_swap(tracee.pid(), layout) : Result<>();
}

}  // namespace ferry::image
