// Pre-copy: sends pages in rounds while the process runs.
//
// A pass sends the pages that seem to be clean. Dirty pages would have to be sent again, so they
// are neither read nor protected. The destination only allocates them, in separate rounds while the
// sampling continues. Once little is left, closing rounds send all pages that have been written,
// and each such round is shorter than the last.
//
// A page is exactly tracked once it has been protected, then found unpinned, and then read, until
// it is protected anew. For as long as it keeps that protection, the destination has it as it is.
#pragma once

#include <mutex>

#include "image/memory/page_stream.h"
#include "image/precopy/dirty_page_sampler.h"
#include "image/precopy/dirty_tracker.h"
#include "image/transfer.h"

namespace ferry::image {

class Precopy {
 public:
  Precopy(RemoteMemory memory, Ranges pages, std::optional<DirtyTracker> tracker);

  // For exact tracking, call the last two in turn once the first is true. Both need a tracker.
  bool is_first_pass_next() const {
    return passes_ == 0 && sampler_ && !sampler_->needs_another_look();
  }
  Ranges protect_clean_pages();  // returns none if they are too few for a pin probe
  void set_unpinned(Ranges pages) { unpinned_ = std::move(pages); }

  Result<> send_round(Streams streams, PrecopyProgress& precopy_progress);
  bool another_round_pays() const { return another_round_pays_; }

  // The pages that have had no write fault since they were sent. That is enough for a twin, whose
  // memory is compared in the end, but not for the freeze.
  Ranges seemingly_unchanged() const;

  // Those of them that the destination surely has as they are, if the process is stopped.
  Ranges unchanged() const;
  const Ranges& exactly_tracked() const { return exactly_tracked_; }

  const std::optional<DirtyTracker>& tracker() const { return tracker_; }
  const Ranges& pages() const { return page_digests_.pages(); }
  PageDigests& page_digests() { return page_digests_; }

  // A Chase uses these in place of the rounds. Threads may work on different pages at once.
  const RemoteMemory& memory() const { return memory_; }
  Result<> send(PageSender& sender, const PageDigests::Entries& entries,
                const PrecopyProgress& precopy_progress);
  Result<> prefault(PageSender& sender, const Ranges& pages);

 private:
  Result<> look_again(Streams streams, PrecopyProgress& precopy_progress);
  Result<> send_clean(Streams streams, PrecopyProgress& precopy_progress);
  Result<> send_written(Streams streams, const PrecopyProgress& precopy_progress);
  void update_progress(PrecopyProgress& precopy_progress);

  void watch(const PageDigests::Entries& entries);
  void protect(Range span);
  void update_exactly_tracked();

  RemoteMemory memory_;
  PageDigests page_digests_;
  std::optional<DirtyTracker> tracker_;
  std::optional<DirtyPageSampler> sampler_;
  Ranges unsettled_;  // as last seen; includes all pages that are not watched
  Ranges unwatched_;
  Ranges unpinned_;                     // until the first pass has read them
  Ranges exactly_tracked_;              // up to date between rounds
  std::mutex mutex_;                    // for the next field
  std::vector<Range> newly_protected_;  // since exactly_tracked_ was updated, in any order
  std::uint32_t passes_ = 0;
  bool closing_ = false;
  bool another_round_pays_ = true;
};

}  // namespace ferry::image
