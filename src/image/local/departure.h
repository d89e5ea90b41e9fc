// Sends the user's local files to an Arrival. One serves all ranks that share a store, or that have
// none, and move together. Calls block, and only one thread may make them at a time.
#pragma once

#include <memory>
#include <set>
#include <span>

#include "base/stream.h"
#include "image/files/file.h"
#include "image/files/file_id.h"
#include "image/local/disks.h"
#include "image/local/parted.h"
#include "image/local/store.h"

namespace ferry::image::local {

struct RootUsage {
  std::string root;
  Usage usage;
  // See RootPlan.
  bool is_unused = false;
  bool is_file = false;
  std::string first_mount;
  std::uint64_t disk_bytes = 0;
};

// Some names of one directory, in the order of the source's kernel.
struct ListingSample {
  std::string root;
  std::string directory;  // as the ranks see it
  std::vector<std::string> names;
};

struct Estimate {
  std::uint64_t bytes = 0;
  std::uint64_t memory_bytes = 0;  // the part of `bytes` that is on a tmpfs
  std::uint64_t files = 0;
  std::uint64_t changed_files = 0;  // since the job began, or since the store came
  std::string changed_example;
  std::string root_with_removal;   // a real one that has lost a name which a departure has taken
  std::vector<std::string> roots;  // that hold any file, the largest first
  std::vector<RootUsage> usage;    // of each root
  std::vector<ListingSample> listings;  // enough to tell whether another disk has that order
  Duration walk{};                      // how long it took to look at them all
  std::shared_ptr<const UnusedDisks> unused_disks;  // among those of the real paths
};

class Departure {
 public:
  // `store` is null for ranks that see this host's real paths. This asks no disk.
  Departure(Scope scope, std::shared_ptr<const Store> store);
  ~Departure();

  // `pids` are the ranks' keepers, or any processes from which all of theirs descend.

  // For a dry run or a notice: what would travel to a host with those disks. It reads no contents,
  // and nothing at all if that host shares every disk. An error is what would refuse the move.
  Result<Estimate> inspect(const Disks& destination) const;

  // While the ranks run; each call meets one Arrival::receive(). It may be repeated, or left out.
  // When it returns, all that it has sent is on the destination's disk.
  Result<> send_ahead(Stream& stream, std::span<const int> pids);

  // From any thread: send_ahead() leaves what it has not sent yet to capture().
  void cut_short();

  // When all the ranks are frozen: what has changed since. It meets the last Arrival::receive().
  Result<> capture(Stream& stream, std::span<const int> pids);

  // In its place, if some of the ranks run on behind a gate; see parted.h. Each later wave then
  // calls send_again() with its frozen ranks' files, which meets Arrival::receive_again(). That
  // may be repeated after a failure.
  Result<> capture_for_first_wave(Stream& stream, std::span<const int> pids);
  Result<> send_again(Stream& stream, const WaveFiles& files);

  // After capture(), once the move has committed; see originals_sync.h. It does not block. A wave
  // does this by itself, since its commit leaves the job on this node too.
  void sync_originals() const;

  // After a pass. These ask no disk, and any thread may call them between passes.
  std::vector<std::string> roots() const;  // that travel; empty if the hosts share every disk
  bool carries(
      const std::string& path) const;  // whether the name that the ranks see is in the copy
  std::uint64_t sent_bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ferry::image::local
