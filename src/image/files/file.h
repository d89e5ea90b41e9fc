// A file that a process has open or mapped.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

#include "base/time.h"
#include "image/claim.h"
#include "image/files/metadata.h"

namespace ferry::image {

using FileIndex = std::uint32_t;
using Inode = std::pair<std::uint64_t, std::uint64_t>;  // the device and the inode number

inline Inode inode_of(const struct stat& status) {
  return {status.st_dev, status.st_ino};
}

enum class FileKind : std::uint8_t {
  named,
  scratch,        // in the process's scratch directory, which travels as a whole
  unlinked,       // always travels
  memfd,          // likewise
  shared_memory,  // only mapped, so its contents travel as pages
  stand_in,       // likewise, but behind a private mapping
  claimed,        // only mapped, and supplied by a state part
};

// Changes whenever the file does.
struct Stamp {
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  Duration modified{};

  bool operator==(const Stamp&) const = default;
};
Stamp stamp_of(const struct stat& status);

// The room that files take on a file system.
struct Usage {
  std::uint64_t bytes = 0;
  std::uint64_t inodes = 0;

  void operator+=(Usage other) { *this = {bytes + other.bytes, inodes + other.inodes}; }
};

// Holes take no room.
Usage usage_of(const std::string& path, const struct stat& status);

// What an unlinked file needs of its next file system, beyond room for its contents.
struct NamelessNeeds {
  std::uint64_t spare_bytes = 0;  // room to grow
  bool executable = false;
  bool may_get_a_name = true;  // by linkat, unless it has had one
  std::int32_t flags = 0;      // of its descriptor from O_TMPFILE, or else of one with O_NOFOLLOW
};

struct FilePart {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

struct File {
  std::string path;
  FileKind kind = FileKind::named;
  Stamp stamp;
  std::uint64_t device = 0;
  Metadata metadata;
  Duration accessed{};
  Usage usage;
  std::uint32_t seals = 0;
  bool networked = false;
  bool carried = false;   // it comes with the local files of its group
  bool written = false;   // the process can write it
  bool executed = false;  // a program or a library
  bool mapped_shared = false;
  std::vector<FilePart> parts_on_disk;  // those that are mapped, if it travels as pages from a disk
  std::optional<std::uint64_t> digest;
  std::optional<std::string> link_target;  // set if the file is a symbolic link
  NamelessNeeds nameless;
  std::optional<Inode> deleted;  // of a deleted file that is only mapped, and that this replaces
  Section claim;                 // if it is claimed
};

// file_from() fills in what `status` tells. add_details() reads the rest from `source`, the path at
// which the host reaches the file.
File file_from(const std::string& path, const struct stat& status);
Result<> add_details(File& file, const std::string& source, const struct stat& status);

// Asks that reading does not change the file's access time. Only the file's owner may ask that.
void keep_access_time(int descriptor);

// The working directory, or a directory that the process has open.
struct HeldDirectory {
  File file;
  bool working = false;
  // A descriptor has an offset in it, which is invalid in any other directory.
  bool listing = false;
};

// Whether processes can share the file only while they are on one host. A file server keeps reads
// and writes consistent between hosts, but not mapped pages.
inline bool is_shared_only_within_host(const File& file) {
  if (file.kind == FileKind::named) return file.networked && file.mapped_shared;
  return file.kind != FileKind::scratch && file.kind != FileKind::stand_in &&
         file.kind != FileKind::claimed;
}

inline bool travels_as_pages(const File& file) {
  return file.kind == FileKind::shared_memory || file.kind == FileKind::stand_in;
}

inline bool is_nameless_in_directory(const File& file) {
  return file.kind == FileKind::unlinked || !file.parts_on_disk.empty();
}

// Whether other machines may see the file system that `path` is on.
bool is_networked(const std::string& path);
bool is_networked(int descriptor);
bool is_on_fuse(const std::string& path);

// A path to the file behind one of the host's descriptors. It works even if the file's name has
// changed.
std::string path_to(int descriptor);

template <class T>
bool is_missing(const Result<T>& result) {
  return !result && result.error().error_number == ENOENT;
}

// The largest file whose digest an inspection takes.
constexpr std::uint64_t digested_bytes_max = 64 * mebibyte;

// A digest of the contents. It is cached, so that a host reads each library only once.
Result<std::uint64_t> file_digest(const std::string& path);

}  // namespace ferry::image
