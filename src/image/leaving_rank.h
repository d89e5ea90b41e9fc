// A rank's state parts at its source, and what they have in common.
#pragma once

#include "image/group_memory/departure.h"
#include "image/source/freezer.h"
#include "image/state_part.h"

namespace ferry::image {

class LeavingRank {
 public:
  explicit LeavingRank(Process::State& rank, std::shared_ptr<const LocalFiles> local = {});

  // Asks every part. An error names what cannot move.
  Result<Inspection> inspect(const TreeMembers& members, InspectionRequest request);

  // For the move that is under way.
  InspectionRequest request(Purpose purpose) const {
    return {purpose, process.accepted, process.host_survey()};
  }

  // The first claim that a part makes.
  Result<Claim> claim(const Inspection& found, const TreeMember& member, const FdInfo& seen);
  Result<Claim> claim(const Inspection& found, const TreeMember& member, const SmapsEntry& entry);

  // Asks no file system.
  bool may_be_on_file_server(const std::string& path) const;

  std::vector<int> host_pids() const;

  // On the tracer's thread, for each process of the image. An error says which one has failed.
  Result<> for_each_frozen(
      const Inspection& found,
      const std::function<Result<>(Frozen&, const InspectedProcess&, Image&)>& step);

  Process::State& process;
  const std::shared_ptr<const LocalFiles> local_files;  // null if none are offered
  std::vector<std::unique_ptr<SourcePart>> parts;       // in the order of state_parts()
  int main_pid = 0;                // on this host, from the first inspection on
  std::optional<TreeImage> image;  // from capture() until an abort
  std::optional<FileTable> files;  // those of the image
  std::shared_ptr<GroupMemoryDeparture> group_memory = std::make_shared<GroupMemoryDeparture>();
  Freezer freezer{process};
  bool is_dry_run = false;

 private:
  Result<Inspection> inspect_once(const TreeMembers& members, InspectionRequest request);

  std::set<Inode> status_replacements_;
};

}  // namespace ferry::image
