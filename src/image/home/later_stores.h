// Runs that have shared a node each carry all its files, and may bring them to the same successor.
// The first to end delivers everything. A later one delivers only its group's changes, and what the
// node itself had changed between the two departures. These calls block.
#pragma once

#include "image/home/news.h"

namespace ferry::image::home {

// One root of a first node, as the stores that have come to its successor so far had left it.
struct CarriedRoot {
  FileStates files;
  std::set<std::string> left_out;  // of the latest departure; below the root
};

// Nothing if no other job has delivered the root here, or the disk has lost those files since.
// `prefix` is as in news.h. With `follows_role`, the files may have been carried on to this disk.
std::optional<CarriedRoot> read_carried_root(const std::string& prefix, const local::Record& record,
                                             bool follows_role);
void note_carried_root(const FindPrefixes& of_other_jobs, const local::Record& record,
                       const std::optional<CarriedRoot>& earlier, const FileStates& origin);

// Whether the node had changed anything after those stores had left, and before this one did.
bool has_later_files(const local::Record& record, const FileStates& origin,
                     const CarriedRoot& carried);

// What is left to deliver. It tells `circumstances` which of the successor's files may be replaced.
Versions without_delivered(const CarriedRoot& carried, const local::Record& record,
                           const Versions& versions, Circumstances& circumstances);

}  // namespace ferry::image::home
