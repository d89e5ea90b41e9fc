// The local files of the ranks that leave for one host together. They travel once, on the stream of
// one of those ranks. All calls but the constructor block.
#pragma once

#include <atomic>
#include <mutex>
#include <variant>

#include "image/local/departure.h"
#include "image/local/parted.h"

namespace ferry::image {

// What the destination of each of those ranks is told.
struct LocalOffer {
  std::uint64_t id = 0;  // equal for the ranks that get one copy
  std::uint32_t group = 0;
  local::Disks disks;
  bool has_store = false;  // which travels whatever the destination sees

  // Set if the ranks go back to the rest of their group, and `id` is that of the copy that they
  // leave. It has the devices there of the copy's originals.
  std::optional<std::vector<std::uint64_t>> returns_to;
};

// The sections that go ahead. The passes are those of local/departure.h.
constexpr std::string_view local_files_part_name = "local-files";
struct LocalPass {};
struct LocalTrial {  // takes its place in a dry run
  std::vector<local::RootUsage> roots;
};
struct LocalListings {  // goes before either, if a rank may know the kernel's order of a listing
  std::string program;
  std::vector<local::ListingSample> samples;
};
struct LocalWave {  // takes the place of the last pass; see local/parted.h
  std::vector<local::PartedRank> ranks;
  bool is_first = false;
};
struct LocalReturn {};  // likewise
using LocalStage = std::variant<LocalPass, LocalTrial, LocalListings, LocalWave, LocalReturn>;

class LocalFiles {
 public:
  // `store` is null for ranks that see this host's real paths.
  LocalFiles(const local::Scope& scope, const std::shared_ptr<const local::Store>& store);

  // For ranks of a parted group that go back.
  LocalFiles(const local::Scope& scope, const std::shared_ptr<const local::Store>& store,
             local::PartedCopy copy);

  Result<LocalOffer> offer() const;
  std::uint64_t id() const { return offer_.id; }

  // `keepers` are those of the ranks. Each call meets a Restorer that is receiving.
  Result<> send_ahead(Stream& stream, std::span<const int> keepers);  // while the ranks run
  Result<> capture(Stream& stream, std::span<const int> keepers);     // once all are stopped

  // After send_ahead(), once the gates of all these ranks are closed. It does not block.
  struct Member {
    std::uint32_t rank = 0;
    int keeper = 0;
  };
  void part(std::vector<Member> group, local::LeftView view);
  bool is_parted() const { return !group_.empty() || returning_; }
  bool is_returning() const { return returning_.has_value(); }

  // In place of capture(), if is_parted(), once these ranks are stopped. It may be repeated
  // after a failure, except for the first wave.
  Result<> capture_parted(Stream& stream, std::span<const std::uint32_t> ranks);

  std::shared_ptr<const local::LeftView> left_view() const;  // null before the first wave

  // From any thread. No pre-copy may follow, since it maps files that may now be missing.
  void cut_short() { departure_.cut_short(); }

  // For a dry run, in place of send_ahead(). `disks` is the destination's Restorer::disks().
  // Returns whether more than empty directories would travel.
  Result<bool> try_out(Stream& stream, ByteView disks) const;

  // Before send_ahead() or try_out(), for ranks of which one has run `program`; see
  // parts/raw_listings.h.
  Result<> try_listings(Stream& stream, ByteView disks, const std::string& program) const;

  const DeclaredDirectories& declared() const { return declared_; }

  // Whether the user has said that every node has its own.
  bool is_same_everywhere(const std::string& path) const;

  // After capture().
  bool carries(const std::string& path) const;
  void sync_originals() const { departure_.sync_originals(); }  // after the commit; does not block

 private:
  Result<> capture_first_wave(Stream& stream);
  Result<> capture_later_wave(Stream& stream, std::span<const std::uint32_t> ranks);

  LocalOffer offer_;
  local::Departure departure_;
  DeclaredDirectories declared_;
  std::atomic<bool> is_captured_ = false;

  std::vector<Member> group_;
  std::vector<local::PartedRank> written_;      // as of the first wave
  std::shared_ptr<local::LeftView> left_view_;  // is complete once is_captured_
  std::mutex wave_mutex_;

  std::shared_ptr<const local::Store> store_;
  std::optional<local::PartedCopy> returning_;
};

}  // namespace ferry::image
