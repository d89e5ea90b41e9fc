// A process's files at the destination. Those that travel wait under hidden names until publish().
#pragma once

#include "base/stream.h"
#include "image/files/own_folders.h"
#include "image/files/verdict.h"
#include "image/kept.h"

namespace ferry::image {

class Landing {
 public:
  Landing(const Kept& blank, std::string scratch_path)
      : blank_(blank), scratch_path_(std::move(scratch_path)) {}
  Landing(const Landing&) = delete;
  ~Landing();

  // Tells the source which files it must send, and takes them in.
  Result<> receive(Stream& stream, const FileList& list);

  Result<Fd> open(FileIndex index, int flags) const;
  Result<struct stat> status_of(FileIndex index) const;

  // Once all are open and mapped, so that their own seals cannot hinder that.
  void restrict_access();

  // After the commit. Returns what the process has now left on other hosts.
  Result<std::pair<std::vector<LeftCopy>, std::vector<LeftFolder>>> publish();

 private:
  struct Place {
    File file;
    std::string path;  // where the host can open it now
    Fd made;           // if it was made here without a name
    std::optional<Stamp> replaces;
    Fd reservation;  // while it has a hidden name
  };

  Result<Place> place(const File& file, const FileList& list);
  Result<Place> place_named(const File& file, const FileList& list);
  Result<Place> place_nameless(const File& file, const FileList& list) const;
  Fd make_nameless(const std::string& folder) const;
  Result<> publish(const Place& place) const;
  void remove_outdated();

  const Kept& blank_;
  std::string scratch_path_;
  std::vector<Place> places_;
  std::vector<LeftCopy> left_copies_;
  FolderLanding folders_;
};

}  // namespace ferry::image
