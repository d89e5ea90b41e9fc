#include "image/gate/places.h"

#include <unistd.h>

#include <map>
#include <ranges>

#include "base/codec.h"
#include "image/files/client_cache.h"
#include "image/files/notes.h"
#include "image/local/store.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// A client that answers from its cache, as that of NFS does, would show the ranks their parting.
Result<std::map<std::string, Coherence>> coherence_of_network_mounts() {
  std::map<std::string, Coherence> by_point;
  const std::string table = FERRY_TRY(read_proc(getpid(), "mountinfo"));
  for (const std::string_view line : lines_of(table)) {
    for (const Mount& mount : network_mounts(parse_mounts(line)))
      by_point[mount.point] = coherence_of(line);
  }
  return by_point;
}

}  // namespace

Result<GatePlaces> find_gate_places(ByteView disks, const DeclaredDirectories& declared,
                                    const local::Store* store) {
  const local::Disks here = FERRY_TRY(local::describe_disks());
  const local::Disks there = disks.empty() ? here : FERRY_TRY(decode<local::Disks>(disks));
  std::map<std::string, Coherence> points;
  for (const std::string& point : local::dividing_points(here, there)) points[point] = {};
  const auto served = FERRY_TRY(coherence_of_network_mounts());
  constexpr Coherence apart{.of_writes = false, .of_locks = false};
  for (const std::string& point : local::unshared_points(here, there)) {
    const bool is_served = served.contains(point) && !is_on_local_disk(point, here.mounts);
    points[point] = is_served ? served.at(point) : apart;
  }
  for (const std::string& path : declared.local) points[path] = apart;
  for (const local::StoredRoot& root : store ? store->roots() : std::vector<local::StoredRoot>()) {
    points[root.record.root] = apart;
    for (const local::Alias& alias : root.record.aliases) points[alias.path] = apart;
  }
  points["/proc"] = apart;  // each rank has its own, whose links lead anywhere
  for (const char* const own : {scratch_mount, notes_directory, guest_mount}) points[own] = {};
  GatePlaces places;
  for (const auto& [path, coherence] : points)
    places.push_back({path, coherence.of_writes, coherence.of_writes && coherence.of_locks});
  return places;
}

GatePlace place_at(std::string_view path, const GatePlaces& places) {
  for (const GatePlace& place : std::views::reverse(places)) {
    if (path.starts_with('/') && is_within(path, place.path)) return place;
  }
  return {};
}

}  // namespace ferry::image
