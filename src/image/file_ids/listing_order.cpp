#include "image/file_ids/listing_order.h"

#include <fcntl.h>
#include <sys/vfs.h>

#include <map>
#include <ranges>
#include <unordered_set>

#include "base/fd.h"
#include "image/files/listing_order.h"
#include "image/local/status.h"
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

// ext4 lists by a hash of its own, and a tmpfs in the order in which the copies were made. Any
// other must be asked.
class Reorderings {
 public:
  explicit Reorderings(int pid) : pid_(pid) {}

  bool has(const local::CopiedFile& directory, std::span<const std::string_view> names) {
    const std::string path = seen_by(pid_, directory.path);
    const auto [entry, is_new] = file_systems_.try_emplace(directory.copy.device);
    if (is_new) entry->second = file_system_at(path);
    return entry->second == EXT4_SUPER_MAGIC ||
           (entry->second != TMPFS_MAGIC && has_other_order(path, names));
  }

 private:
  int pid_;
  std::map<std::uint64_t, long> file_systems_;  // by device
};

}  // namespace

long file_system_at(const std::string& path) {
  struct statfs disk{};
  return statfs(path.c_str(), &disk) == 0 ? disk.f_type : 0;
}

bool has_other_order(const std::string& path, std::span<const std::string_view> at_source) {
  Result<Fd> directory = open_file(path, O_RDONLY | O_DIRECTORY | O_NOATIME);
  if (!directory) directory = open_file(path, O_RDONLY | O_DIRECTORY);
  if (!directory) return false;
  const auto here = local::list_names(directory->get());
  if (!here) return true;
  const std::unordered_set<std::string_view> copies(at_source.begin(), at_source.end());
  auto next = at_source.begin();
  for (const local::Name& name : *here) {
    if (copies.contains(name.text)) next = std::find(next, at_source.end(), name.text);
  }
  return next == at_source.end();
}

Result<> record_listing_order(int pid, std::span<const local::CopiedFile> copied,
                              const IdMap& at_source) {
  if (copied.empty()) return {};
  std::unordered_map<std::string_view, std::vector<std::string_view>> entries;
  for (const std::string_view path : copied | std::views::transform(&local::CopiedFile::path)) {
    const std::size_t slash = path.rfind('/');
    entries[path.substr(0, slash)].push_back(path.substr(slash + 1));
  }
  const std::string path = seen_by(pid, listing_order_path);
  const std::vector<ListedName> earlier = read_order(path);
  Reorderings reorderings(pid);
  std::vector<ListedName> order;
  for (const local::CopiedFile& directory : copied) {
    const auto names = entries.find(directory.path);
    if (names == entries.end()) continue;
    const std::uint64_t key = hash_of(at_source.to_virtual(directory.source));
    const auto known = std::ranges::equal_range(earlier, key, {}, &ListedName::directory);
    if (known.empty() && !reorderings.has(directory, names->second)) continue;
    std::vector<std::uint64_t> hashes;
    hashes.reserve(names->second.size());
    for (const std::string_view name : names->second) hashes.push_back(note_hash(name));
    if (!known.empty()) sort_as_known(std::span(hashes), known, std::identity());
    for (const std::uint64_t name : hashes) order.push_back({key, name});
  }
  if (order.empty() && earlier.empty()) return {};
  std::ranges::stable_sort(order, {}, &ListedName::directory);
  const Fd file = FERRY_TRY(open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0644));
  return write_all(file.get(), std::as_bytes(std::span(order)));
}

}  // namespace ferry::image
