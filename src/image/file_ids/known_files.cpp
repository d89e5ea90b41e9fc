#include "image/file_ids/known_files.h"

#include <fcntl.h>

#include <cstring>
#include <set>

#include "image/file_ids/guest_memory.h"
#include "image/files/notes.h"
#include "image/place_reader.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

std::string path_of(const SeenFile& file) {
  return {file.path.data(), strnlen(file.path.data(), file.path.size())};
}

// Lists each file once, under the first place that leads to it.
class Collector {
 public:
  Collector(PlaceReader reader, const IdMap& map) : reader_(std::move(reader)), map_(map) {}

  void add_listed(FileIndex index, FileId real, bool networked, const std::string& path = "") {
    if (!ids_.insert(real).second) return;
    known_.files.push_back({.place = index,
                            .networked = networked,
                            .virtual_id = map_.to_virtual(real),
                            .real = real});
    if (networked || path.empty()) return;
    if (const auto status = reader_.status_of(place_of(path), false)) add_times(*status);
  }

  void add(const std::string& place, bool follows_link = true) {
    if (const auto status = reader_.status_of(place, follows_link))
      add(place, follows_link, *status);
  }

  void add_with_parents(std::string path) {
    if (!path.starts_with('/')) return;
    for (; !path.empty() && parents_.insert(path).second; path.resize(path.rfind('/')))
      add(place_of(path));
  }

  void add_parents(const std::string& path) { add_with_parents(path.substr(0, path.rfind('/'))); }

  // Adds a file that the process has only seen, and that does not travel. Its path may lead to
  // another file by now. If the path leads to nothing here, the process may be on its way back to
  // the host that has the file.
  void add_seen(const SeenFile& file) {
    const std::string place = place_of(path_of(file));
    const bool follows_link = file.follows_link != 0;
    const auto status = reader_.status_of(place, follows_link);
    if (!status) {
      absent_.push_back({.place = place,
                         .follows_link = follows_link,
                         .virtual_id = file.virtual_id,
                         .type = file.type});
    } else if (map_.to_virtual(id_of(*status)) == file.virtual_id) {
      add_with_size(place, follows_link, *status);
    }
  }

  KnownFiles finish() && {
    std::ranges::move(absent_, std::back_inserter(known_.files));
    return std::move(known_);
  }

 private:
  // To the last file.
  void add_times(const struct statx& status) {
    KnownFile& file = known_.files.back();
    file.times = to_virtual(times_of(status), id_of(status), S_ISDIR(status.stx_mode), map_.files,
                            map_.arrived);
    file.has_virtual_times = file.times != times_of(status);
  }

  void add_with_size(const std::string& place, bool follows_link, const struct statx& status) {
    if (add(place, follows_link, status) && S_ISREG(status.stx_mode))
      known_.files.back().size = status.stx_size;
  }

  bool add(const std::string& place, bool follows_link, const struct statx& status) {
    const FileId real = id_of(status);
    if (!ids_.insert(real).second) return false;
    known_.files.push_back({.place = place,
                            .follows_link = follows_link,
                            .networked = reader_.is_networked(place, real.device),
                            .virtual_id = map_.to_virtual(real),
                            .real = real,
                            .type = status.stx_mode & std::uint32_t{S_IFMT}});
    add_times(status);
    return true;
  }

  PlaceReader reader_;
  const IdMap& map_;
  KnownFiles known_;
  std::vector<KnownFile> absent_;
  std::set<FileId> ids_;
  std::set<std::string> parents_;
};

void add_file_list(const FileList& list, Collector& collector) {
  for (FileIndex index = 0; index < list.files.size(); ++index) {
    const File& file = list.files[index];
    if (file.kind == FileKind::named)
      collector.add_listed(index, {file.device, file.stamp.inode}, file.networked, file.path);
  }
  for (const File& file : list.files) {
    if (file.kind == FileKind::named) collector.add_parents(file.path);
  }
}

// A move frees their inodes, and no new file may get their ids. They come last, since a file server
// may have given the number to another file already.
void add_deleted_mapped_files(const FileList& list, Collector& collector) {
  for (FileIndex index = 0; index < list.files.size(); ++index) {
    if (const auto& inode = list.files[index].deleted)
      collector.add_listed(index, {inode->first, inode->second}, false);
  }
}

void add_scratch_directory(int pid, Collector& collector) {
  std::error_code ignored;
  for (const auto& path : list_tree(pid, scratch_mount, ignored))
    collector.add(place_of(path), false);
}

// One directory is enough to find a whole networked file system again.
Result<> add_seen_files(const GuestMemory& guest, Collector& collector) {
  for (const SeenFile& file : FERRY_TRY(guest.first_on_each_device()))
    collector.add_parents(path_of(file) + (file.networked != 0 ? "/" : ""));
  for (const SeenFile& file : FERRY_TRY(guest.seen_files())) collector.add_seen(file);
  return {};
}

// One directory is enough to keep the ids on a disk that the destination sees too.
void add_local_disks(int pid, Collector& collector) {
  const Mounts mounts = read_mounts(pid).value_or(Mounts());
  for (const Mount& mount : mounts) {
    if (is_on_local_disk(mount.point, mounts)) collector.add(place_of(mount.point));
  }
}

Result<> check_no_library(int pid) {
  if (FERRY_TRY(read_proc(pid, "maps")).find("/libferry.so\n") == std::string::npos) return {};
  return fail("ferry's library could not map {} bytes at {:#x} in it; raise `ulimit -v`",
              sizeof(GuestState), guest_state_address);
}

}  // namespace

Result<std::optional<KnownFiles>> capture_known_files(const Process::State& rank,
                                                      const RemoteMemory& memory,
                                                      const std::string& working_directory,
                                                      const std::vector<std::string>& sockets,
                                                      const FileList* list) {
  const int pid = memory.pid();
  const std::optional<GuestMemory> guest = GuestMemory::find(memory);
  if (!guest) return check_no_library(pid).map([] { return std::optional<KnownFiles>(); });
  if (guest->usage().tree_walks > 0)
    return fail_transient("it is walking a directory tree with fts");
  const IdMap map = FERRY_TRY(guest->read_map([&] { return rank.share_of_free_memory(); }));
  Collector collector(FERRY_TRY(PlaceReader::open(pid)), map);
  collector.add_with_parents(working_directory);
  collector.add(place_of("/"));
  collector.add_with_parents(scratch_mount);
  if (list != nullptr) add_file_list(*list, collector);
  for (const int number : FERRY_TRY(list_proc(pid, "fd")))
    collector.add(fmt::format("fd/{}", number));
  for (const std::string& path : sockets) collector.add(place_of(path), false);
  if (list != nullptr) add_scratch_directory(pid, collector);
  FERRY_TRY(add_seen_files(*guest, collector));
  if (list != nullptr) add_local_disks(pid, collector);
  if (list != nullptr) add_deleted_mapped_files(*list, collector);
  return std::move(collector).finish();
}

}  // namespace ferry::image
