#include "image/local/tree_receiver.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/files/file.h"
#include "image/files/file_flags.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/write_rights.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

// Up to here, to sync each file is quicker than to wait for all that others have written.
constexpr std::size_t separate_syncs_max = 256;

Result<Fd> make_directory(int parent, const char* name, const std::string& shown) {
  if (mkdirat(parent, name, S_IRWXU) != 0 || fchmodat(parent, name, S_IRWXU, 0) != 0)
    return fail_errno("cannot make a directory in {}", shown);
  Fd made = open_below(parent, name, O_RDONLY | O_DIRECTORY);
  if (!made) return fail_errno("cannot open a directory in {}", shown);
  return made;
}

std::vector<std::string> names_in(int parent, const std::string& path) {
  const Fd directory = open_below(parent, path, O_RDONLY | O_DIRECTORY);
  std::vector<std::string> names;
  for (Name& name : list_names(directory.get()).value_or(std::vector<Name>()))
    names.push_back(std::move(name.text));
  return names;
}

bool stays_below(const std::string& path) {
  return !path.empty() && path.front() != '/' && ('/' + path + '/').find("/../") == path.npos;
}

}  // namespace

Result<TreeReceiver> TreeReceiver::create(const std::string& directory, std::string root) {
  TreeReceiver receiver;
  receiver.directory_path_ = directory;
  receiver.root_ = std::move(root);
  receiver.directory_ = FERRY_TRY(open_guarded(directory, O_PATH | O_DIRECTORY));
  receiver.top_ = FERRY_TRY(make_directory(receiver.directory_.get(), "tree", directory));
  receiver.parked_ = FERRY_TRY(make_directory(receiver.directory_.get(), "parked", directory));
  receiver.listing_ = FERRY_TRY(receiver.probe_listing());
  return receiver;
}

Result<TreeReceiver::Listing> TreeReceiver::probe_listing() const {
  const std::vector<std::string> made{"c", "h", "a", "f", "b", "g", "e", "d"};
  for (const std::string& name : made)
    FERRY_TRY(check(mknodat(parked_.get(), name.c_str(), S_IFREG, 0) == 0, "."));
  std::vector<std::string> listed = names_in(parked_.get(), ".");
  for (const std::string& name : made) unlinkat(parked_.get(), name.c_str(), 0);
  if (listed == made) return Listing::oldest_first;
  std::ranges::reverse(listed);
  return listed == made ? Listing::newest_first : Listing::own_order;
}

Result<TreeReceiver::Changes> TreeReceiver::receive(Stream& stream, const MetadataPolicy& policy,
                                                    OnWritten on_written) {
  on_written_ = std::move(on_written);
  const WorkingAt working(root_);
  policy_ = &policy;
  const auto take = [&](const auto& next) -> Result<> {
    if constexpr (requires { next.path; }) {
      if (!stays_below(next.path)) return fail("the source has sent the path {}", next.path);
    }
    return apply(next);
  };
  for (Bytes buffer;;) {
    const ByteView bytes = FERRY_TRY(receive_block(stream, buffer));
    const auto batch = FERRY_TRY(decode<step::Batch>(bytes));
    if (batch.empty()) break;
    FERRY_TRY(check_not_abandoned());
    for (const step::Step& next : batch) FERRY_TRY(std::visit(take, next));
  }
  for (const std::string& name : names_in(parked_.get(), "."))
    FERRY_TRY(remove_tree(parked_.get(), name));
  return std::exchange(changes_, {});
}

Result<> TreeReceiver::check(bool has_worked, const std::string& path) const {
  if (has_worked) return {};
  return fail_errno("cannot store {} at the destination", joined(root_, path));
}

Result<> TreeReceiver::apply(const step::Park& park) {
  const std::string name = std::to_string(park.number);
  return check(linkat(top(), park.path.c_str(), parked_.get(), name.c_str(), 0) == 0, park.path);
}

Result<> TreeReceiver::apply(const step::Remove& remove) {
  erase_tree(copied_, remove.path);
  erase_tree(listings_, remove.path);
  listings_.erase(directory_of(remove.path));
  erase_tree(unsynced_, remove.path);
  changes_.at_source.push_back({remove.path});
  changes_.of_copies.push_back({remove.path});
  return remove_tree(top(), remove.path);
}

Result<> TreeReceiver::apply(const step::Unlock& unlock) {
  return check(fchmodat(top(), unlock.path.c_str(), S_IRWXU, 0) == 0, unlock.path);
}

// Neither the umask nor a default ACL may keep this process out.
Result<> TreeReceiver::apply(const step::Make& make) {
  const char* const path = make.path.c_str();
  if (make.type == S_IFLNK) return check(symlinkat(make.target.c_str(), top(), path) == 0, path);
  const int made = make.type == S_IFDIR ? mkdirat(top(), path, 0) : mkfifoat(top(), path, 0);
  return check(made == 0 && fchmodat(top(), path, S_IRWXU, 0) == 0, path);
}

Result<> TreeReceiver::apply(const step::Link& link) {
  const auto* const first = std::get_if<std::string>(&link.to);
  const std::string to = first != nullptr ? *first : std::to_string(std::get<1>(link.to));
  if (!stays_below(to)) return fail("the source has sent the path {}", to);
  const int from = first != nullptr ? top() : parked_.get();
  return check(linkat(from, to.c_str(), top(), link.path.c_str(), 0) == 0, link.path);
}

Result<> TreeReceiver::apply(const step::Open& open) {
  constexpr mode_t mode = S_IRUSR | S_IWUSR;
  const Status before =
      keeps_names_whole_ ? status_at(top(), open.path).value_or(Status()) : Status();
  if (!open.is_new) FERRY_TRY(check(fchmodat(top(), open.path.c_str(), mode, 0) == 0, open.path));
  open_ = open.is_new ? open_below(top(), open.path, O_WRONLY | O_CREAT | O_EXCL, mode)
                      : open_below(top(), open.path, O_RDWR);
  FERRY_TRY(check(open_ && fchmod(open_.get(), mode) == 0, open.path));
  if (S_ISREG(before.mode)) {
    old_version_ = std::make_unique<OldVersion>(FERRY_TRY(OldVersion::put_in_place_of(
        open_.get(), before, joined(directory_path_ + "/tree", open.path), open.size)));
  }
  open_path_ = open.path;
  behind_.emplace(open_.get());
  if (open.is_new) prepare_flags(open_.get(), open.flags);
  return check(ftruncate(open_.get(), static_cast<off_t>(open.size)) == 0, open.path);
}

// Where no hole can be punched, zeros do as well.
Result<> TreeReceiver::apply(const step::Clear& clear) {
  const auto [start, end] = clear.extent;
  if (fallocate(open_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, end - start) == 0)
    return {};
  FERRY_TRY(check(errno == EOPNOTSUPP, open_path_));
  return apply(step::Write{start, Bytes(end - start)});
}

Result<> TreeReceiver::apply(const step::Write& write) {
  ByteView rest = write.bytes;
  for (off_t offset = write.offset; !rest.empty();) {
    const ssize_t count = pwrite(open_.get(), rest.data(), rest.size(), offset);
    FERRY_TRY(check(count > 0, open_path_));
    offset += count;
    rest = rest.subspan(count);
  }
  if (on_written_) on_written_(open_.get(), write.offset, write.bytes);
  return check(behind_->add(write.bytes.size()), open_path_);
}

Result<> TreeReceiver::apply(const step::Reserve& reserve) {
  const auto [start, end] = reserve.extent;
  return check(
      fallocate(open_.get(), FALLOC_FL_KEEP_SIZE, start, end - start) == 0 || errno == EOPNOTSUPP,
      open_path_);
}

Result<> TreeReceiver::apply(const step::Order& order) {
  const Fd directory = open_below(top(), order.path, O_PATH | O_DIRECTORY);
  FERRY_TRY(check(static_cast<bool>(directory), order.path));
  std::vector<const CopiedFile*>& listing = listings_[order.path];
  listing.clear();
  for (const std::string& name : order.names) listing.push_back(&copied_[joined(order.path, name)]);
  return listing_ == Listing::own_order ? Result<>() : reorder(directory.get(), order);
}

// A renamed entry counts as the newest. The oldest ones that are in order already can stay.
Result<> TreeReceiver::reorder(int directory, const step::Order& order) const {
  std::vector<std::string> present = names_in(directory, ".");
  std::vector<std::string> wanted = order.names;
  if (listing_ == Listing::newest_first) {
    std::ranges::reverse(present);
    std::ranges::reverse(wanted);
  }
  auto next = wanted.begin();
  for (const std::string& name : present) {
    if (next != wanted.end() && *next == name) ++next;
  }
  const std::string aside = fmt::format("{}aside-{:016x}", store_prefix, 0);
  for (; next != wanted.end(); ++next) {
    FERRY_TRY(check(renameat(directory, next->c_str(), directory, aside.c_str()) == 0 &&
                        renameat(directory, aside.c_str(), directory, next->c_str()) == 0,
                    joined(order.path, *next)));
  }
  return {};
}

Result<> TreeReceiver::set_metadata(int file, const step::Finish& finish) const {
  const Status& source = finish.status;
  const char* const path = finish.path.c_str();
  if (S_ISLNK(source.mode)) {
    // Nothing depends on a link's owner, so a copy that cannot have it does as well.
    std::ignore = fchownat(top(), path, source.owner, source.group, AT_SYMLINK_NOFOLLOW);
  } else {
    std::set<std::string> unheard;
    const bool is_expected = finish.loss == step::Finish::Loss::is_expected;
    const MetadataTarget target{path_to(file), joined(root_, finish.path),
                                finish.loss == step::Finish::Loss::refuses};
    FERRY_TRY(apply_metadata(target, finish.metadata,
                             {policy_->accepted, is_expected ? unheard : policy_->warnings}));
    // The user may have had its rights to another's directory as a member of the group.
    if (S_ISDIR(source.mode) && source.owner != geteuid() && geteuid() != 0)
      chmod(target.path.c_str(), status_at(file, "").value_or(source).mode | S_IRWXU);
  }
  const std::array times{to_timespec(source.accessed), to_timespec(source.times.modified)};
  return check(utimensat(top(), path, times.data(), AT_SYMLINK_NOFOLLOW) == 0, path);
}

Result<> TreeReceiver::apply(const step::Finish& finish) {
  const Fd file = open_ ? std::move(open_) : open_below(top(), finish.path, O_PATH);
  FERRY_TRY(check(static_cast<bool>(file), finish.path));
  if (const std::unique_ptr<OldVersion> old = std::move(old_version_)) {
    // The time says which of two copies is the later one.
    const std::array times{timespec{.tv_nsec = UTIME_OMIT},
                           to_timespec(finish.status.times.modified)};
    FERRY_TRY(check(futimens(file.get(), times.data()) == 0, finish.path));
    FERRY_TRY(old->give_way_to(file.get()));
  }
  FERRY_TRY(set_metadata(file.get(), finish));
  const std::optional<Status> copy = status_at(file.get(), "");
  if (!copy) return check(false, finish.path);
  const Metadata metadata = FERRY_TRY(metadata_at(file.get()));
  FileState at_source = state_of(finish.status, finish.metadata, finish.contents_digest);
  at_source.inode = finish.original.inode;
  at_source.born = finish.original.born;
  changes_.at_source.push_back({finish.path, at_source});
  changes_.of_copies.push_back({finish.path, state_of(*copy, metadata, finish.contents_digest)});
  copied_[finish.path] = {finish.status.id, finish.status.times, copy->id, copy->times.modified,
                          joined(root_, finish.path)};
  copied_[finish.path].denial =
      denial_for_copy(denial_of(finish.status, finish.metadata), copy->times);
  // A named pipe must not be opened. It is synced with its directory.
  if (unsynced_.size() <= separate_syncs_max)
    unsynced_.insert(S_ISFIFO(copy->mode) ? directory_of(finish.path) : finish.path);
  has_synced_ &= unsynced_.size() <= separate_syncs_max &&
                 joined(directory_path_ + "/tree", finish.path).size() < PATH_MAX;
  return {};
}

// The descriptor is older than every write, so its sync reports an error that another has seen.
Result<> TreeReceiver::sync(const std::vector<std::string>& others) {
  const WorkingAt working(root_);
  const std::string tree = directory_path_ + "/tree";
  if (!has_synced_) {
    FERRY_TRY(sync_mount_points({tree}));
    FERRY_TRY(check(syncfs(top()) == 0, "."));
  } else if (!unsynced_.empty()) {
    // The store's own directory cannot be opened, and has no new name.
    if (unsynced_.erase(".") > 0) FERRY_TRY(check(fsync(top()) == 0, "."));
    std::set<std::string> paths;
    for (const std::string& path : unsynced_) paths.insert(joined(tree, path));
    FERRY_TRY(sync_files(paths));
    for (const std::string& path : others) FERRY_TRY(sync_file(path, path));
  }
  has_synced_ = true;
  unsynced_.clear();
  return {};
}

void TreeReceiver::add_copied_files(std::vector<CopiedFile>& files) const {
  files.reserve(files.size() + copied_.size());
  if (copied_.contains(".")) files.emplace_back(copied_.at(".")).is_top = true;
  for (const auto& [path, listing] : listings_) {
    for (const CopiedFile* const file : listing) files.push_back(*file);
  }
}

}  // namespace ferry::image::local
