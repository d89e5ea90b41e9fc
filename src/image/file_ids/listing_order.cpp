#include "image/file_ids/listing_order.h"

#include <fcntl.h>
#include <sys/vfs.h>

#include <map>
#include <ranges>

#include "base/fd.h"
#include "image/files/listing_order.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

std::vector<ListedName> read_order(const std::string& path) {
  const std::string bytes = read_file(path).value_or("");
  std::vector<ListedName> names(bytes.size() / sizeof(ListedName));
  std::ranges::copy(as_bytes(bytes).first(names.size() * sizeof(ListedName)),
                    std::as_writable_bytes(std::span(names)).begin());
  return names;
}

// Other file systems keep the order in which the copies were made.
class HashedDisks {
 public:
  explicit HashedDisks(int pid) : pid_(pid) {}

  bool has(const local::CopiedFile& directory) {
    const auto [entry, is_new] = devices_.try_emplace(directory.copy.device);
    struct statfs disk{};
    if (is_new)
      entry->second = statfs(seen_by(pid_, directory.path).c_str(), &disk) == 0 &&
                      disk.f_type == EXT4_SUPER_MAGIC;
    return entry->second;
  }

 private:
  int pid_;
  std::map<std::uint64_t, bool> devices_;
};

}  // namespace

Result<> record_listing_order(int pid, std::span<const local::CopiedFile> copied,
                              const IdMap& at_source) {
  if (copied.empty()) return {};
  std::unordered_map<std::string_view, std::vector<std::uint64_t>> entries;
  for (const std::string_view path : copied | std::views::transform(&local::CopiedFile::path)) {
    const std::size_t slash = path.rfind('/');
    entries[path.substr(0, slash)].push_back(note_hash(path.substr(slash + 1)));
  }
  const std::string path = seen_by(pid, listing_order_path);
  const std::vector<ListedName> earlier = read_order(path);
  HashedDisks hashed_disks(pid);
  std::vector<ListedName> order;
  for (const local::CopiedFile& directory : copied) {
    const auto names = entries.find(directory.path);
    if (names == entries.end()) continue;
    const std::uint64_t key = hash_of(at_source.to_virtual(directory.source));
    const auto known = std::ranges::equal_range(earlier, key, {}, &ListedName::directory);
    if (known.empty() && !hashed_disks.has(directory)) continue;
    if (!known.empty()) sort_as_known(std::span(names->second), known, std::identity());
    for (const std::uint64_t name : names->second) order.push_back({key, name});
  }
  if (order.empty() && earlier.empty()) return {};
  std::ranges::stable_sort(order, {}, &ListedName::directory);
  const Fd file = FERRY_TRY(open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0644));
  return write_all(file.get(), std::as_bytes(std::span(order)));
}

}  // namespace ferry::image
