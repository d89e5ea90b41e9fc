#include "image/software/software_file.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "image/files/names.h"
#include "image/loader_hook/hook.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// A file that is not executed and is larger than this counts as a data set, which is not read.
constexpr std::uint64_t installed_data_bytes_max = 1024 * mebibyte;

// Such as locales, the table of iconv's modules, or Java's classes.
bool is_installed_data(const File& file) {
  const std::array<std::string_view, 5> places{"/usr/", "/lib/", "/lib64/", "/etc/ld.so.cache",
                                               c_library_directory_prefix};
  return !file.networked && file.stamp.size <= installed_data_bytes_max &&
         std::ranges::any_of(places, [&](auto place) { return file.path.starts_with(place); });
}

}  // namespace

bool is_software(const File& file) {
  if (file.kind == FileKind::claimed) return file.claim.part == software_part_name;
  return file.kind == FileKind::named && !file.written && !is_unlinked(file.path) &&
         ((file.executed && !file.mapped_shared) || is_installed_data(file));
}

Result<SoftwareFile> version_of(int pid, const File& listed) {
  if (listed.kind == FileKind::claimed) return decode<SoftwareFile>(listed.claim.bytes);
  if (!listed.digest) return read_software_file(pid, listed.path);
  return SoftwareFile{listed.path, listed.stamp.size, *listed.digest,
                      listed.metadata.mode & ACCESSPERMS, listed.stamp.modified};
}

Result<SoftwareFile> read_software_file(int pid, const std::string& path) {
  const std::string seen = seen_by(pid, path);
  struct stat status{};
  if (stat(seen.c_str(), &status) != 0) return fail_errno("cannot read {}", path);
  if (!S_ISREG(status.st_mode)) return fail("{} is not a regular file", path);
  const Stamp stamp = stamp_of(status);
  return SoftwareFile{path, stamp.size, FERRY_TRY(file_digest(seen)), status.st_mode & ACCESSPERMS,
                      stamp.modified};
}

bool is_installed_for(int pid, const SoftwareFile& file) {
  const Result<SoftwareFile> here = read_software_file(pid, file.path);
  return here && here->size == file.size && here->digest == file.digest;
}

}  // namespace ferry::image
