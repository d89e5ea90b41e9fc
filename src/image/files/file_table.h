// The source's list of a process tree's files, each once however often it is open or mapped.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/stream.h"
#include "image/files/file_decision.h"
#include "image/files/write_errors.h"

namespace ferry::image {

class HostSurvey;

// None of those can be forgotten safely, so with that many no file on FUSE moves.
constexpr std::size_t replacements_max = 4096;

class FileTable {
 public:
  // `replacements` is kept from one table of a process to the next.
  FileTable(int pid, std::string scratch_path, std::set<Inode>& replacements)
      : pid_(pid), scratch_path_(std::move(scratch_path)), replacements_(&replacements) {}

  enum class Linking : std::uint8_t { allowed, barred, unknown };  // see exclusive_mark.h

  struct Opened {
    std::string link;  // in /proc
    std::string path;
    struct stat status{};
    std::uint64_t inode_before_look = 0;  // before ferry's first stat, if the kernel reports it
    bool written = false;
    int flags = 0;
    Linking linking = Linking::allowed;
  };
  // Add descriptors before mappings, because an unlinked file can be read only through a
  // descriptor.
  Result<FileIndex> add_open(const Opened& opened);

  struct Mapped {
    std::string path;
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
    bool shared = false;
    bool written = false;
    bool executed = false;
    int pid = 0;
  };
  // Nothing if the file cannot be reached any more.
  Result<std::optional<FileIndex>> add_mapped(Mapped mapped);
  FileIndex add_shared_memory(const Mapped& mapped, std::uint64_t size);

  // Whether add_shared_memory() has seen it in more than one process.
  bool has_open_memfd(std::uint64_t inode) const;
  bool has_several_users(FileIndex index) const { return memory_users_.at(index).size() > 1; }
  // Behind a private mapping, so that pages which the process discards come back and are not zeros.
  // All private mappings of one file get the same one.
  FileIndex add_stand_in(const Mapped& mapped, std::uint64_t size);
  // Such a file is made anew on a disk, and not in memory.
  void keep_on_disk(FileIndex index, const Mapped& mapped, std::uint64_t offset,
                    std::uint64_t size);

  FileIndex add_claimed(File file);

  // Once all mappings are added: an error if some process can write to a file that has a stand-in,
  // or if it is unknown whether linkat can name a file.
  Result<> check_nameless(const AcceptedLosses& accepted) const;

  // `link` leads to the directory through /proc.
  Result<> add_directory(const std::string& path, const std::string& link, bool working,
                         bool listing);
  const std::vector<HeldDirectory>& directories() const { return directories_; }

  std::vector<File>& files() { return files_; }
  std::optional<FileIndex> find(const std::string& path) const;

  // Returns the list, with digests for the files of which another host may have its own copy.
  Result<std::vector<File>> describe() const;

  // Checks that the process can be separated from the other processes here, whatever the
  // destination. Which files travel is known only in send().
  Result<> check_separable(HostSurvey& host, const AcceptedLosses& accepted, bool is_stopped) const;

  // Syncs the files on file servers that the process has open for writing, and finds failed writes.
  Result<> sync(WriteErrors& errors, const AcceptedLosses& accepted) const;

  // The contents of the files that the destination has asked for.
  Result<> send(Stream& stream, const std::vector<FileIndex>& wanted,
                const AcceptedLosses& accepted) const;

  // An error if somebody has renamed one of the directories since they were listed, or has changed
  // a file of which the destination has a copy, or if that copy proves to differ.
  Result<> check_unchanged(const FileRequest& request) const;

 private:
  Result<Fd> open_source(FileIndex index, int flags) const;
  FileIndex add(const std::string& path, FileKind kind, const struct stat& status,
                std::string source);
  std::optional<FileIndex> add_by_path(const std::string& path);
  Result<std::optional<FileIndex>> add_nameless(const Mapped& mapped);
  Result<bool> is_replacement(FileIndex index, std::uint64_t inode_before_look);
  FileKind kind_at(const std::string& path) const;
  bool look_at(const std::string& path, struct stat& status);

  int pid_;
  std::string scratch_path_;
  std::set<Inode>* replacements_;
  Result<> all_readable_;        // or the first error that may have hidden a file
  std::string unknown_linking_;  // the path of such a file
  std::vector<File> files_;
  std::vector<std::string> sources_;  // for each file, where the host can open it
  std::vector<HeldDirectory> directories_;
  std::map<FileIndex, std::set<int>> memory_users_;
  std::map<std::pair<std::string, Inode>, FileIndex> stand_ins_;  // by the mapped path and inode
};

}  // namespace ferry::image
