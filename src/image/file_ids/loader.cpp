#include "image/file_ids/loader.h"

#include <link.h>

#include <array>
#include <climits>
#include <map>
#include <optional>
#include <set>

namespace ferry::image {

Result<std::vector<Address>> list_link_maps(const RemoteMemory& memory, Address first) {
  constexpr std::size_t libraries_max = 16384;
  std::vector<Address> maps;
  for (Address map = first; map != 0 && maps.size() < libraries_max;) {
    maps.push_back(map);
    map = FERRY_TRY(memory.load<Address>(map + offsetof(link_map, l_next)));
  }
  return maps;
}

// Stops at the end of the string, or of the memory.
std::string read_path(const RemoteMemory& memory, Address address) {
  std::string path;
  while (path.size() < PATH_MAX && path.find('\0') == path.npos) {
    std::string part(page_bytes - (address + path.size()) % page_bytes, '\0');
    if (!memory.read(address + path.size(), std::as_writable_bytes(std::span(part)))) break;
    path += part;
  }
  return path.substr(0, path.find('\0'));
}

// The field is private, and its offset differs between versions of the C library. So this finds the
// offset at which most of the first libraries have the id of an executable file. Other ids, such as
// that of a root directory, can be pairs of small numbers that also occur by chance.
std::optional<std::size_t> find_id_offset(const RemoteMemory& memory, std::span<const Address> maps,
                                          const FileList& list) {
  std::set<FileId> ids;
  for (const File& file : list.files) {
    if (file.executed) ids.insert({file.device, file.stamp.inode});
  }
  constexpr std::size_t samples_max = 16;
  using Words = std::array<std::uint64_t, 160>;
  std::array<int, std::tuple_size_v<Words> - 1> matches{};
  for (const Address map : maps.first(std::min(maps.size(), samples_max))) {
    const Words words = memory.load<Words>(map).value_or(Words());
    for (std::size_t i = 0; i < matches.size(); ++i)
      matches[i] += static_cast<int>(ids.count({words[i], words[i + 1]}));
  }
  const auto* const best = std::ranges::max_element(matches);
  if (*best < 2) return std::nullopt;  // the C library and ferry's are always there
  return (best - matches.data()) * sizeof(std::uint64_t);
}

Result<> update_loader_ids(const RemoteMemory& memory, Address first_link_map, const FileList& list,
                           const std::vector<IdPair>& pairs) {
  std::map<FileId, FileId> ids;  // from the source's to this host's
  for (const IdPair& pair : pairs) {
    if (pair.at_source) ids.emplace(*pair.at_source, pair.at_destination);
  }
  const std::vector<Address> maps = FERRY_TRY(list_link_maps(memory, first_link_map));
  const std::optional<std::size_t> offset = find_id_offset(memory, maps, list);
  if (!offset) return {};
  for (const Address map : maps) {
    const auto old_id = FERRY_TRY(memory.load<FileId>(map + *offset));
    const FileId new_id = ids[old_id];  // zeros, which match no file, if the library is gone
    if (new_id != old_id) FERRY_TRY(memory.store(map + *offset, new_id));
  }
  return {};
}

}  // namespace ferry::image
