#include "image/software/library_ids.h"

#include <link.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/codec.h"
#include "image/file_ids/guest_memory.h"
#include "image/file_ids/loader.h"
#include "image/files/directory_tree.h"
#include "image/loader_hook/hook.h"
#include "image/path_text.h"
#include "image/proc.h"
#include "image/software/software_file.h"

namespace ferry::image {
namespace {

// Carried libraries give no hint of the offset at later moves, so the process remembers it.
Result<LoaderHook> load_hook_with_offset(const RemoteMemory& memory, Address place,
                                         std::span<const Address> maps, const FileList& list) {
  auto hook = FERRY_TRY(memory.load<LoaderHook>(place));
  if (hook.id_offset != 0) return hook;
  hook.id_offset = find_id_offset(memory, maps, list).value_or(0);
  FERRY_TRY(memory.store(place, hook));
  return hook;
}

// `name` is the path by which it was loaded. That link stays when an upgrade renames the file.
FileId id_in_its_place(int pid, std::uint64_t libc_digest, const std::string& path,
                       const std::string& name) {
  const std::string in_own_c_library =
      fmt::format("{}{:x}/{}", c_library_directory_prefix, libc_digest, last_name_of(name));
  for (const std::string& place : {in_own_c_library, path, name}) {
    struct stat status{};
    if (place.starts_with('/') && stat(seen_by(pid, place).c_str(), &status) == 0)
      return id_of(status);
  }
  return {};
}

}  // namespace

Result<LibraryIds> ids_for_carried_libraries(const RemoteMemory& memory,
                                             std::span<const Mapping> mappings,
                                             const FileList& list) {
  const auto is_carried = [&](const Mapping& each) {
    return each.file && list.files.at(*each.file).claim.part == software_part_name;
  };
  LibraryIds ids;
  if (std::ranges::none_of(mappings, is_carried)) return ids;
  const std::optional<GuestMemory> guest = GuestMemory::find(memory);
  if (!guest || guest->usage().loader_hook == 0) return ids;
  const auto maps = FERRY_TRY(list_link_maps(memory, guest->usage().first_link_map));
  const auto hook =
      FERRY_TRY(load_hook_with_offset(memory, guest->usage().loader_hook, maps, list));
  if (hook.id_offset == 0) return ids;
  for (const Address map : maps) {
    const auto library = FERRY_TRY(memory.load<link_map>(map));
    const auto mapping = std::ranges::find_if(mappings, [&](const Mapping& each) {
      return each.range.contains(reinterpret_cast<Address>(library.l_ld));
    });
    if (map == maps.front() || mapping == mappings.end() || !is_carried(*mapping)) continue;
    const auto file = FERRY_TRY(decode<SoftwareFile>(list.files[*mapping->file].claim.bytes));
    const std::string name = read_path(memory, reinterpret_cast<Address>(library.l_name));
    ids.emplace_back(map + hook.id_offset,
                     id_in_its_place(memory.pid(), hook.libc_digest, file.path, name));
  }
  return ids;
}

}  // namespace ferry::image
