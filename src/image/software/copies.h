// This host's copies of other hosts' software. Each is a sealed memfd, which all ranks here share,
// and which needs no disk and leaves nothing behind.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/fd.h"
#include "base/stream.h"
#include "image/software/software_file.h"

namespace ferry::image {

struct SoftwareCopy {
  SoftwareFile file;
  Fd contents;
  Inode inode;
};
using SoftwareCopyPtr = std::shared_ptr<const SoftwareCopy>;

// What a rank has brought to this host.
struct CarriedSoftware {
  std::map<SoftwareFile, SoftwareCopyPtr> copies;
  std::map<std::uint64_t, std::vector<SoftwareFile>> c_libraries;  // by the digest of libc.so.6

  const SoftwareCopy* with_inode(Inode inode) const;  // may be null

  // Likewise. It needs no digest, and is for a twin, which may err.
  const SoftwareCopy* likely_copy_of(const File& listed) const;

  // The copy, or else the file that the process `pid` sees, if that is this version.
  Result<Fd> open(int pid, const SoftwareFile& file, int flags) const;
};

// Null unless somebody on this host still holds a copy.
SoftwareCopyPtr find_copy(const SoftwareFile& file);

Result<> send_copy(Stream& stream, const Fd& source, const SoftwareFile& file);
Result<SoftwareCopyPtr> receive_copy(Stream& stream, const SoftwareFile& file);

// Ranks from one host take turns at asking for copies, so that each file is sent once. A host that
// falls silent delays only its own ranks.
std::shared_ptr<std::mutex> turn_to_ask(const std::string& source_boot_id);

}  // namespace ferry::image
