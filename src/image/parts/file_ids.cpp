// The device and inode numbers that a rank knows, which ferry's library keeps the same on every
// host.

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/codec.h"
#include "image/arriving_rank.h"
#include "image/file_ids/guest_state.h"
#include "image/files/client_cache.h"
#include "image/files/fuse_mounts.h"
#include "image/files/mounts.h"
#include "image/files/nfs_writers.h"
#include "image/keeper/static_programs.h"
#include "image/leaving_rank.h"
#include "image/parts/each_process.h"
#include "image/parts/list.h"
#include "image/parts/raw_ids.h"
#include "image/parts/raw_listings.h"
#include "image/place_reader.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

struct FileIdsSection {
  Bytes known_files;
  Mounts used_fuse_mounts;  // as the source has them
};

std::vector<std::string> sockets_of(const Image& process) {
  std::vector<std::string> paths;
  for (const Descriptor& descriptor : process.resources.descriptors) {
    if (const auto* listener = std::get_if<ListeningSocket>(&descriptor.target))
      paths.push_back(listener->path);
  }
  return paths;
}

// Their names may still lead to the source's.
void find_new_sockets(Image& process, const SocketNames& names) {
  if (!process.known_files) return;
  for (const std::string& path : sockets_of(process)) {
    for (KnownFile& file : process.known_files->files) {
      auto* const place = std::get_if<std::string>(&file.place);
      if (place != nullptr && *place == place_of(path))
        *place = place_of(names.present_path_of(path));
    }
  }
}

class FileIdsSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  // The first process that has the library lists the files that all know.
  Result<> capture(const Inspection& found) override {
    const FileList* files = &found.files;
    for (std::size_t i = 0; i < found.processes.size(); ++i) {
      Image& each = rank().image->processes.at(i);
      const RemoteMemory& memory = rank().freezer.tree().process(each).memory();
      each.known_files = FERRY_TRY(found.processes[i].member.explain(capture_known_files(
          rank().process, memory, each.resources.working_directory, sockets_of(each), files)));
      if (each.known_files) files = nullptr;
    }
    list_used_fuse_mounts();
    return {};
  }

  Result<Bytes> save(Streams, TreeImage& unsent) override {
    return encode(FileIdsSection{save_each(unsent, &Image::known_files), used_fuse_mounts_});
  }

 private:
  // The library notes only opens, and the keeper knows of any call. Without the option, a rank that
  // has used FUSE keeps its mount or is refused.
  void list_used_fuse_mounts() {
    used_fuse_mounts_.clear();
    if (!rank().process.accepted.has(Loss::fuse)) return;
    const Kept& kept = *rank().process.kept;
    const MountPoints unused = kept.unused_fuse_mounts().value_or(MountPoints());
    for (const FuseUse& use : list_fuse_uses(kept.keeper_pid(), unused))
      used_fuse_mounts_.push_back(use.mount);
  }

  Mounts used_fuse_mounts_;
};

// Stand-in nodes share one cache. A static program's use of NFS leaves no note.
bool may_have_old_cache(const FileList& list, const Mounts& used_fuse_mounts,
                        const Mounts& mounts) {
  const bool is_other_machine = list.boot_id != boot_id();
  const auto is_nfs = [](const Mount& mount) {
    return mount.type == "nfs" || mount.type == "nfs4";
  };
  const auto has_own_cache = [&](const ServedFile& served) {
    struct stat here{};
    return has_client_cache(type_at(served.path, mounts)) &&
           (is_other_machine || stat(served.directory.path.c_str(), &here) != 0 ||
            here.st_dev != served.directory.device);
  };
  const auto is_another_here = [&](const Mount& used) {
    const Mount* const here = mount_at(used.point, mounts);
    return here != nullptr && has_client_cache(here->type) &&
           (is_other_machine || here->device != used.device);
  };
  return (is_other_machine && std::ranges::any_of(mounts, is_nfs)) ||
         std::ranges::any_of(used_fuse_mounts, is_another_here) ||
         std::ranges::any_of(list.served, has_own_cache);
}

// A program or library that the rank has mapped, and that Go has built.
std::optional<std::string> find_go_code(const FileList& list, const FileRestorer& files) {
  for (FileIndex index = 0; index < list.files.size(); ++index) {
    if (!list.files[index].executed) continue;
    const Result<Fd> file = files.open(index, O_RDONLY);
    if (file && keeper::is_built_by_go(file->get())) return list.files[index].path;
  }
  return std::nullopt;
}

std::optional<std::string> find_static_program(const TreeImage& image, const FileRestorer& files) {
  for (const Image& process : image.processes) {
    if (process.known_files || !process.mm_fields.executable) continue;
    const FileIndex index = *process.mm_fields.executable;
    const Result<Fd> file = files.open(index, O_RDONLY);
    keeper::ProgramFile program;
    if (struct stat status{}; file && fstat(file->get(), &status) == 0)
      program.read(file->get(), status);
    if (program.counts_as_static()) return image.files.files.at(index).path;
  }
  return std::nullopt;
}

Result<> guard_known_ids(const Process::State& rank, const TreeImage& image,
                         const FileRestorer& files) {
  if (rank.accepted.has(Loss::file_attributes)) return {};
  std::optional<std::string> code = find_static_program(image, files);
  if (!code) code = find_go_code(image.files, files);
  return code ? refuse_other_ids(*code, rank.accepted) : Result<>();
}

// The library revalidates a path before its use. A program's own `syscall` instructions go past it,
// so what the rank has written is refreshed now. A static program must not run on an old cache.
Result<> guard_against_old_cache(const Process::State& rank, const TreeImage& image,
                                 const FileRestorer& files, const Mounts& used_fuse_mounts) {
  if (!may_have_old_cache(image.files, used_fuse_mounts, FERRY_TRY(read_mounts(getpid()))))
    return {};
  const auto refuse = [&](const std::string& cause) {
    Result<> checked = rank.accepted.check(
        Loss::old_pages, "{}, and could see a file server's outdated cache at the destination",
        cause);
    if (!checked) checked.error().transient = true;
    return checked;
  };
  for (const Image& process : image.processes) {
    if (process.known_files) continue;
    FERRY_TRY(refuse(fmt::format(
        "its process {} runs without ferry's library, as a static program does", process.pid)));
  }
  if (const auto go_code = find_go_code(image.files, files)) {
    FERRY_TRY(refuse(fmt::format("it runs {}, which Go has built", *go_code)));
  }
  const int pid = rank.kept->pid();
  std::set<FileId> done;
  for (const std::string& path : noted_network_paths(pid)) {
    revalidate(path, done);
    drop_pages(path);
  }
  FERRY_TRY(open_file(seen_by(pid, old_cache_path), O_WRONLY | O_CREAT, 0644));
  return {};
}

class FileIdsDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    auto loaded = FERRY_TRY(decode<FileIdsSection>(section));
    used_fuse_mounts_ = std::move(loaded.used_fuse_mounts);
    return load_each(loaded.known_files, rank().image, &Image::known_files);
  }

  Result<> restore() override {
    for (Image& each : rank().image.processes) find_new_sockets(each, rank().tree.socket_names());
    ids_ = FERRY_TRY(
        restore_file_ids(*rank().process, memories(), *rank().files, rank().group, rank().image));
    FERRY_TRY(check_raw_listings(*rank().process, rank().group.copied,
                                 [&] { return find_go_code(rank().image.files, *rank().files); }));
    if (const bool has_library = ids_.own_rules != nullptr; has_library) {
      FERRY_TRY(
          guard_against_old_cache(*rank().process, rank().image, *rank().files, used_fuse_mounts_));
    }
    if (std::ranges::all_of(rank().group.copied, &local::CopiedFile::is_top)) return {};
    return guard_known_ids(*rank().process, rank().image, *rank().files);
  }

  // The rules were made from the files that the rebuilt processes have, and the kernel holds none.
  Result<> verify() override { return {}; }

  Result<> activate(const LockNews&) override {
    if (!rank().mount_local_copy) return {};
    return add_rules_of_companions(*rank().process, memories(), rank().image, std::move(ids_));
  }

 private:
  std::vector<const RemoteMemory*> memories() const {
    std::vector<const RemoteMemory*> all;
    all.reserve(rank().image.processes.size());
    for (const Image& each : rank().image.processes)
      all.push_back(&rank().tree.process(each).memory());
    return all;
  }

  RestoredIds ids_;
  Mounts used_fuse_mounts_;
};

}  // namespace

StatePart file_ids_part() {
  return make_part<FileIdsSource, FileIdsDestination>("file-ids");
}

}  // namespace ferry::image
