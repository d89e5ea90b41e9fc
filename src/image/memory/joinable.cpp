#include "image/memory/joinable.h"

#include <sys/mman.h>

#include "image/memory/vm_flags.h"

namespace ferry::image {
namespace {

// Memory that is neither counted as committed nor exempt from that has never been written.
bool may_be_a_part(const Mapping& mapping) {
  return mapping.contents != Contents::all_pages &&
         (mapping.flags & ~MAP_NORESERVE) == MAP_PRIVATE &&
         (has_flag(mapping.vm_flags, "ac") || has_flag(mapping.vm_flags, "nr"));
}

bool continues_its_file(const Mapping& lower, const Mapping& upper) {
  return lower.file == upper.file && lower.descriptor == upper.descriptor &&
         (!lower.file || lower.offset + lower.range.size == upper.offset);
}

// The kernel would have joined neighbours with equal flags if it could.
bool may_be_joined(const Mapping& lower, const Mapping& upper) {
  return lower.range.end() == upper.range.start && may_be_a_part(lower) && may_be_a_part(upper) &&
         lower.flags == upper.flags && lower.vm_flags != upper.vm_flags &&
         upper.joint != Joint::apart && continues_its_file(lower, upper);
}

// The dynamic loader divides each library's data, and never joins or remaps it.
bool follows_its_code(std::span<const Mapping> mappings, std::size_t index) {
  const std::optional<FileIndex> file = mappings[index].file;
  for (; file && index > 0 && mappings[index - 1].file == file; --index) {
    if ((mappings[index - 1].protection & PROT_EXEC) != 0) return true;
  }
  return false;
}

}  // namespace

bool may_join_lower(std::span<const Mapping> mappings, std::size_t index) {
  return may_be_joined(mappings[index - 1], mappings[index]) &&
         !follows_its_code(mappings, index - 1);
}

std::vector<Range> find_joinable(const std::vector<Mapping>& mappings) {
  std::vector<Range> found;
  for (std::size_t i = 1; i < mappings.size(); ++i) {
    const Range lower = mappings[i - 1].range;
    if (!may_join_lower(mappings, i)) continue;
    if (found.empty() || found.back().end() != lower.end()) found.push_back(lower);
    found.back().size += mappings[i].range.size;
  }
  return found;
}

std::vector<Range> joinable_of(const Layout& layout) {
  return layout.joinable.empty() ? find_joinable(layout.mappings) : layout.joinable;
}

}  // namespace ferry::image
