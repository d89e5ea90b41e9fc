#include "image/file_ids/id_map.h"

#include <map>
#include <memory_resource>
#include <unordered_set>

#include "base/random.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// There is no way to know when a file that the process no longer uses is gone. Without a limit, its
// rule would stay for ever.
constexpr std::size_t inherited_rules_max = 8192;

// New at each move, and the same for ranks that move together, which may compare their ids. The
// top bit stays zero, since some programs keep an inode number in a signed variable.
std::uint64_t new_inode_mask(std::uint64_t origin, std::uint64_t moves, std::uint64_t device) {
  const std::array words{origin, moves, device};
  return digest_of(std::as_bytes(std::span(words))) >> 1;
}

// No file system is assumed to use inode numbers with this prefix.
constexpr int spare_bits = 32;
constexpr std::uint64_t spare_prefix = 0x6665'7279;

// Neighbouring inodes stay neighbours in a table, and so in the CPU's cache.
struct IdHash {
  std::size_t operator()(FileId id) const noexcept { return id.inode + hash_of({id.device, 0}); }
};

// It runs in the freeze, over all the local files that travel.
class MapBuilder {
 public:
  MapBuilder(const IdMap& source, std::uint64_t origin, std::size_t files)
      : source_(source), origin_(origin), files_(files, &arena_), taken_(files, &arena_) {
    rules_.reserve(files);
  }

  void add_shared_device(const IdPair& pair) {
    const std::uint64_t device = pair.at_destination.device;
    if (!pair.same_file_system || !pair.at_source || devices_.contains(device)) return;
    if (!shared_.emplace(pair.at_source->device, device).second) return;
    // The source's rule for the file system, applied to inode 0, gives its mask.
    const FileId zero = to_virtual({pair.at_source->device, 0}, source_.devices, {}, source_.moves);
    devices_[device] = {device, zero.device, zero.inode};
  }

  // New files get the device number of the directory that they are in.
  void add_device(const IdPair& pair) {
    const std::uint64_t device = pair.at_destination.device;
    if (devices_.contains(device)) return;
    devices_[device] = {device, pair.virtual_id.device,
                        new_inode_mask(origin_, source_.moves, device)};
  }

  void add_file(FileId real, FileId virtual_id, FileTimes times = {}, CopyDenial denial = {}) {
    if (files_.contains(real) || !taken_.insert(virtual_id).second) return;
    files_.insert(real);
    rules_.push_back({real, virtual_id, times, denial});
  }

  void inherit_rules() {
    const std::size_t size_max = files_.size() + inherited_rules_max;
    for (const auto& [real, virtual_id, times, denial] : source_.files) {
      const auto shared = shared_.find(real.device);
      if (shared != shared_.end() && files_.size() < size_max)
        add_file({shared->second, real.inode}, virtual_id);
    }
  }

  // A file that has travelled keeps its virtual id. The rule of a shared file system gives the same
  // id to the file's old inode, which is now a stale copy or free for a new file. That inode gets
  // another id.
  void resolve_collisions() {
    for (const auto& [source_device, device] : shared_) {
      const DeviceRule& rule = devices_.at(device);
      for (std::size_t index = 0, count = rules_.size(); index < count; ++index) {
        const FileId id = rules_[index].virtual_id;
        const FileId rival{device, id.inode ^ rule.inode_mask};
        if (id.device != rule.virtual_device || rival.inode >> spare_bits == spare_prefix) continue;
        while (!files_.contains(rival)) add_file(rival, spare_id(rule));
      }
    }
  }

  IdMap finish() const {
    IdMap map{.moves = source_.moves + 1};
    for (const auto& [device, rule] : devices_) map.devices.push_back(rule);
    map.files.reserve(rules_.size());
    for (const FileRule& rule : rules_) {
      if (rule.times.changed != 0s ||
          to_virtual(rule.real, map.devices, {}, map.moves) != rule.virtual_id)
        map.files.push_back(rule);
    }
    std::ranges::sort(map.files, {}, &FileRule::real);
    return map;
  }

 private:
  // The first id is random, so that the process is unlikely to remember it from an earlier host.
  FileId spare_id(const DeviceRule& rule) {
    const std::uint64_t inode = spare_prefix << spare_bits | next_spare_++;
    return {rule.virtual_device, inode ^ rule.inode_mask};
  }

  const IdMap& source_;
  std::uint64_t origin_;
  std::map<std::uint64_t, DeviceRule> devices_;
  // Real devices: from the source's number to this host's.
  std::map<std::uint64_t, std::uint64_t> shared_;
  std::vector<FileRule> rules_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::unordered_set<FileId, IdHash> files_;  // the real ids that have a rule
  std::pmr::unordered_set<FileId, IdHash> taken_;  // the virtual ids that add_file() has given
  std::uint32_t next_spare_ = random_number();
};

}  // namespace

bool IdMap::has_mixed_disk() const {
  return std::ranges::any_of(files, [&](const FileRule& file) {
    return file.virtual_id.device != image::to_virtual(file.real, devices, {}, moves).device;
  });
}

IdMap map_after_move(const IdMap& at_source, const std::vector<IdPair>& pairs,
                     std::uint64_t origin) {
  MapBuilder builder(at_source, origin, pairs.size());
  for (const IdPair& pair : pairs) builder.add_shared_device(pair);
  for (const IdPair& pair : pairs) {
    builder.add_device(pair);
    builder.add_file(pair.at_destination, pair.virtual_id, pair.times, pair.denial);
  }
  builder.inherit_rules();
  builder.resolve_collisions();
  return builder.finish();
}

void take_over_devices(IdMap& map, const IdMap& other, std::span<const std::uint64_t> devices,
                       const std::vector<IdPair>& pairs) {
  const auto is_taken = [&](std::uint64_t device) {
    return std::ranges::count(devices, device) > 0;
  };
  std::erase_if(map.devices, [&](const DeviceRule& rule) { return is_taken(rule.real_device); });
  for (const std::uint64_t device : devices) {
    const FileId zero = other.to_virtual({device, 0});
    map.devices.push_back({device, zero.device, zero.inode});
  }
  std::ranges::sort(map.devices, {}, &DeviceRule::real_device);
  std::map<FileId, FileRule> rules;
  for (const IdPair& pair : pairs) {
    const FileId real = pair.at_destination;
    if (is_taken(real.device) && other.to_virtual(real) != pair.virtual_id)
      rules.try_emplace(real, FileRule{real, pair.virtual_id, pair.times});
  }
  for (const FileRule& rule : other.files) {
    if (is_taken(rule.real.device)) rules.try_emplace(rule.real, rule);
  }
  std::erase_if(map.files, [&](const FileRule& rule) { return is_taken(rule.real.device); });
  for (const auto& [real, rule] : rules) map.files.push_back(rule);
  std::ranges::sort(map.files, {}, &FileRule::real);
}

}  // namespace ferry::image
