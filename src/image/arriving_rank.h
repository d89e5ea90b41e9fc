// A rank's state parts at its destination, and what they have in common.
#pragma once

#include "image/destination/target_tree.h"
#include "image/sections.h"
#include "image/state_part.h"
#include "image/trace/tracer.h"

namespace ferry::image {

class ArrivingRank {
 public:
  explicit ArrivingRank(HostResources host_resources);
  ArrivingRank(const ArrivingRank&) = delete;
  ArrivingRank& operator=(const ArrivingRank&) = delete;
  ~ArrivingRank();  // discards the parts, unless keep() has been called

  void keep();

  Result<DestinationPart*> part_named(std::string_view name) const;

  // Gives each part its own. An error unless there is exactly one for each.
  Result<> hand_out(const Sections& sections, Result<> (DestinationPart::*read)(ByteView)) const;

  // On the tracer's thread, for each process of the image. An error says which one has failed.
  Result<> for_each(const std::function<Result<>(RestoreTarget&, const Image&)>& step);

  // In the order of state_parts(). They outlast the processes.
  std::vector<std::unique_ptr<DestinationPart>> parts;
  std::unique_ptr<Process::State> process = std::make_unique<Process::State>();  // until it runs
  HostResources host;

  // These are as in Restorer.
  Bytes disks;
  bool lacks_software = false;
  std::uint64_t file_memory_bytes = 0;
  std::uint64_t room_for_files = UINT64_MAX;
  bool may_have_run = false;

  // Empty unless the rank gets a copy of its local files. Only the first call has an effect.
  std::function<Result<>()> mount_local_copy;
  GroupFiles group;

  std::optional<FileRestorer> files;  // from fit() until keep()
  TargetTree tree{*process};
  NodeMap node_map;
  TreeImage image;  // from load() on
  // Its end kills the processes, unless they have been let go. A closed gate takes it over.
  std::unique_ptr<Tracer> own_tracer = std::make_unique<Tracer>();
  Tracer& tracer = *own_tracer;

 private:
  bool is_kept_ = false;
};

}  // namespace ferry::image
