// Sending pages ahead, in rounds, while the process runs.
//
// A round glimpses a few bytes of each page, waits, and sends the pages whose glimpse is still the
// same. The others would only have to go again, so they are neither read nor protected, and the
// destination merely allocates them. A wrong guess costs time only: the Ledger has the last word.
#pragma once

#include "image/memory/page_stream.h"
#include "image/precopy/ledger.h"
#include "image/precopy/write_tracker.h"
#include "image/transfer.h"

namespace ferry::image {

class Precopy {
 public:
  using Batch = std::span<Ledger::Entry* const>;

  Precopy(RemoteMemory memory, Ranges pages, std::optional<WriteTracker> tracker);

  Result<> send_round(Streams streams, Headway& headway);
  bool another_round_pays() const { return another_round_pays_; }

  // Of the frozen process: the pages that the destination is known to have as they are.
  Ranges settled() const;

  const std::optional<WriteTracker>& tracker() const { return tracker_; }
  Ledger& ledger() { return ledger_; }

 private:
  using Entries = std::vector<Ledger::Entry*>;

  Entries unsettled_in(Range piece, const Ranges& unsettled);
  Entries take_glimpses(const Entries& entries) const;
  Result<> send_steady(PageSender& sender, const Entries& entries, Headway& headway);
  Result<> send_batch(PageSender& sender, Batch batch);
  void watch(const Entries& entries);
  Ranges find_unsettled() const;

  RemoteMemory memory_;
  Ledger ledger_;
  std::optional<WriteTracker> tracker_;
  Ranges watched_;
  std::uint32_t rounds_ = 0;
  bool another_round_pays_ = true;
};

}  // namespace ferry::image
