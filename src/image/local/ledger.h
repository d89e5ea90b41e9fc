// Which versions of its names a copy of a root has had, and which of those it has given up.
//
// Ranks that are parted get a duplicate of every file. When the copies go home, their ledgers tell
// a duplicate that another rank has removed, renamed or rewritten from a file that only one copy
// has ever had.
//
// Each version has a count of how often it has been seen to come or go, so an odd count means that
// it is there. A copy starts with its source's counts. Of two counts the higher is the later.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/disk_copy.h"
#include "base/time.h"

namespace ferry::image::local {

struct Version {
  std::uint64_t path_digest = 0;
  std::uint64_t state_digest = 0;

  auto operator<=>(const Version&) const = default;
};
// A directory has only one version.
Version version_of(const std::string& path, std::uint32_t mode, Duration modified,
                   std::uint64_t contents_digest);

class Ledger {
 public:
  struct Line {
    Version version;
    std::uint32_t count = 0;
  };
  // For a version that another job has removed. It stays removed although this copy has it.
  static constexpr std::uint32_t removed_for_good = UINT32_MAX - 1;

  Ledger() = default;
  explicit Ledger(std::vector<Line> lines);  // in any order
  const std::vector<Line>& lines() const { return lines_; }

  bool is_present(Version version) const { return count_of(version) % 2 == 1; }
  bool is_removed(Version version) const { return count_of(version) > 0 && !is_present(version); }
  bool is_removed_for_good(Version version) const { return count_of(version) == removed_for_good; }

  void merge(const Ledger& other);
  // What a look that has found exactly these adds. The look must have begun after this ledger was
  // read, or a file that is newer than the look would count as removed.
  Ledger news_from(std::vector<Version> found) const;
  // The same for a look that differs from the last one only by these. A version may be in both.
  Ledger news_from(std::vector<Version> found, const std::vector<Version>& gone) const;
  Ledger news_since(const Ledger& earlier) const;

 private:
  std::uint32_t count_of(Version version) const;
  void keep_highest();

  std::vector<Line> lines_;  // sorted, and one for each version
};

// What the departures from this host have seen, by root. It is in memory, since a disk that is full
// must not bar a drain. Any thread may use it.
class Ledgers {
 public:
  Ledger of(const std::string& root) const;
  void add(const std::string& root, const Ledger& news);
  std::vector<std::string> roots() const;  // that have had a file
  void note_copy(DiskCopy copy);           // of the last pass of a group that has no store
  DiskCopy last_copy() const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, Ledger> ledgers_;
  DiskCopy last_copy_;
};

}  // namespace ferry::image::local
