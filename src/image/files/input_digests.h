// The freeze compares the contents of all of a process's input on this host's own disks. Both hosts
// read it beforehand, side by side, and file_digest() keeps the results.
#pragma once

#include <functional>

#include "image/files/file_decision.h"
#include "image/process_state.h"

namespace ferry::image {

// Whether the forecast has left any input unread.
bool has_unread_input(const FileList& forecast);

// Has the destination read those files. Returns once it has read those of the call before, with the
// indexes of the areas that it does not see.
using AnnounceInput = std::function<Result<std::vector<std::uint32_t>>(std::vector<std::string>)>;

// At the source, while the process runs.
Result<> digest_all_input(const Process::State& process, const FileList& forecast,
                          const AnnounceInput& announce);

// At either host. What cannot be read is left to the freeze.
Result<> digest_files(int pid, const std::vector<std::string>& paths);

}  // namespace ferry::image
