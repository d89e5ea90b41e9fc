#include "image/file_ids/unrecorded_files.h"

#include <algorithm>

#include "image/file_ids/guest_memory.h"
#include "image/files/local_listing.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

constexpr std::size_t files_per_message = 1024;  // an empty message is the last

// The rest of the table is for the files in the image.
constexpr std::size_t unrecorded_files_max = 250'000;
static_assert(unrecorded_files_max < file_rules_max);

// What a file takes at the destination, until its rule is in the processes.
constexpr std::uint64_t file_bytes = 1024;

bool has_left_out_files(const Image& process) {
  return process.known_files && process.known_files->has_left_out_files;
}

// All processes have the same.
Result<IdMap> read_map(const Process::State& rank, std::span<const int> host_pids) {
  for (const int pid : host_pids) {
    const RemoteMemory memory = FERRY_TRY(RemoteMemory::open(pid));
    if (const std::optional<GuestMemory> guest = GuestMemory::find(memory))
      return guest->read_map([&] { return rank.share_of_free_memory(); });
  }
  return fail("ferry cannot read the memory of its library");
}

// The areas on a disk that the destination sees, if an earlier move has given rules to files there
// that the image lacks.
std::vector<std::uint32_t> shared_areas_with_rules(const TreeImage& image, const IdMap& map,
                                                   const std::vector<std::uint32_t>& unshared) {
  std::set<std::optional<FileId>> in_image;
  for (const Image& process : image.processes) {
    if (!process.known_files) continue;
    for (const KnownFile& file : process.known_files->files) in_image.insert(file.real);
  }
  std::set<std::uint64_t> devices;
  for (const FileRule& rule : map.files) {
    if (rule.times.changed != 0s && !in_image.contains(rule.real)) devices.insert(rule.real.device);
  }
  std::vector<std::uint32_t> indexes;
  const std::vector<LocalArea>& areas = image.files.local.areas;
  for (std::uint32_t index = 0; index < areas.size(); ++index) {
    if (devices.contains(areas[index].directory.device) &&
        !std::ranges::binary_search(unshared, index))
      indexes.push_back(index);
  }
  return indexes;
}

// On a disk that the destination sees, a file without a rule keeps its id anyway.
Result<> send_part(Stream& stream, int pid, const IdMap& map, const LocalListing& part,
                   bool is_shared) {
  const auto needs_no_rule = [&](const KnownFile& file) {
    return is_shared && !std::ranges::binary_search(map.files, *file.real, {}, &FileRule::real);
  };
  for (const ListedDirectory& directory : part.directories) {
    std::span<const LocalEntry> rest = directory.entries;
    do {
      const auto entries = rest.first(std::min(rest.size(), files_per_message));
      rest = rest.subspan(entries.size());
      std::vector<KnownFile> files = FERRY_TRY(describe_listed(pid, map, directory, entries));
      std::erase_if(files, needs_no_rule);
      if (!files.empty()) FERRY_TRY(send_message(stream, files));
    } while (!rest.empty());
  }
  return {};
}

}  // namespace

Result<> send_unrecorded_files(Stream& stream, const Process::State& rank, const TreeImage& image,
                               std::span<const int> host_pids,
                               const std::vector<std::uint32_t>& unshared_areas) {
  if (std::ranges::any_of(image.processes, has_left_out_files)) {
    const IdMap map = FERRY_TRY(read_map(rank, host_pids));
    const auto send = [&](const std::vector<std::uint32_t>& areas, bool is_shared) {
      return walk_in_parts(rank, image.files.local, areas, [&](const LocalListing& part) {
        return send_part(stream, rank.kept->pid(), map, part, is_shared);
      });
    };
    FERRY_TRY(send(unshared_areas, false));
    if (!rank.accepted.has(Loss::local_files))
      FERRY_TRY(send(shared_areas_with_rules(image, map, unshared_areas), true));
  }
  return send_message(stream, std::vector<KnownFile>());
}

Result<> receive_unrecorded_files(Stream& stream, const AcceptedLosses& accepted,
                                  const FreeMemory& free_memory, TreeImage& image) {
  const auto process = std::ranges::find_if(image.processes, has_left_out_files);
  std::optional<std::uint64_t> free_bytes;
  for (std::size_t count = 0;;) {
    auto files = FERRY_TRY(receive_message<std::vector<KnownFile>>(stream));
    if (files.empty()) return {};
    if (process == image.processes.end()) return fail("the source has sent files of no process");
    count += files.size();
    if (count > files_per_message && !free_bytes && free_memory) free_bytes = free_memory();
    if (count > unrecorded_files_max || count * file_bytes > free_bytes.value_or(UINT64_MAX)) {
      FERRY_TRY(accepted.check(
          Loss::local_files,
          "it may know the inode number of any file where it works on its node's own disk, and {} "
          "for {} of them; use a shared file system",
          count > unrecorded_files_max ? "ferry has no room" : "the destination has no memory",
          count));
    }
    std::ranges::move(files, std::back_inserter(process->known_files->files));
  }
}

}  // namespace ferry::image
