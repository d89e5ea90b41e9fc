// A process's files and directories at the destination. Each is opened once and checked by its
// descriptor. Until keep(), dropping this undoes all that it has done.
#pragma once

#include "base/stream.h"
#include "image/files/file_decision.h"
#include "image/files/local_sharing.h"
#include "image/files/own_directories.h"
#include "image/files/scratch.h"
#include "image/files/space.h"
#include "image/files/staged_file.h"
#include "image/files/stale_copy.h"
#include "image/process_state.h"

namespace ferry::image {

class FileRestorer {
 public:
  FileRestorer(Process::State& restore_target, FreeMemory free_memory)
      : restore_target_(*restore_target.kept),
        identity_(restore_target.identity.value_or(keeper::Identity())),
        policy_{restore_target.accepted, restore_target.warnings},
        free_memory_(std::move(free_memory)),
        arrival_(restore_target.kept->pid()) {}
  FileRestorer(const FileRestorer&) = delete;
  ~FileRestorer();

  LocalArrival& arrival() { return arrival_; }

  // Receives the scratch directory, creates the missing directories, tells the source which files
  // it must send, and receives them.
  Result<> receive(Stream& stream, const FileList& list);

  // These open exactly the file that receive() has checked, even if its name has changed.
  Result<Fd> open(FileIndex index, int flags) const;
  // For a descriptor, with the flags that F_GETFL showed. A memfd that has been opened anew for
  // writing cannot be executed, so the first such descriptor is the one from memfd_create.
  Result<Fd> open_descriptor(FileIndex index, int flags, bool is_first_writer) const;
  Result<Fd> open_directory(const std::string& path, int flags) const;

  // Whether its descriptors need the mark of exclusive_mark.h.
  bool is_exclusive(FileIndex index) const;

  // The status of this host's file for that index of the list, or for that held directory.
  Result<struct stat> status_of(FileIndex index) const;
  Result<struct stat> status_of_directory(const std::string& path) const;

  // Syncs the copies, and applies modes and seals. Call this once all files are open and mapped,
  // because the modes and seals could prevent that.
  Result<> restrict_access();

  // Gives the files that have travelled their names on the disk, and checks that all other names
  // still lead where they did. It is the last step that can fail.
  Result<> publish();

  // After the commit. Returns what the process has now left on other hosts.
  std::pair<std::vector<LeftCopy>, std::vector<LeftDirectory>> keep();

 private:
  struct Place {
    File file;
    FileDecision decision = FileDecision::same_file;
    DirectoryEntry entry;    // without a descriptor if the process neither has it open nor mapped
    DirectoryPtr directory;  // where it is created, unless it is a memfd
    std::shared_ptr<StagedFile> staged;
    mutable Fd first_opened;  // see NamelessFile; until a descriptor takes it
  };

  Result<DirectoryPtr> create_directory(const std::string& path);
  Result<> open_directories();
  Result<Fd> open_by_name(const Place& place, int flags) const;
  Result<Place> place(const File& file);
  Result<Place> place_named(const File& file);
  Result<Place> place_nameless(const File& file);
  Result<struct stat> fill_staged(Stream& stream, const Place& place,
                                  const std::string& name) const;
  Result<> receive_scratch_directory(Stream& stream);
  Result<FileRequest> place_all();
  Result<> check_room(const SpaceNeeds& needs) const;
  Result<> receive_named(Stream& stream, Place& place);
  Result<> use_staged(Place& place, std::shared_ptr<StagedFile> staged) const;
  Result<> find_stale_copies();
  Result<> check_names() const;
  Result<> sync_names() const;
  void keep_directories_in_use();

  const Kept& restore_target_;
  keeper::Identity identity_;
  MetadataPolicy policy_;
  FreeMemory free_memory_;
  LocalArrival arrival_;
  Inode scratch_inode_;
  std::set<Inode> fellow_arrivals_;  // from the same host, by their directories of notes
  std::vector<ScratchItem> scratch_;
  FileList list_;
  std::optional<DirectoryTree> tree_;
  std::map<std::string, DirectoryPtr> held_directories_;
  std::vector<File> directories_to_restore_;
  std::set<std::string> exposed_;
  // Destroyed after places_, to get their names back.
  std::vector<std::shared_ptr<StaleCopy>> stale_copies_;
  std::vector<Place> places_;
  // Destroyed before places_, to make the directories writable.
  std::optional<DirectoryRestorer> directories_;
  bool published_ = false;
};

}  // namespace ferry::image
