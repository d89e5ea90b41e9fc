// The files whose device and inode numbers a process may remember.
#pragma once

#include <map>
#include <variant>

#include "image/file_ids/id_map.h"
#include "image/files/file_decision.h"
#include "image/process_state.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

struct KnownFile {
  std::variant<FileIndex, std::string> place;  // in the file list, or relative to /proc/PID
  bool follows_link = true;
  bool networked = false;
  FileId virtual_id;
  std::optional<FileId> real;  // at the source; empty if the source lacks the file
  std::uint32_t type = 0;      // S_IFMT of its mode
  // The size that a file on another host must have to count as this file.
  std::optional<std::uint64_t> size;
  FileTimes times;  // as the process sees them
  bool has_virtual_times = false;
};

struct KnownFiles {
  std::vector<KnownFile> files;
};

// Of a stopped process. Nothing if ferry's library is not in it. With a `list`, it adds the files
// that all processes of the tree may know; one of them must. `sockets` are the paths on which it
// listens.
Result<std::optional<KnownFiles>> capture_known_files(const Process::State& rank,
                                                      const RemoteMemory& memory,
                                                      const std::string& working_directory,
                                                      const std::vector<std::string>& sockets,
                                                      const FileList* list);

}  // namespace ferry::image
