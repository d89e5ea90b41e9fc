// A process's files and directories at the destination. Each is opened once and checked by its
// descriptor.
#pragma once

#include "base/stream.h"
#include "image/files/file_decision.h"
#include "image/files/scratch.h"
#include "image/files/space.h"
#include "image/held_file.h"
#include "image/process_state.h"

namespace ferry::image {

class FileRestorer {
 public:
  using OpenClaimed = std::function<Result<Fd>(const Section& claim, int flags)>;
  const OpenClaimed open_claimed;

  FileRestorer(Process::State& restore_target, FreeMemory free_memory, OpenClaimed opener = {})
      : open_claimed(std::move(opener)),
        restore_target_(*restore_target.kept),
        identity_(restore_target.identity.value_or(keeper::Identity())),
        policy_{restore_target.accepted, restore_target.warnings},
        free_memory_(std::move(free_memory)) {}

  // Receives the scratch directory, tells the source which files it must send, and receives them.
  Result<> receive(Stream& stream, const FileList& list);
  // After that, for one whose parent is a held directory.
  Result<> add_removed_directory(const std::string& path);

  // These open exactly the file that receive() has checked. See HeldFile::get().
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

  // Applies modes and seals. Call this once all files are open and mapped,
  // because the modes and seals could prevent that.
  Result<> restrict_access();

  // Checks that all names still lead where they did.
  Result<> check_names() const;

 private:
  struct Place {
    File file;
    FileDecision decision = FileDecision::same_file;
    DirectoryEntry entry;
    DirectoryPtr directory;   // where a nameless file is created, unless it is a memfd
    mutable Fd first_opened;  // see NamelessFile; until a descriptor takes it
    HeldFile held;            // takes over the descriptor of `entry`
  };

  Result<Fd> open_by_name(const Place& place, int flags) const;
  Result<Place> place(const File& file);
  Result<Place> place_nameless(const File& file);
  Result<> receive_scratch_directory(Stream& stream);
  Result<FileRequest> place_all();
  static Result<> reserve_mapped_parts(const Place& place);
  Result<> check_room(const SpaceNeeds& needs) const;

  const Kept& restore_target_;
  keeper::Identity identity_;
  MetadataPolicy policy_;
  FreeMemory free_memory_;
  std::vector<ScratchItem> scratch_;
  FileList list_;
  std::optional<DirectoryTree> tree_;
  std::map<std::string, Place> held_directories_;
  std::vector<Place> places_;
};

}  // namespace ferry::image
