// Giving a rebuilt process the device and inode numbers that it knows.
#pragma once

#include <mutex>

#include "image/files/file_restorer.h"
#include "image/image.h"
#include "image/local/parted.h"

namespace ferry::image {

// The rules that each of those ranks has made for files of its own, such as deleted ones, on the
// disks of their copy. Such an inode may later be given to a file that they all see.
class OwnRules {
 public:
  void add(std::span<const FileRule> rules);
  std::vector<FileRule> all() const;

 private:
  mutable std::mutex mutex_;
  std::vector<FileRule> rules_;
};

// What is equal for the ranks that arrive together, so that they all see the same numbers.
struct GroupFiles {
  std::uint64_t origin = 0;  // see map_after_move()
  std::span<const local::CopiedFile> copied;
  std::shared_ptr<OwnRules> own_rules = std::make_shared<OwnRules>();

  // For a rank that comes back to the rest of its group, whose numbers it gets on these disks.
  struct Rejoined {
    std::shared_ptr<const local::LeftView> view;
    std::vector<std::uint64_t> devices;
  };
  std::optional<Rejoined> rejoined;
};

struct RestoredIds {
  IdMap map;
  Duration revalidate_until{};
  std::shared_ptr<OwnRules> own_rules;  // null if no process has ferry's library
};

// Once memory, descriptors and directories are in place. `memories` go with the image's processes,
// which all get the same numbers, as do the programs that they start from now on.
Result<RestoredIds> restore_file_ids(const Process::State& rank,
                                     std::span<const RemoteMemory* const> memories,
                                     const FileRestorer& files, const GroupFiles& group,
                                     const TreeImage& image);

// After the commit, when every rank that arrives along has added its rules.
Result<> add_rules_of_companions(const Process::State& rank,
                                 std::span<const RemoteMemory* const> memories,
                                 const TreeImage& image, RestoredIds ids);

// Call this just before the processes run. Any later change of a file is their own.
void note_arrival(const Process::State& rank, std::span<const RemoteMemory* const> memories);

}  // namespace ferry::image
