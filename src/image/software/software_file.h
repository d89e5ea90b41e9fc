// The programs and libraries that a rank uses, and the files that are installed with them.
#pragma once

#include "image/files/file.h"

namespace ferry::image {

constexpr std::string_view software_part_name = "software";

// One version of such a file, whichever host has it.
struct SoftwareFile {
  std::string path;
  std::uint64_t size = 0;
  std::uint64_t digest = 0;
  std::uint32_t mode = 0;
  Duration modified{};

  auto operator<=>(const SoftwareFile&) const = default;
};

// Whether a rank takes the file along to a host that has another version of it, or none.
bool is_software(const File& file);

// Of an entry in a rank's list of files. The process `pid` sees it, if its digest must be taken.
Result<SoftwareFile> version_of(int pid, const File& listed);

// The file that the process `pid` finds at that path.
Result<SoftwareFile> read_software_file(int pid, const std::string& path);
bool is_installed_for(int pid, const SoftwareFile& file);

}  // namespace ferry::image
