#include "image/local/way_back.h"

#include <fcntl.h>
#include <unistd.h>

#include <list>

#include "base/hang_watch.h"
#include "base/log.h"
#include "base/random.h"
#include "image/files/sync.h"
#include "image/local/blocks.h"
#include "image/local/guarded.h"
#include "image/local/old_version.h"
#include "image/local/paths.h"
#include "image/local/spool.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

struct ReturnedFile {
  std::string path;  // as the ranks see it; empty after the last file
  FileId original;
  Duration left_modified{};  // of the original, when its rank left
  bool has_changed = false;  // since then
  std::uint32_t mode = 0;
  std::uint64_t size = 0;
  std::uint64_t allocated_bytes = 0;
  Duration modified{};
};

// A file may be open for writing although its mode has come to forbid that.
Result<Fd> open_despite_mode(const std::string& path, int flags) {
  Result<Fd> opened = open_guarded(path, flags);
  if (opened || opened.error().error_number != EACCES) return opened;
  const Fd place = FERRY_TRY(open_guarded(path, O_PATH));
  const std::string link = path_to(place.get());
  const mode_t mode = status_at(place.get(), "").value_or(Status()).mode & ALLPERMS;
  if (chmod(link.c_str(), mode | S_IRUSR | S_IWUSR) != 0) return opened;
  opened = open_file(link, flags);
  if (chmod(link.c_str(), mode) != 0) return fail_errno("cannot set the mode of {}", path);
  return opened;
}

// What the file lacks reads as zeros.
Result<Bytes> read_block_at(int file, off_t offset, const ReturnedFile& returned) {
  Bytes bytes(std::min<std::uint64_t>(block_bytes, returned.size - offset));
  if (pread(file, bytes.data(), bytes.size(), offset) < 0)
    return fail_errno("cannot read {}", returned.path);
  return bytes;
}

// The receiver answers each block's digest, so a file of any size needs no table. A recall is rare.
Result<> send_file_back(Stream& stream, const CopiedFile& copied, const std::string& host_path) {
  const WorkingAt working(copied.path);
  const Fd file = FERRY_TRY(open_despite_mode(host_path, O_RDONLY));
  const Status now = status_at(file.get(), "").value_or(Status());
  if (now.id != copied.copy) return fail("{} has been replaced in the copy", copied.path);
  const ReturnedFile returned{
      copied.path, copied.source, copied.times.modified, now.times.modified != copied.copy_modified,
      now.mode,    now.size,      now.allocated_bytes,   now.times.modified};
  FERRY_TRY(send_message(stream, returned));
  if (const bool is_wanted = FERRY_TRY(receive_message<bool>(stream)); !is_wanted) return {};
  for (off_t offset = 0; std::cmp_less(offset, now.size); offset += block_bytes) {
    const Bytes block = FERRY_TRY(read_block_at(file.get(), offset, returned));
    FERRY_TRY(send_message(stream, digest_of(block)));
    if (FERRY_TRY(receive_message<bool>(stream))) FERRY_TRY(send_block(stream, block));
  }
  return {};
}

// Of the files of one move.
struct ReturnRoom {
  std::uint64_t free_memory_bytes = 0;  // less their spools
  std::uint64_t growth_bytes = 0;       // that they have yet to take
};

// The blocks in which the rank's version differs from a file, until they are written to that.
class ChangedBlocks {
 public:
  static Result<ChangedBlocks> receive(Stream& stream, ReturnedFile returned, Fd file,
                                       const std::string& directory, ReturnRoom& room) {
    const std::uint64_t had = status_at(file.get(), "").value_or(Status()).allocated_bytes;
    room.growth_bytes += returned.allocated_bytes - std::min(returned.allocated_bytes, had);
    ChangedBlocks blocks(std::move(returned), std::move(file),
                         FERRY_TRY(create_spool(directory, room)));
    FERRY_TRY(send_message(stream, true));
    for (off_t at = 0; std::cmp_less(at, blocks.returned_.size); at += block_bytes)
      FERRY_TRY(blocks.receive_block_at(stream, at));
    const std::uint64_t taken = blocks.spool_.memory_bytes();
    room.free_memory_bytes -= taken - std::min(taken, room.growth_bytes);
    return blocks;
  }

  // It does not sync.
  Result<> write() {
    if (ftruncate(file(), static_cast<off_t>(returned_.size)) != 0) return fail_to_write();
    WriteBehind behind(file());
    for (Bytes buffer; const off_t offset : offsets_) {
      const ByteView bytes = FERRY_TRY(receive_block(spool_, buffer));
      if (lseek(file(), offset, SEEK_SET) < 0 || !behind.add(bytes.size())) return fail_to_write();
      FERRY_TRY(write_all(file(), bytes));
    }
    // Only a file's owner may set its times, and another user's file does as well without.
    const std::array times{timespec{.tv_nsec = UTIME_OMIT}, to_timespec(returned_.modified)};
    return futimens(file(), times.data()) == 0 || errno == EPERM ? Result<>() : fail_to_write();
  }

  int file() const { return file_.get(); }
  const ReturnedFile& returned() const { return returned_; }

 private:
  ChangedBlocks(ReturnedFile returned, Fd file, Spool spool)
      : returned_(std::move(returned)), file_(std::move(file)), spool_(std::move(spool)) {}

  // The user may have the right to write a file, and not its directory.
  static Result<Spool> create_spool(const std::string& directory, ReturnRoom room) {
    const std::string site =
        access(directory.c_str(), W_OK) == 0 ? directory : standard_sites.front();
    return Spool::create(FERRY_TRY(open_guarded(site, O_PATH | O_DIRECTORY)).get(),
                         room.growth_bytes, room.free_memory_bytes, site);
  }

  Result<> receive_block_at(Stream& stream, off_t offset) {
    const std::uint64_t digest = digest_of(FERRY_TRY(read_block_at(file(), offset, returned_)));
    const bool differs = FERRY_TRY(receive_message<std::uint64_t>(stream)) != digest;
    FERRY_TRY(send_message(stream, differs));
    if (!differs) return {};
    offsets_.push_back(offset);
    Bytes buffer;
    return send_block(spool_, FERRY_TRY(receive_block(stream, buffer)));
  }

  Result<> fail_to_write() const { return fail_errno("cannot write {}", returned_.path); }

  ReturnedFile returned_;
  Fd file_;
  Spool spool_;
  std::vector<off_t> offsets_;
};

// Gives the ending of the name that the other file has got, if there was one.
Result<std::string> name_new_file(int file, const std::string& draft, const std::string& path) {
  if (fsync(file) != 0) return fail_errno("cannot write out {}", path);
  std::string ending;
  if (!rename_guarded(draft, path, RENAME_NOREPLACE)) {
    ending = fmt::format(".before-ferry-{:08x}", static_cast<std::uint32_t>(random_number()));
    const std::string aside = path + ending;
    // Each step leaves both versions under names that the user sees.
    if (errno != EEXIST || !rename_guarded(draft, aside, RENAME_NOREPLACE) ||
        !rename_guarded(aside, path, RENAME_EXCHANGE))
      return fail_errno("cannot give the name {} to its rank's version", path);
  }
  FERRY_TRY(sync_files({path}));
  return ending;
}

// Returns a warning.
Result<std::string> receive_as_new_file(Stream& stream, const ReturnedFile& returned,
                                        const std::string& host_path, ReturnRoom& room) {
  const std::string directory = directory_of(host_path);
  FERRY_TRY(reach_guarded(directory, S_IRWXU));
  const std::string draft = joined(directory, make_hidden_name());
  Fd file = FERRY_TRY(open_guarded(draft, O_RDWR | O_CREAT | O_EXCL));
  const auto fill = [&]() -> Result<std::string> {
    auto blocks =
        FERRY_TRY(ChangedBlocks::receive(stream, returned, std::move(file), directory, room));
    FERRY_TRY(blocks.write());
    if (fchmod(blocks.file(), returned.mode & ACCESSPERMS) != 0)
      return fail_errno("cannot set the mode of {}", returned.path);
    return name_new_file(blocks.file(), draft, host_path);
  };
  const Result<std::string> ending = fill();
  if (!ending) unlink_guarded(draft);
  if (FERRY_TRY(ending).empty())
    return fmt::format("{} was renamed or removed while its rank was away, and is made anew",
                       returned.path);
  return fmt::format("{0} was changed while its rank was away, and that version is now {0}{1}",
                     returned.path, *ending);
}

}  // namespace

class WayBack::Changes {
 public:
  explicit Changes(WayBack& owner) : owner_(owner) {}
  Changes(const Changes&) = delete;

  // The rank runs on at the other node, whose store knows the old versions.
  ~Changes() {
    for (File& file : files_) {
      if (!file.old) continue;
      const Result<> undone = file.is_written ? file.old->take_name_again() : Result<>();
      if (!undone) log_warning("{}", undone.error().message);
      owner_.note_own_version(file.blocks.returned().original, file.host_path);
    }
  }

  void add(ChangedBlocks blocks, std::string host_path) {
    const Status found = status_at(blocks.file(), "").value_or(Status());
    files_.push_back({std::move(blocks), std::move(host_path), found});
  }

  Result<> write() {
    const std::scoped_lock lock(mutex_);
    if (!written_) written_ = write_files();
    return *written_;
  }

  void keep() {
    const std::scoped_lock lock(mutex_);
    if (written_) files_.clear();
  }

 private:
  struct File {
    ChangedBlocks blocks;
    std::string host_path;
    Status found;
    std::optional<OldVersion> old;
    bool is_written = false;
  };

  Result<> write_files() {
    for (auto& [blocks, host_path, found, old, is_written] : files_) {
      const WorkingAt working(blocks.returned().path);
      const Status now = status_at(AT_FDCWD, host_path).value_or(Status());
      if (now.id != found.id || now.times.modified != found.times.modified)
        return fail_transient("{} was changed during the move", blocks.returned().path);
      old.emplace(FERRY_TRY(
          OldVersion::put_in_place_of(blocks.file(), now, host_path, blocks.returned().size)));
      FERRY_TRY(blocks.write());
      FERRY_TRY(old->give_way_to(blocks.file()));
      is_written = true;
    }
    return {};
  }

  WayBack& owner_;
  std::mutex mutex_;
  std::list<File> files_;
  std::optional<Result<>> written_;
};

Result<> send_back(Stream& stream, const PartedCopy& copy, const Store* store,
                   std::span<const std::uint32_t> ranks) {
  std::set<FileId> written;
  for (const PartedRank& each : copy.ranks) {
    if (std::ranges::count(ranks, each.rank) > 0)
      written.insert(each.written.begin(), each.written.end());
  }
  for (const CopiedFile& file : *copy.files) {
    if (written.erase(file.source) > 0)
      FERRY_TRY(send_file_back(stream, file, store->host_path(file.path)));
  }
  FERRY_TRY(send_message(stream, ReturnedFile()));
  FERRY_TRY(receive_message<bool>(stream));
  return {};
}

Result<std::shared_ptr<WayBack::Changes>> WayBack::receive(Stream& stream, const Store* store,
                                                           std::uint64_t free_memory_bytes,
                                                           std::set<std::string>& warnings) {
  auto changes = std::make_shared<Changes>(*this);
  ReturnRoom room{free_memory_bytes};
  for (ReturnedFile file;
       !(file = FERRY_TRY(receive_message<ReturnedFile>(stream))).path.empty();) {
    const WorkingAt working(file.path);
    const std::string host_path = store != nullptr ? store->host_path(file.path) : file.path;
    const Status here = status_at(AT_FDCWD, host_path).value_or(Status());
    const Status known =
        own_version_of(file.original)
            .value_or(Status{.id = file.original, .times = {.modified = file.left_modified}});
    if (here.id == known.id && !file.has_changed) {
      FERRY_TRY(send_message(stream, false));
    } else if (here.id == known.id && here.times.modified == known.times.modified) {
      Fd original = FERRY_TRY(open_despite_mode(host_path, O_RDWR));
      changes->add(FERRY_TRY(ChangedBlocks::receive(stream, file, std::move(original),
                                                    directory_of(host_path), room)),
                   host_path);
    } else {
      const std::string warning = FERRY_TRY(receive_as_new_file(stream, file, host_path, room));
      log_warning("{}", warning);
      warnings.insert(warning);
      note_own_version(file.original, host_path);
    }
  }
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(changes_, std::mem_fn(&std::weak_ptr<Changes>::expired));
    changes_.push_back(changes);
  }
  FERRY_TRY(send_message(stream, true));
  return changes;
}

Result<> WayBack::write_changes() {
  for (const auto& changes : open_changes()) FERRY_TRY(changes->write());
  return {};
}

void WayBack::keep_changes() {
  for (const auto& changes : open_changes()) changes->keep();
}

std::vector<std::shared_ptr<WayBack::Changes>> WayBack::open_changes() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<Changes>> open;
  for (const auto& each : changes_) {
    if (auto changes = each.lock()) open.push_back(std::move(changes));
  }
  return open;
}

void WayBack::note_own_version(FileId original, const std::string& host_path) {
  const Status status = status_at(AT_FDCWD, host_path).value_or(Status());
  const std::scoped_lock lock(mutex_);
  own_versions_[original] = status;
}

std::optional<Status> WayBack::own_version_of(FileId original) {
  const std::scoped_lock lock(mutex_);
  const auto found = own_versions_.find(original);
  return found != own_versions_.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace ferry::image::local
