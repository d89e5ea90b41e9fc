// Sends and receives the process's scratch directory and its notes, with all their files,
// directories, links and named pipes.
#pragma once

#include "base/stream.h"
#include "image/files/file.h"

namespace ferry::image {

struct ScratchItem {
  File file;
  std::uint32_t type = 0;  // S_IFREG and so on
  std::string first_name;  // set if this is a further hard link to a file

  bool has_contents() const { return S_ISREG(type) && first_name.empty(); }
};

// Leaves out what a running process removes meanwhile.
Usage measure_scratch(int pid, const std::string& scratch_path);

Result<> send_scratch(Stream& stream, int pid, const std::string& scratch_path,
                      const AcceptedLosses& accepted);

// The list of items comes first, as a message. Everything that this creates is writable by the user
// until restrict_scratch().
Result<> receive_scratch(Stream& stream, const std::vector<ScratchItem>& items, int pid);
Usage usage_of(const std::vector<ScratchItem>& items, const std::string& directory);

// Also syncs the files, since the source keeps no copy of them.
Result<> restrict_scratch(const std::vector<ScratchItem>& items, int pid,
                          const MetadataPolicy& policy);

}  // namespace ferry::image
