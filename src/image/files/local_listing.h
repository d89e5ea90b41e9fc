// Compares what does not travel in a process's local directories with what the destination has.
#pragma once

#include <sys/stat.h>

#include <set>

#include "base/stream.h"
#include "image/files/file_decision.h"
#include "image/process_state.h"

namespace ferry::image {

// At the source. It begins no further directory once it has that many entries, nor one that has
// more.
Result<LocalListing> walk_areas(int pid, const std::vector<LocalArea>& areas,
                                std::size_t entries_max);

// Takes out what is exempt, and what changes as a log does. Digests the first of the other files.
Result<> settle_listing(int pid, LocalListing& listing, bool frozen);

// Those of the view's areas, whole, in parts that fit into the host's free memory. Only the last
// part is complete. Does nothing if there is no area.
Result<> walk_in_parts(const Process::State& process, const LocalView& view,
                       const std::vector<std::uint32_t>& indexes,
                       const std::function<Result<>(LocalListing&)>& visit);

// In the freeze: sends those parts, for check_listing().
Result<> send_listing(Stream& stream, const Process::State& process, const LocalView& view,
                      const std::vector<std::uint32_t>& indexes);

// A file that has no digest in the listing, and its digest at the destination.
struct UncomparedFile {
  std::string path;
  std::uint64_t digest = 0;
};

// At the destination. An error names the first difference, but for the paths in `ignored`. Returns
// the paths of the files whose contents are still to be compared.
Result<std::vector<std::string>> compare_listing(const LocalListing& listing, const FileList& list,
                                                 const std::set<std::string>& ignored);

// As lstat, for what a listing needs. The name may be a mount point, whose file server may hang.
int look_at(const char* path, struct stat* status);

// Asks the file server. Zero if nothing is there.
Duration time_of_change(const std::string& path);

}  // namespace ferry::image
