#include "image/memory/file_ends.h"

#include <sys/mman.h>

namespace ferry::image {

// A file server's client clears those bytes by itself, and to read them could wait for the server.
void capture_file_ends(const RemoteMemory& memory, Layout& layout, const std::vector<File>& files) {
  for (const Mapping& mapping : layout.mappings) {
    if (!mapping.file || (mapping.flags & MAP_SHARED) == 0 ||
        (mapping.protection & PROT_WRITE) == 0)
      continue;
    const File& file = files.at(*mapping.file);
    const Address end = mapping.range.start + file.stamp.size - mapping.offset;
    if (file.networked || file.kind == FileKind::claimed || !mapping.range.contains(end)) continue;
    Bytes bytes(-end % page_bytes);
    if (memory.read(end, bytes) && bytes != Bytes(bytes.size()))
      layout.file_ends.push_back({end, std::move(bytes)});
  }
}

// A write to a page of tmpfs that has been read leaves the file's times alone.
Result<> restore_file_ends(const RemoteMemory& memory, const Layout& layout) {
  for (const auto& [address, bytes] : layout.file_ends) {
    Bytes present(bytes.size());
    FERRY_TRY(memory.read(address, present));
    if (present != bytes) FERRY_TRY(memory.write(address, bytes));
  }
  return {};
}

}  // namespace ferry::image
