// Ferry takes nothing along from a file system that several hosts may see, so the destination must
// have the same one.
#pragma once

#include "base/loss.h"
#include "image/files/file.h"

namespace ferry::image {

struct ChangeTime {
  Duration time{};
  std::string path;
};

// A file that the process has used on such a file system.
struct ServedFile {
  std::string path;
  File directory;  // the nearest above it that exists
  Duration directory_changed{};
  std::vector<ChangeTime> others;  // of the file, and of quiet files near a busy directory
};

// For another host, to tell whether it sees the same. No quiet file that it chooses is older than
// `oldest`.
ServedFile describe_served(int pid, const std::string& path, Duration oldest = {});

// At the destination. Before the freeze it passes over directories that are changing.
enum class Look : bool { forecast, frozen };
Result<> check_served(const std::vector<ServedFile>& files, const std::string& source_boot_id,
                      const AcceptedLosses& accepted, Look look);

// Asks the file server. Zero if nothing is there.
Duration time_of_change(const std::string& path);

}  // namespace ferry::image
