// Writes out the originals of the files that leave. After a loss of power, a file may have its size
// and times without its bytes. The return could not tell that from somebody's change.
//
// The disk may be why the node is drained. So a failure is only logged, and a sync that is slow
// goes on by itself. The kernel tells a new descriptor of a failed write only once, so a file that
// a rank writes must wait until WriteErrors has looked at it.
#pragma once

#include <future>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/timeouts/image.h"

namespace ferry::image::local {

using OriginalsSync = std::future<void>;  // is not valid if there is nothing to sync

OriginalsSync sync_originals(int top, std::vector<std::string> paths_below);
OriginalsSync sync_originals(std::vector<Fd> files);

// The time that a group's moves may wait for those syncs. Any thread may call it.
class SyncPatience {
 public:
  void wait_for(const OriginalsSync& sync, const std::stop_token& cut);
  void renew();  // unless it was used up

 private:
  std::mutex mutex_;
  Duration left_ = timeouts::originals_sync;
};

}  // namespace ferry::image::local
