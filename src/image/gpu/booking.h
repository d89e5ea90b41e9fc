// Which GPUs a rank needs, and the device memory that this node has promised to ranks.
#pragma once

#include <map>
#include <optional>

#include "base/loss.h"
#include "base/result.h"
#include "image/gpu/messages.h"

namespace ferry::image::gpu {

struct Need {
  Device device;                 // at the source, without its contexts
  std::uint64_t bytes = 0;       // that the rank has on it
  std::uint64_t peak_bytes = 0;  // the most that it was seen to have
  bool is_visible = false;       // the rank uses it, or may begin to
  bool is_named_by_uuid = false;
};

struct Needs {
  std::string driver_version;
  std::vector<Need> devices;       // all of the source's, by their numbers
  std::vector<std::int32_t> pids;  // of the processes that have started CUDA, as the rank sees them
  bool is_dry_run = false;

  std::uint64_t bytes() const;
};

// Adds a process of the rank. `visible` is its CUDA_VISIBLE_DEVICES, if that is set.
Result<> add_process(Needs& needs, const Survey& node, int host_pid,
                     const std::optional<std::string>& visible);

// Device memory that no other rank may be given, although the driver reports it as free: that of an
// arriving rank until it is restored, and that of a leaving rank until its move is decided.
class Booking {
 public:
  Booking() = default;
  Booking(const Booking&) = delete;
  ~Booking() { release(); }

  void keep_at_source(const Needs& needs);

  // Each GPU keeps its number, so the rank's CUDA_VISIBLE_DEVICES stays true. `allowed` is the
  // agent's own. Returns the pairs for the restore, and none if the GPUs are the very same.
  Result<std::vector<UuidPair>> book(const Needs& needs, const Survey& node,
                                     const std::optional<std::string>& allowed,
                                     const AcceptedLosses& accepted);
  void release();

 private:
  std::map<std::string, std::uint64_t> bytes_;  // by UUID
};

}  // namespace ferry::image::gpu
