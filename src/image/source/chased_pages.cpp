#include "image/source/chased_pages.h"

#include <fcntl.h>

#include "base/log.h"
#include "image/memory/changed_pages.h"
#include "image/proc.h"
#include "image/trace/userfaults.h"

namespace ferry::image {
namespace {

// On a thread of its own, or on that of the first one to ask if none can be started.
constexpr auto in_background = std::launch::async | std::launch::deferred;

// The process must not get a signal for a page that it cannot read, such as a poisoned one.
Result<Ranges> readable_among(int pid, const Ranges& pages) {
  const Fd pagemap = FERRY_TRY(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  return resident_pages(pagemap.get(), pages);
}

}  // namespace

ChasedPages::ChasedPages(Chase& chase, PageDigests& sent, int pid) : pid_(pid), seed_(sent.seed()) {
  expected_ = std::async(in_background, [&chase, &sent, pid] {
    Expected expected{
        digest_blocks_of(readable_among(pid, chase.seemingly_unchanged()).value_or(Ranges()))};
    for (const Range& block : expected.blocks) expected.digests.push_back(sent.digest_of(block));
    return expected;
  });
}

void ChasedPages::start(const Ranges& kept, Freezer& freezer, Tracee& tracee) {
  const Expected all = expected_.get();
  Expected expected;
  auto run = kept.begin();
  for (std::size_t i = 0; i < all.blocks.size(); ++i) {
    const Range block = all.blocks[i];
    while (run != kept.end() && run->end() < block.end()) ++run;
    if (run == kept.end() || block.start < run->start) continue;
    expected.blocks.push_back(block);
    expected.digests.push_back(all.digests[i]);
    append(pages_, block);
  }
  changed_ = std::async(in_background, [this, expected = std::move(expected), &freezer, &tracee] {
    return compare(expected, freezer, tracee);
  });
}

Ranges ChasedPages::compare(const Expected& expected, Freezer& freezer, Tracee& tracee) const {
  const Instant began = Clock::now();
  const Result<BlockDigests> found = freezer.trace([&]() -> Result<BlockDigests> {
    FERRY_TRY(check_no_seccomp_filter(tracee));
    return digest_inside(tracee, expected.blocks, seed_, ScanCpus::half);
  });
  if (!found) {
    log_info("pid {}: its memory is compared from outside: {}", pid_, found.error().message);
    return pages_;
  }
  Ranges changed;
  for (std::size_t i = 0; i < expected.blocks.size(); ++i) {
    if (found->at(i) != expected.digests[i]) append(changed, expected.blocks[i]);
  }
  log_info("pid {}: {} MiB were compared in {:.0f} ms, and {} MiB of them had changed", pid_,
           size_of(pages_) / mebibyte, 1e3 * to_seconds(Clock::now() - began),
           size_of(changed) / mebibyte);
  return changed;
}

}  // namespace ferry::image
