// When the ranks have removed the files that came from their first node. If that node has written
// such a file again, only the order of the two says whether it should stay.
//
// A time is evidence, and never an assumption: a removal that is missed has the time at which the
// name was last seen, or none.
#pragma once

#include "base/stream.h"
#include "image/local/record.h"

namespace ferry::image::local {

// By the path below the root: a Unix time after which the copy has lost that name. That of the root
// itself holds for all names that have none.
using RemovalTimes = std::map<std::string, Duration>;
RemovalTimes read_removal_times(const StoredRoot& root);
std::optional<Duration> time_of_removal(const RemovalTimes& times, const std::string& path);

// For those that have no later time yet.
void note_removal_time(const StoredRoot& root, const std::vector<std::string>& paths,
                       Duration time);

// From a store to the next one. The times may become earlier on the way, but never later.
Result<> send_removal_times(Stream& stream, const StoredRoot& from);
Result<> receive_removal_times(Stream& stream, const StoredRoot& to);

// Its events wake nobody, so a rank that keeps removing files costs little. One thread may use it.
class RemovalWatch {
 public:
  explicit RemovalWatch(const std::vector<StoredRoot>& roots);

  void note_removals();  // those since the last call

 private:
  struct Watched {
    const StoredRoot* root = nullptr;
    std::string directory;
    std::vector<std::size_t> name_digests;  // of its original files; sorted
  };
  void watch(const StoredRoot& root);

  Fd events_;
  std::map<int, Watched> watched_;
  Duration last_look_ = unix_time();
};

}  // namespace ferry::image::local
