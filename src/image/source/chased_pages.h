// Proves in the freeze that the pages which a chase has sent are unchanged, or finds those that are
// not. Each page is digested inside the stopped process, while the freeze goes on with other work.
#pragma once

#include <future>

#include "image/precopy/chase.h"
#include "image/replay/scan.h"
#include "image/source/freezer.h"

namespace ferry::image {

// Its end waits for its threads, and so for the process's further threads.
class ChasedPages {
 public:
  // Lists the pages of the stopped process. `sent` must stay as it is until start() has returned.
  ChasedPages(Chase& chase, PageDigests& sent, int pid);

  // Once the process has been captured. Only the pages within `kept` are compared.
  void start(const Ranges& kept, Freezer& freezer, Tracee& tracee);

  // These two follow start(). If the scan fails, all the pages count as changed.
  const Ranges& pages() const { return pages_; }
  std::shared_future<Ranges> changed() const { return changed_; }

 private:
  struct Expected {
    std::vector<Range> blocks;
    BlockDigests digests;
  };

  Ranges compare(const Expected& expected, Freezer& freezer, Tracee& tracee) const;

  const int pid_;
  const std::uint64_t seed_;
  Ranges pages_;
  std::future<Expected> expected_;
  std::shared_future<Ranges> changed_;
};

}  // namespace ferry::image
