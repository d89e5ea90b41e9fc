// What one look at a process tree has found. Each state part adds to it.
#pragma once

#include <set>

#include "image/files/fuse_mounts.h"
#include "image/image.h"

namespace ferry::image {

enum class Purpose : std::uint8_t {
  glance,    // for a status, all the time, and so only at what is cheap; mappings have no smaps
  status,    // for a status, when a glance has seen a change; asks no file server and reads no file
  forecast,  // of a move, while the rank runs
  trial,     // of a dry run; the rank is stopped, and still has its links
  freeze,
};

struct InspectionRequest {
  Purpose purpose = Purpose::forecast;
  AcceptedLosses accepted;
  std::shared_ptr<HostSurvey> host;
  NextMount next_mount = NextMount::same;  // for a status, which has no destination to ask
  std::optional<std::string> main_smaps;   // if the caller has a faster way to that text
};

struct InspectedProcess {
  TreeMember member;
  Resources resources;
};

struct Inspection : InspectionRequest {
  TreeMembers members;
  FileTable table;
  std::vector<InspectedProcess> processes;  // the main one first, and no zombies
  FileList files;
  std::vector<File> served_mappings;  // the shared ones, which a status leaves out of `table`
  std::uint64_t digest = 0;           // of a glance

  bool is_frozen() const { return purpose == Purpose::freeze; }
  bool is_for_status() const { return purpose <= Purpose::status; }
  int main_pid() const { return processes.front().member.host_pid; }  // all see the same files

  // A glance notes what it has seen. If that changes, an inspection for Purpose::status follows.
  void note(std::string_view seen);

  // An error says which process it is about. Unless they are frozen, those that end are dropped.
  Result<> for_each(const std::function<Result<>(InspectedProcess&)>& step);
};

}  // namespace ferry::image
