#include "image/memory/guards.h"

#include <fcntl.h>

#include "image/memory/page_scan.h"
#include "image/proc.h"

namespace ferry::image {

Result<> find_guards(int pid, Layout& layout) {
  const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  for (Mapping& mapping : layout.mappings) {
    if (!mapping.may_have_guards) continue;
    mapping.guards =
        scan_pages(pagemap.get(), mapping.range, {.all_of = page_is::guard}).value_or(Ranges());
    if (mapping.contents == Contents::all_pages && !mapping.guards.empty()) {
      return fail("a guard at {:#x} hides a page of shared memory or of a file that is gone",
                  mapping.guards.front().start);
    }
  }
  return {};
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
