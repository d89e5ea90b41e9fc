#include "image/memory/guards.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "image/memory/page_scan.h"
#include "image/proc.h"
#include "image/trace/pagemap.h"

namespace ferry::image {

bool kernel_leaves_guards_unmarked() {
  static const bool is_unmarked = [] {
    void* const page = mmap(nullptr, page_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const bool has_guards = madvise(nullptr, 0, guard_install) == 0;
    const bool is_marked =
        madvise(page, page_bytes, guard_install) == 0 &&
        read_proc(getpid(), "smaps").value_or("").find(" gu ") != std::string::npos;
    munmap(page, page_bytes);
    return has_guards && !is_marked;
  }();
  return is_unmarked;
}

// To a scan that knows no guards, they are in swap.
Result<Ranges> read_guards(int pagemap, Range range) {
  constexpr int guard_bit = 58;
  Ranges guards;
  const auto note = [&](Address page, std::uint64_t entry) {
    if ((entry >> guard_bit & 1) != 0) append(guards, {page, page_bytes});
  };
  const Ranges swapped = FERRY_TRY(scan_pages(pagemap, range, {.all_of = page_is::swapped}));
  for (const Range& run : bridging_gaps(swapped))
    FERRY_TRY(pagemap_entry::for_each(pagemap, run, note));
  return guards;
}

Result<> find_guards(int pid, Layout& layout, bool has_installed_guards,
                     const AcceptedLosses& accepted, bool may_be_anywhere) {
  const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  bool is_answer_sure = !has_installed_guards || !may_be_anywhere;
  for (Mapping& mapping : layout.mappings) {
    if (!mapping.may_have_guards && !may_be_anywhere) continue;
    const Result<Ranges> found =
        scan_pages(pagemap.get(), mapping.range, {.all_of = page_is::guard});
    mapping.guards = found ? *found : read_guards(pagemap.get(), mapping.range).value_or(Ranges());
    is_answer_sure |= found || !mapping.guards.empty();
    mapping.may_have_guards |= !mapping.guards.empty();
    if (mapping.contents == Contents::all_pages && !mapping.guards.empty()) {
      return fail("a guard at {:#x} hides a page of shared memory or of a file that is gone",
                  mapping.guards.front().start);
    }
  }
  if (is_answer_sure) return {};
  return accepted.check(
      Loss::guard_pages,
      "it has guard pages from MADV_GUARD_INSTALL, which Linux shows only since 6.15");
}

void install_guards(Calls& calls, const Mapping& mapping, const AcceptedLosses& accepted) {
  for (const auto [start, size] : mapping.guards) {
    if (accepted.has(Loss::guard_pages)) {
      calls.attempt(SYS_madvise, start, size, guard_install);
    } else {
      calls.add(fmt::format("install a guard page at {:#x} (--accept {} does without)", start,
                            name_of(Loss::guard_pages)),
                SYS_madvise, start, size, guard_install);
    }
  }
}

}  // namespace ferry::image
