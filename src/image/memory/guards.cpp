#include "image/memory/guards.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "image/memory/page_scan.h"
#include "image/memory/vm_flags.h"
#include "image/proc.h"

namespace ferry::image {

Result<> find_guards(int pid, Layout& layout, bool has_installed_guards,
                     const AcceptedLosses& accepted) {
  const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  const auto is_marked = [](const Mapping& mapping) { return has_flag(mapping.vm_flags, "gu"); };
  const bool may_be_anywhere = has_installed_guards && madvise(nullptr, 0, guard_install) == 0 &&
                               std::ranges::none_of(layout.mappings, is_marked);
  for (Mapping& mapping : layout.mappings) {
    if (!mapping.may_have_guards && !may_be_anywhere) continue;
    const Result<Ranges> found =
        scan_pages(pagemap.get(), mapping.range, {.all_of = page_is::guard});
    if (!found && may_be_anywhere) {
      return accepted.check(
          Loss::guard_pages,
          "it has guard pages from MADV_GUARD_INSTALL, which Linux shows only since 6.15");
    }
    mapping.guards = found.value_or(Ranges());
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
