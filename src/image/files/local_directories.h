// A process moves only if the local directories in which it works will look the same afterwards, to
// it and to the ranks at the destination. Its notes say where it works. local_listing.h compares
// those places, and local_sharing.h keeps ranks from being parted or joined.
#pragma once

#include <set>

#include "image/files/file_decision.h"
#include "image/process_state.h"
#include "image/transfer.h"

namespace ferry::image {

// Where a rank works on this host's own disks.
struct LocalUse {
  std::set<std::string> trees;
  std::set<std::string> names;
  std::set<std::string> absent;  // libraries; their directories need not exist
  std::set<std::string> served;
  std::set<std::string> written;      // and still there
  std::set<std::string> directories;  // those of `written` that are
  std::set<std::string> changed;
  std::set<std::string> changed_rights;
  std::set<std::string> tidied;
  std::set<std::string> borrowed;

  // Nothing tells when a program will first write to its working directory, so that counts as
  // changed from the start.
  void add_working_directory(int pid, const std::string& path);
};

// Of another rank, through any of its processes.
LocalUse read_local_use(int pid, const std::set<std::string>& near);

// For another host, to tell whether it sees the same. No quiet file that it chooses is older than
// `oldest`.
ServedFile describe_served(int pid, const std::string& path, Duration oldest = {});

// For Process::left_paths(): the keys of leftover_keys.h, and the paths of stale copies.
std::vector<std::string> list_left_paths(const std::vector<LeftCopy>& copies,
                                         const std::vector<LeftDirectory>& directories);

// What a process leaves at the source, where the destination does not see these of its areas.
// The directories that it has made are the copies that are not `written`.
Checkpointer::LeftBehind list_left_behind(int pid, const FileList& list,
                                          const std::vector<FileIndex>& travelled,
                                          const std::vector<std::uint32_t>& unshared_areas);

// Makes a process's LocalView, at the source.
class LocalSurvey {
 public:
  LocalSurvey(const Process::State& process, const std::vector<HeldDirectory>& held);

  // For a forecast. Call this before the notes of writes are read, so that those have all that the
  // running ranks have written of what it lists.
  Result<> walk();

  // For a forecast, whose list may have a file of the running process under an earlier name.
  void leave_out(const std::set<std::string>& written);

  // `list` must be complete but for this.
  Result<LocalView> finish(const FileList& list) &&;

 private:
  void add_exempt(std::string path);
  void add_neighbour(const LocalNeighbour& neighbour, LocalView& view);
  void add_exited(const LocalNeighbour& neighbour, LocalView& view) const;

  const Process::State& process_;
  int pid_;
  LocalUse use_;
  std::set<std::string> neighbours_rights_;  // count only on the disks that the process uses
  LocalListing walked_;
  std::set<std::uint64_t> exempt_;
};

}  // namespace ferry::image
