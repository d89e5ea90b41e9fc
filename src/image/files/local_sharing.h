// Ranks on one host can pass data through its own disk, and on two hosts they cannot. So a move
// must neither part nor join ranks if one of them writes there. See local_directories.h.
#pragma once

#include "base/stream.h"
#include "image/files/arrival_notice.h"
#include "image/files/local_directories.h"

namespace ferry::image {

// At the destination. An error if the move would part the process from a neighbour. True if that is
// so unless those neighbours arrive too.
Result<bool> check_local_sharing(const FileList& list, const AcceptedLosses& accepted);

// Where the process works, for the later steps of a dry run that has planned its move.
Bytes encode_local_use(const FileList& list);

// The directories of notes of the processes that are on their way here from that LocalView::origin.
std::set<Inode> arrivals_from(std::uint64_t origin);

// A process on its way to this host. From join() on, the other arrivals of all jobs count it among
// the ranks here.
class LocalArrival {
 public:
  explicit LocalArrival(int restore_target);
  LocalArrival(const LocalArrival&) = delete;
  ~LocalArrival();

  // An error if the process would meet a rank in a directory that they did not share before.
  // Returns the areas that are other directories here.
  enum class Look : bool { forecast, frozen };
  Result<std::vector<std::uint32_t>> join(const FileList& list, const AcceptedLosses& accepted,
                                          Look look);

  // After join(): compare the listing in the manifest, or that from send_listing().
  Result<> check_forecast(const FileList& list) const;
  Result<> check_listing(Stream& stream, const FileList& list) const;

  const std::vector<std::uint32_t>& unshared_areas() const { return unshared_areas_; }

 private:
  Inode notes_;
  ArrivalNotice notice_;
  std::vector<std::uint32_t> unshared_areas_;  // as join() has last returned them
  std::set<std::string> written_by_others_;    // whom the user has let it join
};

}  // namespace ferry::image
