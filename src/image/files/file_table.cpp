#include "image/files/file_table.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/kernel_time.h"
#include "image/files/contents.h"
#include "image/files/devices.h"
#include "image/files/listing_order.h"
#include "image/files/lock_gate_file.h"
#include "image/files/nameless.h"
#include "image/files/names.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Before Linux 6.8, /proc shows a mapping on overlayfs with the inode number of the lower layer.
bool is_on_overlay(const std::string& path) {
  struct statfs status{};
  return statfs(path.c_str(), &status) == 0 && status.f_type == OVERLAYFS_SUPER_MAGIC;
}

const Duration host_began = unix_time();

// The loss of a name sets a file's time of change. But an overlay only covers a file of its lower
// layer, which goes on counting that name, and which nobody can write.
bool is_covered_by_overlay(const FileTable::Opened& opened) {
  return !opened.written && to_duration(opened.status.st_ctim) < host_began &&
         is_unlinked(opened.path) && is_on_overlay(opened.link);
}

std::optional<Inode> deleted_inode_of(const FileTable::Mapped& mapped) {
  if (!is_unlinked(mapped.path)) return std::nullopt;
  return Inode{mapped.device, mapped.inode};
}

bool is_same_inode(const File& file, const struct stat& status) {
  return inode_of(status) == Inode{file.device, file.stamp.inode};
}

}  // namespace

FileKind FileTable::kind_at(const std::string& path) const {
  const bool travels_whole =
      path.starts_with(scratch_path_ + "/") || path == lock_gate_path || path == listing_order_path;
  return travels_whole ? FileKind::scratch : FileKind::named;
}

// A file that a failing disk hides is not a file that was removed. A file server answers ESTALE
// for one that was.
bool FileTable::look_at(const std::string& path, struct stat& status) {
  if (stat(seen_by(pid_, path).c_str(), &status) == 0) return true;
  if (errno != ENOENT && errno != ENOTDIR && errno != ESTALE && errno != EACCES && all_readable_)
    all_readable_ = fail_errno("cannot read {}, which it has used", path);
  return false;
}

FileIndex FileTable::add(const std::string& path, FileKind kind, const struct stat& status,
                         std::string source) {
  const auto known =
      std::ranges::find_if(files_, [&](const File& it) { return is_same_inode(it, status); });
  if (known != files_.end()) return known - files_.begin();
  const auto neighbour = std::ranges::find_if(files_, [&](const File& it) {
    return it.kind == FileKind::named && it.device == status.st_dev;
  });
  const bool networked = neighbour != files_.end() ? neighbour->networked : is_networked(source);
  File& file = files_.emplace_back(file_from(path, status));
  file.kind = kind;
  file.networked = networked;
  if (kind == FileKind::unlinked) file.nameless = nameless_needs_at(source);
  sources_.push_back(std::move(source));
  return files_.size() - 1;
}

std::optional<FileIndex> FileTable::add_by_path(const std::string& path) {
  if (const auto known = find(path)) return known;
  const std::string source = seen_by(pid_, path);
  struct stat status{};
  if (!look_at(path, status) || !S_ISREG(status.st_mode)) return std::nullopt;
  return add(path, kind_at(path), status, source);
}

// A FUSE file system that goes by paths gives the old file the number of its replacement at the
// first look. A second would see nothing amiss, so what the first has seen is kept.
Result<bool> FileTable::is_replacement(FileIndex index, std::uint64_t inode_before_look) {
  const File& file = files_[index];
  const Inode inode{file.device, file.stamp.inode};
  if (!file.networked) return false;
  if (replacements_->size() >= replacements_max && is_on_fuse(sources_[index])) {
    return fail(
        "other machines have replaced {} files that it had in use, so ferry cannot tell "
        "whether {} is still the file that it opened; close that",
        replacements_max, file.path);
  }
  if (inode_before_look == file.stamp.inode) return replacements_->contains(inode);
  if (is_on_fuse(sources_[index])) replacements_->insert(inode);
  return true;
}

Result<FileIndex> FileTable::add_open(const Opened& opened) {
  const auto& [source, path, status, inode_before_look, written, flags, linking] = opened;
  struct stat named{};
  const int found = is_unlinked(path) ? 1 : stat(seen_by(pid_, path).c_str(), &named);
  if (found < 0 && errno == EACCES) return fail("it has {} open; the user may not read it", path);
  const bool reachable = found == 0 && named.st_ino == status.st_ino;
  // The destination looks for that name among the local files that have travelled.
  const bool has_other_name = !reachable && status.st_nlink > (is_hidden_by_nfs(path) ? 1 : 0) &&
                              !is_covered_by_overlay(opened);
  if (has_other_name &&
      (!is_unlinked(path) || is_networked(source) || is_within(path, scratch_mount)))
    return with_another_name(path);
  const FileKind kind = reachable || has_other_name   ? kind_at(path)
                        : path.starts_with("/memfd:") ? FileKind::memfd
                                                      : FileKind::unlinked;

  const FileIndex index = add(path, kind, status, reachable ? seen_by(pid_, path) : source);
  if (inode_before_look != 0 && FERRY_TRY(is_replacement(index, inode_before_look)) &&
      is_on_fuse(source))
    return fail("it has {} open, which another machine has replaced", path);
  files_[index].written |= written;
  if (linking == Linking::barred) files_[index].nameless.may_get_a_name = false;
  if (linking == Linking::unknown && !reachable) unknown_linking_ = path;
  const bool needs_a_name =
      kind == FileKind::unlinked && (flags & O_NOFOLLOW) != 0 && files_[index].nameless.flags == 0;
  if (is_from_tmpfile(flags) || needs_a_name) files_[index].nameless.flags = flags;
  if (kind == FileKind::memfd) {
    files_[index].seals =
        std::max(0, fcntl(FERRY_TRY(open_file(source, O_RDONLY)).get(), F_GET_SEALS));
  }
  return index;
}

bool FileTable::has_open_memfd(std::uint64_t inode) const {
  return std::ranges::any_of(files_, [&](const File& file) {
    return file.kind == FileKind::memfd && file.stamp.inode == inode;
  });
}

Result<std::optional<FileIndex>> FileTable::add_nameless(const Mapped& mapped) {
  for (FileIndex index = 0; index < files_.size(); ++index) {
    if (files_[index].path != mapped.path || files_[index].stamp.inode != mapped.inode) continue;
    if (files_[index].kind == FileKind::shared_memory) break;
    files_[index].written |= mapped.written;
    return index;
  }
  if (mapped.written && may_have_another_name(pid_, mapped.path, mapped.device)) {
    return fail("it writes to a mapping of {}, which may have another name by now", mapped.path);
  }
  return std::nullopt;
}

Result<std::optional<FileIndex>> FileTable::add_mapped(Mapped mapped) {
  mapped.path = present_name(pid_, mapped.path, mapped.device, mapped.inode);
  if (is_unlinked(mapped.path) || !mapped.path.starts_with('/')) return add_nameless(mapped);
  const std::optional<FileIndex> index = add_by_path(mapped.path);
  // Another machine may have replaced or removed it, unknown to this kernel.
  if (!index || FERRY_TRY(is_replacement(*index, mapped.inode))) {
    if (!mapped.shared) return std::nullopt;
    if (mapped.path.starts_with("/dev/"))
      return fail("it has mapped {}", describe_device(mapped.path));
    return fail("it has mapped {}, which is no longer there", mapped.path);
  }
  if (files_[*index].stamp.inode != mapped.inode && !is_on_overlay(sources_[*index]))
    return fail_transient("{} was replaced while ferry looked at it", mapped.path);
  files_[*index].written |= mapped.written;
  files_[*index].executed |= mapped.executed;
  files_[*index].mapped_shared |= mapped.shared;
  return index;
}

FileIndex FileTable::add_shared_memory(const Mapped& mapped, std::uint64_t size) {
  struct stat status{};
  status.st_dev = mapped.device;
  status.st_ino = mapped.inode;
  status.st_mode = 0600;
  const FileIndex index = add(mapped.path, FileKind::shared_memory, status, "");
  files_[index].deleted = deleted_inode_of(mapped);
  memory_users_[index].insert(mapped.pid);
  files_[index].stamp.size = std::max(files_[index].stamp.size, size);
  files_[index].written |= mapped.written;
  return index;
}

FileIndex FileTable::add_stand_in(const Mapped& mapped, std::uint64_t size) {
  const auto [known, is_new] =
      stand_ins_.try_emplace({mapped.path, {mapped.device, mapped.inode}}, files_.size());
  if (is_new) {
    const std::string path =
        mapped.path.starts_with("/memfd:") ? mapped.path : "/memfd:" + mapped.path;
    files_.push_back({.path = path, .kind = FileKind::stand_in});
    files_.back().deleted = deleted_inode_of(mapped);
    sources_.emplace_back();
  }
  Stamp& stamp = files_[known->second].stamp;
  stamp.size = std::max(stamp.size, size);
  return known->second;
}

void FileTable::keep_on_disk(FileIndex index, const Mapped& mapped, std::uint64_t offset,
                             std::uint64_t size) {
  File& file = files_[index];
  if (!travels_as_pages(file)) return;
  file.path = mapped.path;
  file.parts_on_disk.push_back({offset, size});
  file.usage = {std::min(file.stamp.size, file.usage.bytes + size), 1};
  file.nameless.may_get_a_name = false;
}

FileIndex FileTable::add_claimed(File file) {
  const FileIndex index = std::ranges::find(files_, file.claim, &File::claim) - files_.begin();
  if (index == files_.size()) files_.push_back(std::move(file));
  sources_.resize(files_.size());
  return index;
}

Result<> FileTable::check_nameless(const AcceptedLosses& accepted) const {
  if (!unknown_linking_.empty()) {
    FERRY_TRY(accepted.check(Loss::nameless_files,
                             "it has made {} with O_TMPFILE by a raw system call, so ferry cannot "
                             "tell whether linkat may name it",
                             unknown_linking_));
  }
  for (const auto& [index, users] : memory_users_) {
    const File& file = files_[index];
    const auto is_its_stand_in = [&](const auto& each) {
      return each.first.second == Inode{file.device, file.stamp.inode};
    };
    if (!file.written || std::ranges::none_of(stand_ins_, is_its_stand_in)) continue;
    FERRY_TRY(accepted.check(Loss::deleted_mappings,
                             "it has a private and a shared mapping of {}, whose file is gone, so "
                             "that the first would not show later writes to the second",
                             file.path));
  }
  return {};
}

Result<> FileTable::add_directory(const std::string& path, const std::string& link, bool working,
                                  bool listing) {
  struct stat status{};
  if (stat(link.c_str(), &status) != 0) return fail_errno("cannot reach {}", path);
  auto held = std::ranges::find(directories_, path, [](auto& each) { return each.file.path; });
  if (held == directories_.end()) {
    held = directories_.insert(held, {{.path = path,
                                       .stamp = stamp_of(status),
                                       .device = status.st_dev,
                                       .networked = is_networked(link)}});
  }
  if (!is_same_inode(held->file, status)) return fail("it holds two directories named {}", path);
  held->working |= working;
  held->listing |= listing;
  return {};
}

std::optional<FileIndex> FileTable::find(const std::string& path) const {
  const auto known = std::ranges::find(files_, path, &File::path);
  if (known == files_.end()) return std::nullopt;
  return known - files_.begin();
}

Result<std::vector<File>> FileTable::describe() const {
  FERRY_TRY(all_readable_);
  std::vector<File> files = files_;
  for (FileIndex index = 0; index < files.size(); ++index) {
    File& file = files[index];
    struct stat status{};
    const bool may_travel = file.kind == FileKind::unlinked || file.kind == FileKind::memfd;
    if (may_travel && !file.networked && stat(sources_[index].c_str(), &status) == 0)
      FERRY_TRY(add_details(file, sources_[index], status));
    if (file.kind != FileKind::named || file.written) continue;
    // A file server would keep a file that the running process removes while ferry reads it.
    if (file.executed || (!file.networked && file.stamp.size <= digested_bytes_max))
      file.digest = FERRY_TRY(file_digest(sources_[index]));
  }
  return files;
}

Result<> FileTable::check_separable(HostSurvey& host, const AcceptedLosses& accepted,
                                    bool is_stopped) const {
  std::vector<File> bound;
  std::ranges::copy_if(files_, std::back_inserter(bound), is_shared_only_within_host);
  return check_unshared(pid_, bound, Travel::with_rank, host, accepted, is_stopped);
}

Result<> FileTable::sync(WriteErrors& errors, const AcceptedLosses& accepted) const {
  for (FileIndex index = 0; index < files_.size(); ++index) {
    const File& file = files_[index];
    if (!file.written || travels_as_pages(file)) continue;
    const Result<Fd> source = open_source(index, file.networked ? O_WRONLY : O_RDONLY);
    if (source) errors.sync(file, source->get());
    if (!source && file.networked && file.kind == FileKind::named)
      return tl::unexpected(source.error());
  }
  return errors.check(files_, accepted);
}

Result<> FileTable::send(Stream& stream, const std::vector<FileIndex>& wanted,
                         const AcceptedLosses& accepted) const {
  for (const FileIndex index : wanted) {
    if (index >= files_.size()) return fail("the destination asks for a file that is not listed");
    const Fd source = FERRY_TRY(open_source(index, O_RDONLY));
    FERRY_TRY(send_contents(stream, source.get(), files_[index], accepted));
  }
  return {};
}

// O_NONBLOCK, since a named pipe may have taken the file's place.
Result<Fd> FileTable::open_source(FileIndex index, int flags) const {
  Result<Fd> source = open_file(sources_[index], flags | O_NONBLOCK);
  if (!source && !is_missing(source)) return source;
  struct stat status{};
  if (source && fstat(source->get(), &status) == 0 && is_same_inode(files_[index], status))
    return source;
  return fail_transient("{} was renamed or replaced during the move", files_[index].path);
}

Result<> FileTable::check_unchanged(const FileRequest& request) const {
  struct stat now{};
  for (const auto* indexes : {&request.wanted, &request.matched}) {
    for (const FileIndex index : *indexes) {
      if (index >= files_.size()) return fail("the destination names a file that is not listed");
      const File& file = files_[index];
      if (stat(sources_[index].c_str(), &now) != 0 || stamp_of(now) != file.stamp)
        return fail_transient("{} was written, renamed or replaced during the move", file.path);
    }
  }
  for (const auto& [index, digest] : request.unverified) {
    if (index >= files_.size()) return fail("the destination names a file that is not listed");
    if (FERRY_TRY(file_digest(sources_[index])) != digest) return different_file(files_[index]);
  }
  for (const auto& [file, working, listing] : directories_) {
    if (stat(seen_by(pid_, file.path).c_str(), &now) != 0 || !is_same_inode(file, now))
      return fail_transient("the directory {} was renamed or replaced during the move", file.path);
  }
  return {};
}

}  // namespace ferry::image
