// The chase: sends each piece of a running process's memory just after the process has written it.
//
// It finds the writes by reading one page of each piece at short intervals. So it needs no write
// tracking, and the process has no page fault. A write that it misses costs only time, because the
// freeze compares every page with its digest.
#pragma once

#include <condition_variable>

#include "image/precopy/chase_order.h"
#include "image/precopy/precopy.h"

namespace ferry::image {

class Chase {
 public:
  // The senders either have CPUs of their own, or take their time from running ranks.
  Chase(Precopy& precopy, bool shares_cpus);

  // The first round ends when it is time to freeze. The destination then puts its huge pages in
  // place. The second catches up again, reports that, and goes on until it is cut short.
  Result<> send_round(Streams streams, PrecopyProgress& progress);

  // Takes a last look at the stopped process. Most of these pages are probably unchanged.
  Ranges seemingly_unchanged();

 private:
  struct Piece {
    Ranges pages;
    std::span<PageDigests::Entry> entries;
    std::size_t sample = 0;           // the entry whose page is read next
    std::uint64_t sample_digest = 0;  // of that page, while the piece is dirty
  };

  Result<> follow(PageSender& sender, std::size_t stream, PrecopyProgress& progress);
  Result<> prefault_unsent(PageSender& sender, std::size_t stream, const PrecopyProgress& progress);
  void look(std::unique_lock<std::mutex>& lock);
  bool has_changed(Piece& piece, ChaseOrder::State state) const;
  void report(PrecopyProgress& progress);

  Precopy& precopy_;
  const bool shares_cpus_;
  std::vector<Piece> pieces_;  // their samples belong to the thread that looks
  bool is_first_round_ = true;

  std::mutex mutex_;  // for all that follows
  std::condition_variable has_looked_;
  ChaseOrder order_;
  bool is_looking_ = false;
  Instant looked_at_;
  Duration look_time_{};  // of CPU, that the last look took
  bool is_round_over_ = false;
};

}  // namespace ferry::image
