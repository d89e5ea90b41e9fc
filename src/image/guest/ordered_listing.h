// The library's part of files/listing_order.h. It allocates, as opendir does.
#pragma once

#include <dirent.h>

#include <span>
#include <vector>

#include "image/files/file_id.h"

namespace ferry::image {

// A directory that is read whole, so that it can be given out in the order that the ranks know.
class OrderedListing {
 public:
  using Read = dirent64* (*)(DIR*);

  // Null unless begin() has made one.
  static OrderedListing* of(DIR* listing);

  // Likewise, but makes one if the listing is at its start and the directory has a known order.
  static OrderedListing* begin(DIR* listing, Read read);

  // Makes one of the rank's /proc, with an entry for each of `more_pids`. It stands at the
  // entry of process 1.
  static OrderedListing* begin_processes(DIR* listing, Read read, std::span<const pid_t> more_pids);

  static void end(DIR* listing);

  dirent64* next();
  long position() const { return static_cast<long>(position_); }
  void seek(long position) { position_ = position; }

 private:
  static OrderedListing* read_whole(DIR* listing, Read read, std::span<const pid_t> more_pids = {});

  DIR* listing_ = nullptr;
  std::vector<char> records_;
  std::vector<dirent64*> entries_;  // into records_
  std::size_t position_ = 0;
};

// A name's place in the order that the ranks know. New names share the last one.
int known_position(FileId real_directory, const char* name);

}  // namespace ferry::image
