#include "image/file_ids/restore.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>
#include <ranges>

#include "image/file_ids/guest_memory.h"
#include "image/file_ids/listing_order.h"
#include "image/file_ids/loader.h"
#include "image/files/client_cache.h"
#include "image/files/listing_order.h"
#include "image/files/notes.h"
#include "image/place_reader.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

class Matcher {
 public:
  Matcher(PlaceReader reader, const FileList& list)
      : reader_(std::move(reader)), on_source_machine_(list.boot_id == boot_id()) {}

  Result<IdPair> match(const KnownFile& file, const FileRestorer& files) const {
    const struct stat status = FERRY_TRY(files.status_of(std::get<FileIndex>(file.place)));
    return pair_of(file, id_of(status), to_duration(status.st_mtim), file.networked);
  }

  std::optional<IdPair> match(const KnownFile& file, const std::string& place) {
    const auto status = reader_.status_of(place, file.follows_link);
    if (!status || (status->stx_mode & S_IFMT) != file.type) return std::nullopt;
    if (file.size && *file.size != status->stx_size) return std::nullopt;
    const FileId real = id_of(*status);
    return pair_of(file, real, times_of(*status).modified,
                   file.networked || reader_.is_networked(place, real.device));
  }

 private:
  // A file server's disk is networked for its clients, but local for the server itself.
  IdPair pair_of(const KnownFile& file, FileId real, Duration modified,
                 bool networked_on_either) const {
    const bool same_file_system =
        file.real && ((on_source_machine_ && real.device == file.real->device) ||
                      (networked_on_either && real.inode == file.real->inode));
    const bool is_copy = !same_file_system || real.inode != file.real->inode;
    const FileTimes times{file.times.changed, file.times.born, modified};
    return {file.virtual_id, file.real, real, same_file_system,
            is_copy || file.has_virtual_times ? times : FileTimes()};
  }

  PlaceReader reader_;
  bool on_source_machine_;
};

// A call that was about to enter the kernel has already passed the library's own check.
Result<> revalidate_pending_paths(int pid, const RemoteMemory& memory, const GuestMemory& guest,
                                  const std::string& working_directory) {
  std::set<FileId> done;
  for (const PendingPath& pending : FERRY_TRY(guest.pending_paths())) {
    const std::string name = read_path(memory, pending.name);
    const std::string directory =
        pending.directory == AT_FDCWD
            ? working_directory
            : read_link(proc_path(pid, fmt::format("fd/{}", pending.directory))).value_or("");
    revalidate(name.starts_with('/') ? name : fmt::format("{}/{}", directory, name), done);
  }
  return {};
}

// A process that has ferry's library.
struct Guest {
  const Image& image;
  const RemoteMemory& memory;
  GuestMemory state;
};

Result<std::vector<Guest>> find_guests(std::span<const RemoteMemory* const> memories,
                                       const TreeImage& image) {
  std::vector<Guest> guests;
  for (std::size_t i = 0; i < memories.size(); ++i) {
    if (!image.processes.at(i).known_files) continue;
    const std::optional<GuestMemory> state = GuestMemory::find(*memories[i]);
    if (!state) return fail("the destination cannot read the memory of ferry's library");
    guests.push_back({image.processes[i], *memories[i], *state});
  }
  return guests;
}

// For a rank that comes back to its group, any other name leads to the file that its mates see.
// Behind its gate it has not looked at what had that name on the other node.
bool may_be_made_anew(const KnownFile& file) {
  const auto* place = std::get_if<std::string>(&file.place);
  return place == nullptr || place->starts_with("fd/") || file.type == S_IFSOCK ||
         is_within(*place, place_of(scratch_mount));
}

Result<std::vector<IdPair>> match_files(const std::vector<Guest>& guests, const FileRestorer& files,
                                        const FileList& list,
                                        bool (*is_wanted)(const KnownFile&) = nullptr) {
  std::vector<IdPair> matches;
  for (const Guest& guest : guests) {
    Matcher matcher(FERRY_TRY(PlaceReader::open(guest.memory.pid())), list);
    for (const KnownFile& file : guest.image.known_files->files) {
      if (is_wanted != nullptr && !is_wanted(file)) continue;
      const auto* place = std::get_if<std::string>(&file.place);
      const std::optional<IdPair> match =
          place != nullptr ? matcher.match(file, *place) : FERRY_TRY(matcher.match(file, files));
      if (match) matches.push_back(*match);
    }
  }
  return matches;
}

// As the process has seen it; see guest/parents_device.h. Each directory must come before its
// files.
class SeenIds {
 public:
  explicit SeenIds(const IdMap& map) : map_(map), is_mixed_(map.has_mixed_disk()) {}

  FileId of(const local::CopiedFile& file) {
    FileId id = map_.to_virtual(file.source);
    if (!is_mixed_) return id;
    const auto parent = devices_.find(std::string_view(file.path).substr(0, file.path.rfind('/')));
    if (parent != devices_.end() &&
        !std::ranges::binary_search(map_.files, file.source, {}, &FileRule::real))
      id.device = parent->second;
    devices_[file.path] = id.device;
    return id;
  }

 private:
  const IdMap& map_;
  bool is_mixed_;
  std::map<std::string_view, std::uint64_t> devices_;  // by path
};

// The copies come first, so the rules for their file systems are the same for all ranks. New
// files get the device of the first on their disk, which should be where the ranks work.
std::vector<IdPair> with_copies(const GroupFiles& group, const IdMap& at_source,
                                const std::vector<IdPair>& known) {
  std::vector<IdPair> pairs;
  pairs.reserve(group.copied.size() + known.size());
  std::ptrdiff_t working = 0;
  SeenIds seen(at_source);
  for (const local::CopiedFile& file : group.copied) {
    FileTimes times =
        to_virtual(file.times, file.source, false, at_source.files, at_source.arrived);
    times.modified = file.copy_modified;
    CopyDenial denial = file.denial;
    if (denial.of_original == Denial::nothing) {
      denial.of_original =
          denial_of_original(file.source, file.times, at_source.files, at_source.arrived);
    }
    pairs.push_back({seen.of(file), file.source, file.copy, false, times, denial});
    if (file.is_working_directory) std::swap(*(pairs.begin() + working++), pairs.back());
  }
  pairs.insert(pairs.end(), known.begin(), known.end());
  return pairs;
}

std::vector<FileRule> rules_on_disks_of(const GroupFiles& group, const std::vector<IdPair>& known,
                                        const IdMap& map) {
  std::set<std::uint64_t> devices;
  for (const local::CopiedFile& file : group.copied) devices.insert(file.copy.device);
  std::vector<FileRule> rules;
  for (const FileId real : known | std::views::transform(&IdPair::at_destination)) {
    const auto found = std::ranges::equal_range(map.files, real, {}, &FileRule::real);
    if (devices.contains(real.device)) rules.insert(rules.end(), found.begin(), found.end());
  }
  return rules;
}

Result<> write_tables(int pid, const std::vector<Guest>& guests, ByteView table) {
  for (const Guest& guest : guests) FERRY_TRY(guest.state.write_table(table));
  const Fd file =
      FERRY_TRY(open_file(seen_by(pid, id_table_path), O_WRONLY | O_CREAT | O_TRUNC, 0644));
  return write_all(file.get(), table);
}

}  // namespace

void OwnRules::add(std::span<const FileRule> rules) {
  const std::scoped_lock lock(mutex_);
  rules_.insert(rules_.end(), rules.begin(), rules.end());
}

std::vector<FileRule> OwnRules::all() const {
  const std::scoped_lock lock(mutex_);
  return rules_;
}

Result<RestoredIds> restore_file_ids(const Process::State& rank,
                                     std::span<const RemoteMemory* const> memories,
                                     const FileRestorer& files, const GroupFiles& group,
                                     const TreeImage& image) {
  const std::vector<Guest> guests = FERRY_TRY(find_guests(memories, image));
  if (guests.empty()) return RestoredIds();
  const int pid = rank.kept->pid();
  const Duration lifetime = FERRY_TRY(client_cache_lifetime(pid));
  for (const auto& [process, memory, state] : guests) {
    if (lifetime > 0s)
      FERRY_TRY(revalidate_pending_paths(memory.pid(), memory, state,
                                         process.resources.working_directory));
  }
  const IdMap at_source = FERRY_TRY(guests.front().state.read_map());
  const std::vector<IdPair> known = FERRY_TRY(match_files(guests, files, image.files));
  for (const auto& [process, memory, state] : guests)
    FERRY_TRY(update_loader_ids(memory, state.usage().first_link_map, image.files, known));
  FERRY_TRY(record_listing_order(pid, group.copied, at_source));
  IdMap map = map_after_move(at_source, with_copies(group, at_source, known), group.origin);
  if (const auto& rejoined = group.rejoined) {
    take_over_devices(map, decode_id_table(rejoined->view->id_table), rejoined->devices,
                      FERRY_TRY(match_files(guests, files, image.files, may_be_made_anew)));
    const Fd order =
        FERRY_TRY(open_file(seen_by(pid, listing_order_path), O_WRONLY | O_CREAT | O_TRUNC, 0644));
    FERRY_TRY(write_all(order.get(), as_bytes(rejoined->view->listing_order)));
  }
  const Duration revalidate_until = read_clocks(rank.identity->clocks).monotonic + lifetime;
  const Bytes table = FERRY_TRY(encode_id_table(map, revalidate_until));
  FERRY_TRY(write_tables(pid, guests, table));
  group.own_rules->add(rules_on_disks_of(group, known, map));
  return RestoredIds{std::move(map), revalidate_until, group.own_rules};
}

Result<> add_rules_of_companions(const Process::State& rank,
                                 std::span<const RemoteMemory* const> memories,
                                 const TreeImage& image, RestoredIds ids) {
  std::vector<FileRule>& rules = ids.map.files;
  std::map<FileId, FileRule> added;
  for (const FileRule& rule : ids.own_rules ? ids.own_rules->all() : std::vector<FileRule>()) {
    if (!std::ranges::binary_search(rules, rule.real, {}, &FileRule::real)) added[rule.real] = rule;
  }
  if (added.empty() || rules.size() + added.size() > file_rules_max) return {};
  const auto middle = std::ssize(rules);
  std::ranges::copy(std::views::values(added), std::back_inserter(rules));
  std::ranges::inplace_merge(rules, rules.begin() + middle, {}, &FileRule::real);
  const std::vector<Guest> guests = FERRY_TRY(find_guests(memories, image));
  return write_tables(rank.kept->pid(), guests,
                      FERRY_TRY(encode_id_table(ids.map, ids.revalidate_until)));
}

// A failure only shows the process the times of the copies.
void note_arrival(const Process::State& rank, std::span<const RemoteMemory* const> memories) {
  constexpr off_t offset = offsetof(IdTable::Header, arrived);
  const Duration now = rank.first_arrived != 0s ? rank.first_arrived : read_clock(CLOCK_REALTIME);
  for (const RemoteMemory* memory : memories) {
    if (GuestMemory::find(*memory))
      std::ignore = memory->store(guest_state_address + offsetof(GuestState, ids) + offset, now);
  }
  if (const Result<Fd> table = open_file(seen_by(rank.kept->pid(), id_table_path), O_WRONLY))
    std::ignore = pwrite(table->get(), &now, sizeof now, offset);
}

}  // namespace ferry::image
