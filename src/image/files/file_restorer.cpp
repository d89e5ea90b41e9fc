#include "image/files/file_restorer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "image/files/contents.h"
#include "image/files/hidden_files.h"
#include "image/files/nameless.h"
#include "image/files/notes.h"
#include "image/files/originals.h"
#include "image/files/sharers.h"
#include "image/files/sync.h"
#include "image/files/unfinished_directories.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

Result<Fd> reopen(int descriptor, int flags, const std::string& name) {
  Fd file(::open(path_to(descriptor).c_str(), flags | O_CLOEXEC));
  if (!file) return fail_errno("the destination cannot open {}", name);
  return file;
}

Result<Fd> duplicate(const Fd& file) {
  Fd same(fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
  if (!same || lseek(same.get(), 0, SEEK_SET) != 0)
    return fail_errno("cannot open a nameless file");
  return same;
}

}  // namespace

FileRestorer::~FileRestorer() {
  if (tree_) keep_directories_in_use();
  restore_target_.ask(keeper::KeepDirectories{});
}

// Keeps the new directories that another process here has started to use. A fellow arrival keeps
// its own if it commits. If it has aborted, its process may outlast its entry as an arrival.
void FileRestorer::keep_directories_in_use() {
  const std::set<std::string> created = tree_->created_paths();
  if (created.empty()) return;
  fellow_arrivals_.merge(arrivals_from(list_.local.origin));
  const std::set<std::string> unused =
      without_paths_in_use(created, scratch_inode_, {}, fellow_arrivals_);
  for (const std::string& path : created) {
    if (!unused.contains(path)) tree_->keep(path);
  }
}

Result<> FileRestorer::receive(Stream& stream, const FileList& list) {
  list_ = list;
  tree_.emplace(restore_target_.pid(), list.owners);
  const bool needs_neighbours = FERRY_TRY(check_local_sharing(list_, policy_.accepted));
  auto unshared_areas =
      FERRY_TRY(arrival_.join(list_, policy_.accepted, LocalArrival::Look::frozen));
  FERRY_TRY(receive_scratch_directory(stream));
  add_copies_of_originals(list_, *tree_, scratch_inode_);
  FERRY_TRY(check_directories_and_links(list_, *tree_));
  FERRY_TRY(check_held_directories(list_, *tree_));
  directories_.emplace(
      list_, FERRY_TRY(find_outdated_directories(list_, scratch_inode_, policy_.accepted)));
  FileRequest request = FERRY_TRY(place_all());
  FERRY_TRY(open_directories());
  fellow_arrivals_ = arrivals_from(list_.local.origin);
  request.needs_neighbours = needs_neighbours;
  if (!policy_.accepted.has(Loss::local_files)) request.unshared_areas = std::move(unshared_areas);
  request.creates_names =
      !tree_->created_paths().empty() || std::ranges::any_of(places_, [](const Place& each) {
        return each.file.kind == FileKind::named && travels(each.decision);
      });
  FERRY_TRY(send_message(stream, request));
  if (!request.unshared_areas.empty()) FERRY_TRY(arrival_.check_listing(stream, list_));
  for (const FileIndex index : request.wanted) {
    Place& place = places_[index];
    FERRY_TRY(place.file.kind == FileKind::named
                  ? receive_named(stream, place)
                  : receive_contents(stream, place.entry.descriptor.get(), place.file));
  }
  return find_stale_copies();
}

Result<> FileRestorer::receive_scratch_directory(Stream& stream) {
  const DirectoryPtr directory = FERRY_TRY(tree_->open(scratch_mount));
  scratch_inode_ = inode_of(directory->status);
  scratch_ = FERRY_TRY(receive_message<std::vector<ScratchItem>>(stream));
  SpaceNeeds needs;
  const std::string& path = identity_.scratch_path;
  needs.add(FERRY_TRY(tree_->open(path)), "", usage_of(scratch_, path));
  needs.add(nullptr, "", usage_of(scratch_, notes_directory));
  FERRY_TRY(check_room(needs));
  return receive_scratch(stream, scratch_, restore_target_.pid());
}

Result<FileRequest> FileRestorer::place_all() {
  FileRequest request;
  SpaceNeeds needs;
  for (const File& file : list_.files) {
    const Place& placed = places_.emplace_back(FERRY_TRY(place(file)));
    if (placed.decision == FileDecision::same_file) continue;
    if (placed.decision == FileDecision::unverified_copy) {
      const std::uint64_t digest = FERRY_TRY(file_digest(path_to(placed.entry.descriptor.get())));
      request.unverified.push_back({static_cast<FileIndex>(places_.size() - 1), digest});
    }
    const bool wanted = travels(placed.decision) && !placed.staged;
    auto& unwanted = placed.staged ? request.brought : request.matched;
    (wanted ? request.wanted : unwanted).push_back(places_.size() - 1);
    if (wanted) needs.add(placed.directory, "", file.usage);
  }
  FERRY_TRY(check_room(needs));
  return request;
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

Result<DirectoryPtr> FileRestorer::create_directory(const std::string& path) {
  return tree_->create(path, [this](const std::string& each) {
    restore_target_.ask(keeper::RemoveAtExit{each, true});
  });
}

Result<> FileRestorer::open_directories() {
  FERRY_TRY(directories_->create([this](const auto& path) { return create_directory(path); }));
  for (const HeldDirectory& held : list_.held_directories) {
    const std::string& path = held.file.path;
    const DirectoryPtr directory =
        FERRY_TRY(held.working ? create_directory(path) : tree_->open(path));
    FERRY_TRY(check_held_directory(held, list_, *directory));
    held_directories_[path] = directory;
  }
  directories_to_restore_ =
      FERRY_TRY(choose_directories_to_restore(list_, *tree_, policy_, exposed_));
  return {};
}

Result<FileRestorer::Place> FileRestorer::place(const File& file) {
  if (file.kind == FileKind::named) return place_named(file);
  if (file.kind != FileKind::scratch) return place_nameless(file);
  const DirectoryPtr directory = FERRY_TRY(tree_->open(parent_of(file.path)));
  return Place{file, FileDecision::same_file,
               FERRY_TRY(open_entry(*directory, base_name(file.path)))};
}

Result<FileRestorer::Place> FileRestorer::place_named(const File& file) {
  Place place{file, FileDecision::missing};
  if (const Result<DirectoryPtr> directory = tree_->open(parent_of(file.path)); directory) {
    if (auto staged = StagedFile::find(**directory, file, list_.boot_id)) {
      place.directory = FERRY_TRY(create_directory(parent_of(file.path)));
      FERRY_TRY(use_staged(place, std::move(staged)));
      return place;
    }
  }
  auto [decision, entry] = FERRY_TRY(decide(file, list_, *tree_));
  place.decision = decision;
  place.entry = std::move(entry);
  if (travels(decision)) place.directory = FERRY_TRY(create_directory(parent_of(file.path)));
  if (travels(decision) && file.link) FERRY_TRY(check_link_target(file, list_, policy_.accepted));
  if (!file.held && decision != FileDecision::unverified_copy) place.entry.descriptor.reset();
  return place;
}

Result<> FileRestorer::use_staged(Place& place, std::shared_ptr<StagedFile> staged) const {
  restore_target_.ask(keeper::RemoveAtExit{place.directory->path + "/" + staged->hidden_name()});
  place.entry = FERRY_TRY(staged->open(*place.directory));
  place.staged = std::move(staged);
  return {};
}

Result<> FileRestorer::receive_named(Stream& stream, Place& place) {
  const File& file = place.file;
  const std::string hidden = staging_name();
  restore_target_.ask(keeper::RemoveAtExit{place.directory->path + "/" + hidden});
  const auto own = std::make_shared<StagedFile>(place.directory, hidden, file, list_.boot_id);
  const struct stat status = FERRY_TRY(fill_staged(stream, place, hidden));
  const auto reserved = FERRY_TRY(StagedFile::reserve(own, status));
  FERRY_TRY(use_staged(place, reserved));
  if (place.staged != own) return {};
  // Another rank may have brought an equal file meanwhile, or another process may have taken the
  // name.
  auto [decision, entry] = FERRY_TRY(decide_by_name(file, list_, *tree_));
  if (decision == FileDecision::unverified_copy)
    return fail_transient("{} has appeared at the destination during the move", file.path);
  if (decision == FileDecision::equal_copy) place = {file, decision, std::move(entry)};
  return {};
}

Result<struct stat> FileRestorer::fill_staged(Stream& stream, const Place& place,
                                              const std::string& name) const {
  const File& file = place.file;
  const int directory = place.directory->get();
  if (file.link) {
    if (symlinkat(file.link->target.c_str(), directory, name.c_str()) != 0)
      return fail_errno("cannot store {}", file.path);
    set_times(path_to(directory) + "/" + name, file.accessed, file.stamp.modified);
    return FERRY_TRY(open_entry(*place.directory, name)).status;
  }
  const Fd copy(
      openat(directory, name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!copy || fstat(copy.get(), &status) != 0) return fail_errno("cannot store {}", file.path);
  FERRY_TRY(receive_contents(stream, copy.get(), file));
  return status;
}

// Creates the file through the process's own mounts, because linkat() works only within one mount.
Result<FileRestorer::Place> FileRestorer::place_nameless(const File& file) {
  if (auto hidden = FERRY_TRY(adopt_hidden_file(file, *tree_, policy_.accepted)))
    return Place{file, FileDecision::same_file, std::move(*hidden)};
  Place place{file, travels_as_pages(file) ? FileDecision::same_file : FileDecision::missing};
  if (file.kind == FileKind::unlinked)
    place.directory = FERRY_TRY(choose_nameless_directory(
        file, list_, *tree_, {identity_.scratch_path, identity_.scratch_is_tmpdir},
        policy_.accepted));
  NamelessFile created = FERRY_TRY(create_nameless(file, place.directory.get()));
  place.entry = std::move(created.entry);
  place.first_opened = std::move(created.first_opened);
  return place;
}

// Each copy that is found here is removed from the list. A copy on another host may have the same
// stamp, and must stay on the list.
Result<> FileRestorer::find_stale_copies() {
  std::map<std::string_view, const Place*> current;
  for (const Place& place : places_) current[place.file.path] = &place;
  std::set<std::pair<std::string, std::uint64_t>> found;
  std::vector<LeftCopy> elsewhere;
  for (const LeftCopy& copy : list_.left_copies) {
    const Place* const place = current.contains(copy.path) ? current[copy.path] : nullptr;
    const bool sought =
        place != nullptr ? place->decision != FileDecision::same_file : copy.written;
    auto stale = sought ? FERRY_TRY(StaleCopy::find(*tree_, copy)) : nullptr;
    if (!stale || !found.emplace(copy.path, copy.stamp.inode).second) {
      elsewhere.push_back(copy);
    } else if (place != nullptr && !place->staged && stamp_of(place->entry.status) == copy.stamp) {
      // The copy is used again.
      elsewhere.push_back({copy.path, place->file.stamp, place->file.written});
    } else {
      stale_copies_.push_back(std::move(stale));
      if (place != nullptr && place->staged) place->staged->replaces(stale_copies_.back());
    }
  }
  list_.left_copies = std::move(elsewhere);
  return {};
}

Result<Fd> FileRestorer::open(FileIndex index, int flags) const {
  if (index >= places_.size()) return fail("the image refers to a file that it does not list");
  return reopen(places_[index].entry.descriptor.get(), flags, places_[index].file.path);
}

// O_NOFOLLOW bars the way through /proc.
Result<Fd> FileRestorer::open_by_name(const Place& place, int flags) const {
  const std::string name = base_name(FERRY_TRY(read_link(path_to(place.entry.descriptor.get()))));
  const std::string path = seen_by(restore_target_.pid(), parent_of(place.file.path) + "/" + name);
  Fd file(::open(path.c_str(), flags | O_CLOEXEC));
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
    return duplicate(place.entry.descriptor);
  flags &= ~O_TMPFILE;
  if ((flags & O_NOFOLLOW) != 0 && (kind == FileKind::named || kind == FileKind::scratch))
    return open_by_name(place, flags);
  return open(index, flags & ~O_NOFOLLOW);
}

Result<Fd> FileRestorer::open_directory(const std::string& path, int flags) const {
  FERRY_TRY(status_of_directory(path));
  // With the slash, O_NOFOLLOW does not apply to the link in /proc.
  Fd opened(::open((path_to(held_directories_.at(path)->get()) + "/").c_str(), flags | O_CLOEXEC));
  if (!opened) return fail_errno("the destination cannot open {}", path);
  return opened;
}

bool FileRestorer::is_exclusive(FileIndex index) const {
  const File& file = places_.at(index).file;
  return file.kind == FileKind::unlinked && !is_linkable(file);
}

Result<struct stat> FileRestorer::status_of(FileIndex index) const {
  if (index >= places_.size()) return fail("the image refers to a file that it does not list");
  return places_[index].entry.status;
}

Result<struct stat> FileRestorer::status_of_directory(const std::string& path) const {
  const auto held = held_directories_.find(path);
  if (held != held_directories_.end()) return held->second->status;
  return fail("the image refers to a directory that it does not list");
}

Result<> FileRestorer::restrict_access() {
  for (const Place& place : places_) {
    if (!travels(place.decision) || place.file.link) continue;
    if (place.staged) FERRY_TRY(place.staged->sync());
    const int copy = place.entry.descriptor.get();
    const Metadata metadata = FERRY_TRY(shielded_metadata(place.file, exposed_, policy_));
    FERRY_TRY(
        apply_metadata({path_to(copy), place.file.path, place.file.written}, metadata, policy_));
    if (place.file.seals != 0 && fcntl(copy, F_ADD_SEALS, place.file.seals) != 0)
      return fail_errno("cannot seal {}", place.file.path);
  }
  return restrict_scratch(scratch_, restore_target_.pid(), policy_);
}

Result<> FileRestorer::publish() {
  for (const auto& stale : stale_copies_) FERRY_TRY(stale->hide());
  for (const Place& place : places_) {
    if (place.staged) FERRY_TRY(place.staged->publish());
  }
  FERRY_TRY(check_names());
  FERRY_TRY(directories_->remove_outdated());
  for (const std::string& path : tree_->created_paths())
    finish_directory(FERRY_TRY(tree_->open(path))->get());
  FERRY_TRY(directories_->restore(directories_to_restore_, *tree_, policy_));
  FERRY_TRY(sync_names());
  published_ = true;
  return {};
}

// Before any old copy goes, here or at the source.
Result<> FileRestorer::sync_names() const {
  std::set<std::string> changed;
  for (const std::string& path : tree_->created_paths()) changed.insert({path, parent_of(path)});
  for (const Place& place : places_) {
    if (place.staged) changed.insert(place.directory->path);
  }
  for (const auto& stale : stale_copies_) changed.insert(stale->directory());
  for (const std::string& path : directories_->outdated()) changed.insert(parent_of(path));
  return sync_directories(restore_target_.pid(), changed);
}

// A file that both hosts see is not checked. It may be renamed at any time, just as if the process
// had not moved.
Result<> FileRestorer::check_names() const {
  for (const Place& place : places_) {
    if (place.file.kind == FileKind::named && place.decision != FileDecision::same_file)
      FERRY_TRY(tree_->check_name(place.file.path, place.entry.status));
  }
  for (const HeldDirectory& held : list_.held_directories) {
    const Directory& directory = *held_directories_.at(held.file.path);
    if (!is_same_file(held.file, list_, directory.get(), directory.status))
      FERRY_TRY(tree_->check_name(held.file.path, directory.status));
  }
  return directories_->check_names(*tree_);
}

std::pair<std::vector<LeftCopy>, std::vector<LeftDirectory>> FileRestorer::keep() {
  FERRY_CHECK(published_);
  for (const std::string& path : tree_->created_paths()) tree_->keep(path);
  for (const Place& place : places_) {
    if (!place.staged) continue;
    place.staged->keep();
    list_.left_copies.push_back({place.file.path, place.file.stamp, place.file.written});
  }
  for (const auto& stale : stale_copies_) {
    if (const auto kept = stale->remove()) list_.left_copies.push_back(*kept);
  }
  return {std::move(list_.left_copies), directories_->finish()};
}

}  // namespace ferry::image
