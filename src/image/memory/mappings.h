// The shape of a process's memory: what is mapped where, and from which files.
#pragma once

#include "image/files/file_table.h"
#include "image/memory/ranges.h"

namespace ferry::image {

// Which of a mapping's pages the destination cannot get from a file.
enum class Contents : std::uint8_t { none, changed_pages, all_pages };

struct Mapping {
  Range range;
  std::int32_t protection = 0;
  std::int32_t flags = 0;  // for mmap
  std::optional<FileIndex> file;
  std::uint64_t offset = 0;
  bool file_writable = false;
  std::vector<std::int32_t> advice;  // for madvise
  bool locked = false;
  bool sealed = false;
  bool may_have_guards = false;
  Ranges guards;  // once they have been sought
  Contents contents = Contents::none;
};

struct Layout {
  std::vector<Mapping> mappings;
  Address vdso = 0;
  std::uint64_t private_bytes = 0;  // what its pages will take at the destination
};

// An error names a mapping that cannot move. Transient ones are overlooked unless `frozen`.
Result<Layout> survey_mappings(std::string_view smaps, FileTable& files, bool frozen);

// Those that are private, writable and no file's. Unlike a survey, this does not look at every
// page.
Result<std::vector<Range>> anonymous_mappings(int pid);

struct SharedMapping {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  bool writable = false;
};

// None if the process is another user's, or gone.
std::vector<SharedMapping> shared_mappings(int pid);

// The vDSO, and the kernel's data that lie at a fixed distance from it. The vDSO comes first.
Result<std::vector<Range>> kernel_mappings(int pid);

}  // namespace ferry::image
