#include "image/file_ids/guest_memory.h"

#include <elf.h>
#include <fcntl.h>

#include "base/text.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr Address table_address = guest_state_address + offsetof(GuestState, ids);

// The first `count` elements of an Array, or all if it has fewer.
template <class Array>
auto read_prefix(const RemoteMemory& memory, Address address, std::size_t count)
    -> Result<std::vector<typename Array::value_type>> {
  std::vector<typename Array::value_type> items(std::min(count, std::tuple_size_v<Array>));
  FERRY_TRY(memory.read(address, std::as_writable_bytes(std::span(items))));
  return items;
}

std::vector<SeenFile> newest_first(std::vector<SeenFile> ring, std::uint64_t count) {
  const auto oldest = static_cast<long>(ring.empty() ? 0 : count % ring.size());
  std::ranges::rotate(ring, ring.begin() + oldest);
  std::ranges::reverse(ring);
  return ring;
}

}  // namespace

Result<Bytes> encode_id_table(const IdMap& map, Duration revalidate_until) {
  if (map.devices.size() > device_rules_max || map.files.size() > file_rules_max) {
    return fail(
        "keeping the inode numbers of its files takes {} entries for {} file systems, and ferry "
        "has room for {} and {}; remove files, or name a directory that is equal on all nodes with "
        "--same-everywhere",
        map.files.size(), map.devices.size(), file_rules_max, device_rules_max);
  }
  IdTable::Header header{map.moves, static_cast<std::uint32_t>(map.devices.size()),
                         static_cast<std::uint32_t>(map.files.size()), revalidate_until};
  for (const FileRule& file : map.files)
    header.denial_max = std::max(header.denial_max, file.denial.of_original);
  header.has_mixed_disk = map.has_mixed_disk() ? 1 : 0;
  std::ranges::copy(map.devices, header.devices.begin());
  Bytes table(offsetof(IdTable, files) + std::span(map.files).size_bytes());
  std::ranges::copy(std::as_bytes(std::span(&header, 1)), table.begin());
  std::ranges::copy(std::as_bytes(std::span(map.files)), table.begin() + offsetof(IdTable, files));
  return table;
}

IdMap decode_id_table(std::string_view table) {
  constexpr std::size_t files_offset = offsetof(IdTable, files);
  if (table.size() < files_offset) return {};
  IdTable::Header header;
  std::ranges::copy(as_bytes(table).first(sizeof header),
                    std::as_writable_bytes(std::span(&header, 1)).begin());
  const auto devices =
      std::span(header.devices).first(std::min<std::size_t>(header.device_count, device_rules_max));
  IdMap map{header.moves, {devices.begin(), devices.end()}, {}, header.arrived};
  map.files.resize((table.size() - files_offset) / sizeof(FileRule));
  const auto rules = std::as_writable_bytes(std::span(map.files));
  std::ranges::copy(as_bytes(table).subspan(files_offset, rules.size()), rules.begin());
  return map;
}

#define FERRY_READ_PREFIX(field, count)     \
  read_prefix<decltype(GuestState::field)>( \
      *memory_, guest_state_address + offsetof(GuestState, field), count)

std::optional<GuestMemory> GuestMemory::find(const RemoteMemory& memory) {
  const Result<FileUsage> usage = memory.load<FileUsage>(guest_state_address);
  if (!usage || usage->mark != FileUsage::valid) return std::nullopt;
  return GuestMemory(memory, *usage);
}

Result<std::vector<SeenFile>> GuestMemory::first_on_each_device() const {
  return FERRY_READ_PREFIX(first_on_device, usage_.device_count);
}

Result<std::vector<SeenFile>> GuestMemory::seen_files() const {
  return newest_first(FERRY_TRY(FERRY_READ_PREFIX(seen, usage_.seen_count)), usage_.seen_count);
}

Result<std::vector<PendingPath>> GuestMemory::pending_paths() const {
  std::vector<PendingPath> paths = FERRY_TRY(FERRY_READ_PREFIX(pending, usage_.pending_count));
  std::erase_if(paths, [](const PendingPath& path) { return path.name == 0; });
  return paths;
}

Result<IdMap> GuestMemory::read_map(const FreeMemory& free_memory) const {
  const auto header = FERRY_TRY(memory_->load<IdTable::Header>(table_address));
  const std::uint64_t bytes = header.file_count * sizeof(FileRule);
  if (bytes > mebibyte && free_memory && bytes > free_memory() / 2) {
    return fail_transient(
        "the inode numbers of its {} files need {} MiB of free memory on its node; raise the limit",
        header.file_count, 2 * bytes / mebibyte);
  }
  const auto devices =
      std::span(header.devices).first(std::min<std::size_t>(header.device_count, device_rules_max));
  return IdMap{header.moves,
               {devices.begin(), devices.end()},
               FERRY_TRY(read_prefix<decltype(IdTable::files)>(
                   *memory_, table_address + offsetof(IdTable, files), header.file_count)),
               header.arrived};
}

Result<> GuestMemory::write_cpus(std::span<const int> of_last_host,
                                 std::span<const int> present) const {
  constexpr Address address = guest_state_address + offsetof(GuestState, cpus);
  GuestCpus cpus{.earlier = FERRY_TRY(memory_->load<GuestCpus>(address)).earlier};
  for (const int cpu : of_last_host) CPU_SET(cpu, &cpus.earlier);
  for (const int cpu : present) CPU_SET(cpu, &cpus.present);
  return memory_->store(address, cpus);
}

Result<> GuestMemory::write_table(ByteView table) const {
  return memory_->write(table_address, table);
}

bool is_loading_guest(const RemoteMemory& memory) {
  if (GuestMemory::find(memory)) return false;
  if (read_auxiliary_value(memory.pid(), AT_BASE).value_or(0) == 0) return false;
  const std::string environment = read_proc(memory.pid(), "environ").value_or("");
  return std::ranges::any_of(split(environment, std::string(1, '\0')), [](auto entry) {
    return entry.starts_with("LD_PRELOAD=") && entry.find("/libferry.so") != entry.npos;
  });
}

}  // namespace ferry::image
