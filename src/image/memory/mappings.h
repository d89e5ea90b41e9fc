// The shape of a process's memory: what is mapped where, and from which files.
#pragma once

#include "base/loss.h"
#include "image/files/file_table.h"
#include "image/memory/ranges.h"
#include "image/numa/policy.h"
#include "image/trace/smaps.h"

namespace ferry::image {

// Which of a mapping's pages the destination cannot get from a file.
enum class Contents : std::uint8_t { none, changed_pages, all_pages };

// Stands for an open file by its first descriptor in the tree: the pid that the rank sees, and the
// number.
using DescriptorId = std::pair<std::int32_t, std::int32_t>;

// Whether a mapping would become one with that below it, if they had one protection.
enum class Joint : std::uint8_t { unknown, joins, apart };

struct Mapping {
  Range range;
  std::int32_t protection = 0;
  std::int32_t flags = 0;  // for mmap
  std::optional<FileIndex> file;
  std::uint64_t offset = 0;
  bool file_writable = false;
  std::vector<std::int32_t> advice;  // for madvise
  std::string vm_flags;              // as smaps shows them
  bool may_have_guards = false;
  Ranges guards;  // filled in by find_guards()
  bool may_have_holes = false;
  Ranges holes;                            // filled in by find_holes()
  NumaPolicy numa_policy;                  // known only in the freeze
  std::optional<DescriptorId> descriptor;  // likewise: the open one that it was made from
  Joint joint = Joint::unknown;            // likewise
  Contents contents = Contents::none;
  std::uint64_t bytes_sent_whole = 0;    // for all_pages: the bytes up to the end of its file
  std::uint64_t used_bytes = 0;          // what its pages will take at the destination
  std::uint64_t lazily_freed_bytes = 0;  // of those; see lazily_freed.h
};

struct FileEnd {
  Address address = 0;
  Bytes bytes;
};

struct Layout {
  std::vector<Mapping> mappings;
  Address vdso = 0;
  bool vdso_sealed = false;
  bool locks_future_mappings = false;  // known only in the freeze
  std::vector<Range> views;        // the mappings that ferry has added: see shared_memory_views.h
  std::vector<Range> joinable;     // only in an early layout, which lacks some of their parts
  std::vector<FileEnd> file_ends;  // known only in the freeze: see file_ends.h
};
Ranges ranges_of(const Layout& layout);
std::vector<Address> starts_of(const Layout& layout);
std::uint64_t used_bytes_of(const Layout& layout);

using ClaimMapping = std::function<Result<Claim>(const SmapsEntry&)>;

// An error names a mapping that cannot move.
Result<Layout> inspect_mappings(int pid, std::string_view smaps, FileTable& files,
                                const AcceptedLosses& accepted, const ClaimMapping& claim = {});

// The private, writable, anonymous mappings. Unlike inspect_mappings(), this does not make the
// kernel visit every page.
Result<std::vector<Range>> anonymous_mappings(int pid);

// The vDSO, and the kernel's data that lie at a fixed distance from it. The vDSO comes first.
Result<std::vector<Range>> kernel_mappings(int pid);

// Finds the mappings that cannot move and that show without smaps, which is slow to read.
Result<> check_mapping_kinds(std::string_view maps, const ClaimMapping& claim);

}  // namespace ferry::image
