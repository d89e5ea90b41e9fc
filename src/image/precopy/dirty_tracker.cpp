#include "image/precopy/dirty_tracker.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include "base/catching.h"
#include "image/memory/page_scan.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

// The headers of older systems lack these.
constexpr std::uint64_t protect_unpopulated = 1 << 13;
constexpr std::uint64_t protect_asynchronously = 1 << 15;

// The private, anonymous mappings that overlap `ranges`, with all that adjoin them.
Result<std::vector<Range>> mappings_around(int pid, const Ranges& ranges) {
  const std::string maps = FERRY_TRY(read_proc(pid, "maps"));
  std::vector<Range> mappings;
  Ranges spans;
  for (const SmapsEntry& entry : parse_smaps(maps)) {
    if (entry.inode != 0 || entry.shared() || entry.belongs_to_host()) continue;
    mappings.push_back(entry.range);
    append(spans, entry.range);
  }
  std::erase_if(spans, [&](Range span) { return intersection({span}, ranges).empty(); });
  std::erase_if(mappings, [&](Range mapping) { return intersection({mapping}, spans).empty(); });
  return mappings;
}

}  // namespace

// Registers whole mappings and their neighbours, as they are now. The kernel does not join a
// registered part with another, and mremap fails across such a split. A mapping that is replaced or
// moved later is no longer tracked.
Result<DirtyTracker> DirtyTracker::start(Tracee& tracee, int pidfd, const Ranges& ranges) {
  DirtyTracker tracker;
  tracker.pagemap_ = FERRY_TRY(open_file(proc_path(tracee.pid(), "pagemap"), O_RDONLY));
  tracker.userfaults_ =
      FERRY_TRY(make_userfaults(tracee, pidfd, protect_unpopulated | protect_asynchronously));
  for (const Range& mapping : FERRY_TRY(mappings_around(tracee.pid(), ranges))) {
    uffdio_register request{{mapping.start, mapping.size}, UFFDIO_REGISTER_MODE_WP};
    ioctl(tracker.userfaults_.get(), UFFDIO_REGISTER, &request);
  }
  return tracker;
}

// Protects only present pages, because a protected hole would look like a page in swap.
Result<Ranges> DirtyTracker::protect(Range range) const {
  return scan_pages(pagemap_.get(), range,
                    {.all_of = page_is::present | page_is::written, .protect = true});
}

Ranges DirtyTracker::unwritten(const Ranges& pages) const {
  const PageQuery query{.all_of = page_is::tracked | page_is::present, .none_of = page_is::written};
  Ranges found;
  for (const Range& span : bridging_gaps(pages)) {
    for (const Range& run : scan_pages(pagemap_.get(), span, query).value_or(Ranges()))
      append(found, run);
  }
  return intersection(pages, found);
}

void DirtyTracker::with_split_off(Range page, const std::function<void()>& work) const {
  const auto tracked = scan_pages(pagemap_.get(), page, {.all_of = page_is::tracked});
  if (!tracked || tracked->empty()) return;
  uffdio_register request{{page.start, page.size}, UFFDIO_REGISTER_MODE_WP};
  if (ioctl(userfaults_.get(), UFFDIO_UNREGISTER, &request.range) != 0) return;
  std::ignore = catching([&] { return work(), Result<>(); });
  ioctl(userfaults_.get(), UFFDIO_REGISTER, &request);  // this merges the three parts again
}

}  // namespace ferry::image
