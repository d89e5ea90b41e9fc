#include "image/files/file_restorer.h"

#include <fcntl.h>
#include <unistd.h>

#include <mutex>

#include "image/files/contents.h"
#include "image/files/hidden_files.h"
#include "image/files/nameless.h"
#include "image/files/notes.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// A process keeps a file open after its mode has come to forbid that, and a carried copy already
// has that mode. So its owner gets the rights for a moment. Ranks that share the copy take turns.
Fd open_whatever_its_mode(const std::string& path, int flags, const File& file, int descriptor) {
  Fd opened(::open(path.c_str(), flags | O_CLOEXEC));
  if (opened || errno != EACCES || !file.carried) return opened;
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const std::string copy = path_to(descriptor);
  struct stat status{};
  if (fstat(descriptor, &status) != 0 ||
      chmod(copy.c_str(), status.st_mode | S_IRUSR | S_IWUSR) != 0)
    return {};
  opened.reset(::open(path.c_str(), flags | O_CLOEXEC));
  return chmod(copy.c_str(), status.st_mode) == 0 ? std::move(opened) : Fd();
}

Result<Fd> duplicate(const Fd& file) {
  Fd same(fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
  if (!same || lseek(same.get(), 0, SEEK_SET) != 0)
    return fail_errno("cannot open a nameless file");
  return same;
}

}  // namespace

Result<> FileRestorer::receive(Stream& stream, const FileList& list) {
  list_ = list;
  tree_.emplace(restore_target_.pid(), list.owners);
  FERRY_TRY(check_served(list.served, list.boot_id, policy_.accepted, Look::frozen));
  FERRY_TRY(receive_scratch_directory(stream));
  for (const HeldDirectory& held : list.held_directories) {
    const DirectoryPtr here = FERRY_TRY(open_held_directory(held, list, *tree_));
    const bool is_same = is_same_file(held.file, list.boot_id, here->get(), here->status);
    held_directories_[held.file.path] = {
        .decision = is_same ? FileDecision::same_file : FileDecision::equal_copy,
        .entry = {.status = here->status},
        .held = {FERRY_TRY(open_file(path_to(here->get()), O_PATH)), here->status,
                 restore_target_.pid()}};
  }
  const FileRequest request = FERRY_TRY(place_all());
  FERRY_TRY(send_message(stream, request));
  for (const FileIndex index : request.wanted)
    FERRY_TRY(
        receive_contents(stream, places_[index].held.get().value()->get(), places_[index].file));
  return {};
}

Result<> FileRestorer::add_removed_directory(const std::string& path) {
  if (held_directories_.contains(path)) return {};
  const Fd parent = FERRY_TRY(open_directory(parent_of(path), O_PATH));
  DirectoryEntry made = FERRY_TRY(create_removed_directory(parent, path));
  held_directories_[path] = {.entry = {.status = made.status},
                             .held = HeldFile(std::move(made.descriptor))};
  return {};
}

Result<> FileRestorer::receive_scratch_directory(Stream& stream) {
  scratch_ = FERRY_TRY(receive_message<std::vector<ScratchItem>>(stream));
  SpaceNeeds needs;
  const std::string& path = identity_.scratch_path;
  needs.add(FERRY_TRY(tree_->open(path)), usage_of(scratch_, path));
  needs.add(nullptr, usage_of(scratch_, notes_directory));
  FERRY_TRY(check_room(needs));
  return receive_scratch(stream, scratch_, restore_target_.pid());
}

Result<FileRequest> FileRestorer::place_all() {
  FileRequest request;
  SpaceNeeds needs;
  for (FileIndex index = 0; index < list_.files.size(); ++index) {
    Place& placed = places_.emplace_back(FERRY_TRY(place(list_.files[index])));
    switch (placed.decision) {
      case FileDecision::same_file:
        if (!placed.file.parts_on_disk.empty()) needs.add(placed.directory, placed.file.usage);
        break;
      case FileDecision::unverified_copy:
        request.unverified.push_back(
            {index, FERRY_TRY(file_digest(path_to(placed.entry.descriptor.get())))});
        [[fallthrough]];
      case FileDecision::equal_copy:
        request.matched.push_back(index);
        break;
      case FileDecision::nameless:
        request.wanted.push_back(index);
        needs.add(placed.directory, placed.file.usage);
    }
    Fd& opened = placed.entry.descriptor;
    placed.held = placed.file.kind == FileKind::named
                      ? HeldFile(std::move(opened), placed.entry.status, restore_target_.pid())
                      : HeldFile(std::move(opened));
  }
  tree_->close_all_but_above("");
  FERRY_TRY(check_room(needs));
  for (const Place& place : places_) FERRY_TRY(reserve_mapped_parts(place));
  return request;
}

// The program may have reserved their blocks, and a store into a hole on a full disk is a SIGBUS.
Result<> FileRestorer::reserve_mapped_parts(const Place& place) {
  for (const auto& [offset, size] : place.file.parts_on_disk) {
    if (fallocate(FERRY_TRY(place.held.get())->get(), FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(offset), static_cast<off_t>(size)) != 0 &&
        errno != EOPNOTSUPP)
      return fail_errno("cannot reserve room for {}", place.file.path);
  }
  return {};
}

// The files may have grown since their room was booked. Killing the new process does not free the
// memory of a file, so the kernel would kill other processes too.
Result<> FileRestorer::check_room(const SpaceNeeds& needs) const {
  const std::uint64_t bytes = FERRY_TRY(needs.check());
  const std::uint64_t free = bytes > 0 && free_memory_ ? free_memory_() : bytes;
  if (bytes <= free) return {};
  return fail("too little memory: its files in memory need {} MiB, and {} MiB are free",
              bytes / mebibyte, free / mebibyte);
}

Result<FileRestorer::Place> FileRestorer::place(const File& file) {
  if (file.kind == FileKind::claimed) return Place{file};
  const bool is_named = file.kind == FileKind::named;
  if (!is_named && file.kind != FileKind::scratch) return place_nameless(file);
  if (is_named && !file.carried) {
    auto [decision, entry] = FERRY_TRY(decide(file, list_, *tree_));
    return Place{file, decision, std::move(entry)};
  }
  const DirectoryPtr directory = FERRY_TRY(tree_->open(parent_of(file.path)));
  return Place{file, is_named ? FileDecision::equal_copy : FileDecision::same_file,
               FERRY_TRY(open_entry(*directory, last_name_of(file.path)))};
}

// Creates the file through the process's own mounts, because linkat() works only within one mount.
Result<FileRestorer::Place> FileRestorer::place_nameless(const File& file) {
  if (auto hidden = FERRY_TRY(adopt_hidden_file(file, *tree_, policy_.accepted))) {
    Place place{file, FileDecision::same_file, std::move(hidden->entry)};
    place.first_opened = std::move(hidden->first_opened);
    return place;
  }
  Place place{file, travels_as_pages(file) ? FileDecision::same_file : FileDecision::nameless};
  if (is_nameless_in_directory(file))
    place.directory = FERRY_TRY(
        choose_nameless_directory(file, list_, *tree_, identity_.scratch_path, policy_.accepted));
  NamelessFile created = FERRY_TRY(create_nameless(file, place.directory.get()));
  place.entry = std::move(created.entry);
  place.first_opened = std::move(created.first_opened);
  return place;
}

Result<Fd> FileRestorer::open(FileIndex index, int flags) const {
  if (index >= places_.size()) return fail("the image refers to a file that it does not list");
  const Place& place = places_[index];
  if (place.file.kind == FileKind::claimed) return open_claimed(place.file.claim, flags);
  const auto held = FERRY_TRY(place.held.get());
  Fd file = open_whatever_its_mode(path_to(held->get()), flags, place.file, held->get());
  if (!file) return fail_errno("the destination cannot open {}", place.file.path);
  return file;
}

// O_NOFOLLOW bars the way through /proc.
Result<Fd> FileRestorer::open_by_name(const Place& place, int flags) const {
  const auto held = FERRY_TRY(place.held.get());
  const std::string name = last_name_of(FERRY_TRY(read_link(path_to(held->get()))));
  const std::string path = seen_by(restore_target_.pid(), parent_of(place.file.path) + "/" + name);
  Fd file = open_whatever_its_mode(path, flags, place.file, held->get());
  if (!file && errno != ENOENT)
    return fail_errno("the destination cannot open {}", place.file.path);
  struct stat status{};
  if (file && fstat(file.get(), &status) == 0 && inode_of(status) == inode_of(place.entry.status))
    return file;
  return fail_transient("{} was replaced at the destination during the move", place.file.path);
}

Result<Fd> FileRestorer::open_descriptor(FileIndex index, int flags, bool is_first_writer) const {
  if (index >= places_.size()) return fail("the image refers to a file that it does not list");
  const Place& place = places_[index];
  const FileKind kind = place.file.kind;
  if (place.first_opened && is_opened_first(place.file, flags))
    return std::move(place.first_opened);
  if (kind == FileKind::memfd && is_first_writer && (flags & O_SYNC) == 0)
    return duplicate(*FERRY_TRY(place.held.get()));
  flags &= ~O_TMPFILE;
  if ((flags & O_NOFOLLOW) != 0 && (kind == FileKind::named || kind == FileKind::scratch))
    return open_by_name(place, flags);
  return open(index, flags & ~O_NOFOLLOW);
}

Result<Fd> FileRestorer::open_directory(const std::string& path, int flags) const {
  FERRY_TRY(status_of_directory(path));
  const auto held = FERRY_TRY(held_directories_.at(path).held.get());
  // With the slash, O_NOFOLLOW does not apply to the link in /proc.
  Fd opened(::open((path_to(held->get()) + "/").c_str(), flags | O_CLOEXEC));
  if (!opened) return fail_errno("the destination cannot open {}", path);
  return opened;
}

bool FileRestorer::is_exclusive(FileIndex index) const {
  const File& file = places_.at(index).file;
  return file.kind == FileKind::unlinked && !is_linkable(file);
}

Result<struct stat> FileRestorer::status_of(FileIndex index) const {
  if (index >= places_.size()) return fail("the image refers to a file that it does not list");
  struct stat status = places_[index].entry.status;
  if (places_[index].file.kind == FileKind::claimed)
    fstat(FERRY_TRY(open(index, O_RDONLY)).get(), &status);
  return status;
}

Result<struct stat> FileRestorer::status_of_directory(const std::string& path) const {
  const auto held = held_directories_.find(path);
  if (held != held_directories_.end()) return held->second.entry.status;
  return fail("the image refers to a directory that it does not list");
}

Result<> FileRestorer::restrict_access() {
  for (const Place& place : places_) {
    if (place.decision != FileDecision::nameless) continue;
    const int copy = FERRY_TRY(place.held.get())->get();
    FERRY_TRY(apply_metadata({path_to(copy), place.file.path, place.file.written},
                             place.file.metadata, policy_));
    if (place.file.seals != 0 && fcntl(copy, F_ADD_SEALS, place.file.seals) != 0)
      return fail_errno("cannot seal {}", place.file.path);
  }
  return restrict_scratch(scratch_, restore_target_.pid(), policy_);
}

// A file that both hosts see is not checked. It may be renamed at any time, just as if the process
// had not moved.
Result<> FileRestorer::check_names() const {
  for (const Place& place : places_) {
    if (place.file.kind == FileKind::named && place.decision != FileDecision::same_file)
      FERRY_TRY(tree_->check_name(place.file.path, place.entry.status));
  }
  for (const auto& [path, held] : held_directories_) {
    if (held.decision != FileDecision::same_file)
      FERRY_TRY(tree_->check_name(path, held.entry.status));
  }
  return {};
}

}  // namespace ferry::image
