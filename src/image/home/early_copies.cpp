#include "image/home/early_copies.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <ranges>

#include "base/hang_watch.h"
#include "base/log.h"
#include "image/files/file.h"
#include "image/home/early_offer.h"
#include "image/home/planning.h"
#include "image/local/early_list.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::home {
namespace {

using local::directory_of;
using local::EarlyCopy;
using local::OpenFor;

// The return needs room for a later version beside each copy, and the script needs some too.
constexpr std::uint64_t free_bytes_per_early_byte = 3;

Result<FileState> state_of_open(int file, const std::string& name) {
  const std::optional<local::Status> status = local::status_at(file, "");
  if (!status) return fail_errno("cannot read {}", name);
  return local::read_state_at(file, *status, name);
}

// Rights that the copy cannot get here wait for the return, and so does the file.
Result<> give_rights(int file, const OfferedFile& offered) {
  const AcceptedLosses none;
  std::set<std::string> warnings;
  FERRY_TRY(apply_metadata({path_to(file), offered.path}, offered.metadata, {none, warnings}));
  return warnings.empty() ? Result<>() : fail("{}", *warnings.begin());
}

bool set_time_of_modification(int file, Duration modified) {
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, to_timespec(modified)};
  return futimens(file, times.data()) == 0;
}

// The copies of one job in one root. A file's version is on the list before it gets its name.
class EarlyRoot {
 public:
  EarlyRoot(RealFiles real, local::MarkId id, const local::EarlyList& list)
      : real_(std::move(real)), id_(id), generation_(list.generation) {
    for (const EarlyCopy& copy : list.copies) copies_[copy.path] = copy;
  }

  Result<std::vector<std::string>> take(std::uint32_t generation, Stream& stream,
                                        const std::function<void(std::string_view)>& at_point) {
    if (generation < std::exchange(generation_, generation)) return fail("a later store has sent");
    const auto offer = FERRY_TRY(receive_each<OfferedFile>(stream));
    FERRY_TRY(send_each(stream, new_names()));
    withdraw(FERRY_TRY(receive_each<std::string>(stream)));
    // A copy that is on the list and has no name looks like one that the script has removed.
    if (std::exchange(has_changed_, false)) FERRY_TRY(save());
    for (std::uint64_t index = 0; index < offer.size(); ++index) {
      const OfferedFile& file = offer[index];
      if (!stays_below_root(file.path)) return fail("'{}' leads out of its root", file.path);
      if (file.path != "." && !directories_.contains(directory_of(file.path))) continue;
      if (S_ISDIR(file.state.mode)) {
        consider_directory(file);
      } else {
        FERRY_TRY(consider(file, index, stream));
      }
    }
    FERRY_TRY(send_message(stream, std::optional<std::uint64_t>()));
    for (const OfferedFile* directory : new_directories_) make_directory(*directory);
    if (!staged_.empty()) {
      FERRY_TRY(save());
      at_point("early.staged");
      for (const Staged& each : staged_) give_name(each);
      at_point("early.named");
    }
    if (has_changed_) FERRY_TRY(save());
    return taken_;
  }

  std::vector<std::string> new_names() const {
    std::vector<std::string> paths;
    for (const auto& [path, copy] : copies_) {
      if (copy.is_new) paths.push_back(path);
    }
    return paths;
  }

  // The paths are sorted. A copy that somebody has changed, or has open, waits for the return.
  void withdraw(const std::vector<std::string>& paths) {
    for (const std::string& path : paths | std::views::reverse) {
      const auto copy = copies_.find(path);
      if (copy == copies_.end() || !copy->second.is_new) continue;
      if (const std::optional<FileState> here = look(path)) {
        const bool is_file = !S_ISDIR(here->mode);
        const auto directory = open_directory_of(path);
        if (known_version(path, *here) == nullptr ||
            (is_file && real_.is_open(path, OpenFor::anything)) ||
            unlinkat(directory.top(), last_name_of(path).c_str(), is_file ? 0 : AT_REMOVEDIR) !=
                0 ||
            !directory.finish_change())
          continue;
      }
      copies_.erase(copy);
      has_changed_ = true;
    }
  }

 private:
  struct Staged {
    const OfferedFile* file;
    Fd draft;
    std::optional<FileState> here;  // what had the name
    bool is_extension = false;      // of that
  };

  Result<> save() {
    local::EarlyList list{generation_};
    for (const auto& [path, copy] : copies_) list.copies.push_back(copy);
    return local::write_early_list(real_.root(), id_, list);
  }

  local::TimedDirectory open_directory_of(const std::string& path) const {
    return local::TimedDirectory(
        local::open_below(real_.top(), directory_of(path), O_RDONLY | O_DIRECTORY));
  }

  std::optional<FileState> look(const std::string& path) const {
    const Fd place = local::open_below(real_.top(), path, O_PATH);
    const std::optional<local::Status> status = local::status_at(place.get(), "");
    const Result<Metadata> metadata = local::metadata_at(place.get());
    if (!status || !metadata) return std::nullopt;
    return local::state_of(*status, *metadata, 0);
  }

  static bool is_untouched(const FileState& here, const std::optional<FileState>& known) {
    return known && looks_like(here, *known) && have_equal_rights(here, *known);
  }

  const FileState* known_version(const std::string& path, const FileState& here) const {
    const auto copy = copies_.find(path);
    if (copy == copies_.end()) return nullptr;
    for (const auto* version : {&copy->second.present, &copy->second.next}) {
      if (is_untouched(here, *version)) return &**version;
    }
    return nullptr;
  }

  void consider_directory(const OfferedFile& file) {
    const std::optional<FileState> here = look(file.path);
    if (file.left || here) {
      // One that the script has made too serves if it is open to the same people.
      if (here && (file.left ? identity_of(*here) == identity_of(*file.left) &&
                                   (here->mode & ~file.left->mode & ACCESSPERMS) == 0
                             : have_equal_rights(*here, file.state)))
        directories_.insert(file.path);
      return;
    }
    new_directories_.push_back(&file);
    directories_.insert(file.path);
  }

  // After a loss of power, one that is not on the list yet counts as the script's.
  void make_directory(const OfferedFile& file) {
    const auto parent = open_directory_of(file.path);
    const std::string name = last_name_of(file.path);
    if (!check_not_abandoned() || mkdirat(parent.top(), name.c_str(), S_IRWXU) != 0) return;
    const Fd made = local::open_below(parent.top(), name, O_RDONLY | O_DIRECTORY);
    if (give_rights(made.get(), file) &&
        set_time_of_modification(made.get(), file.state.modified)) {
      copies_[file.path] = {file.path, true, look(file.path)};
      has_changed_ = true;
    } else {
      unlinkat(parent.top(), name.c_str(), AT_REMOVEDIR);
    }
    std::ignore = parent.finish_change();
  }

  // The return gives the node's own file its new name if somebody here works with it.
  bool may_copy_renamed(const OfferedFile& file) const {
    const std::optional<FileState> old = look(file.old_path);
    if (!old || identity_of(*old) != identity_of(file.old_state))
      return copies_.contains(file.old_path);
    return is_untouched(*old, file.old_state) && is_unshared(file.old_path);
  }

  bool is_unshared(const std::string& path) const {
    return real_.status_of(path).links == 1 && !real_.is_open(path, OpenFor::anything);
  }

  bool has_room_for(std::uint64_t bytes) const {
    struct statvfs disk{};
    std::uint64_t all_bytes = bytes;
    for (const auto& [path, copy] : copies_)
      all_bytes += copy.next.value_or(copy.present.value_or(FileState())).size;
    return fstatvfs(real_.top(), &disk) == 0 &&
           disk.f_bavail * disk.f_frsize >= bytes + free_bytes_per_early_byte * all_bytes &&
           (disk.f_files == 0 || disk.f_favail > free_bytes_per_early_byte * (copies_.size() + 16));
  }

  Result<> consider(const OfferedFile& file, std::uint64_t index, Stream& stream) {
    const std::optional<FileState> here = look(file.path);
    const auto copy = copies_.find(file.path);
    const FileState* last =
        copy != copies_.end() && copy->second.present ? &*copy->second.present : nullptr;
    const FileState* base = here ? known_version(file.path, *here) : last;
    // The script may have taken that very version away.
    if (base != nullptr && base->size == file.state.size && base->modified == file.state.modified) {
      taken_.push_back(file.path);
      return {};
    }
    if (base == nullptr && here && is_untouched(*here, file.left)) base = &*file.left;
    if ((base == nullptr && (here || file.left)) || !has_room_for(file.state.size) ||
        (here && (!S_ISREG(here->mode) || here->owner != real_.user() ||
                  real_.is_open(file.path, OpenFor::writing))) ||
        (!file.old_path.empty() && !may_copy_renamed(file)))
      return {};
    FERRY_TRY(send_message(stream, std::optional(index)));
    return stage(file, here ? std::optional(*base) : std::nullopt, stream);
  }

  // A file that is still being written may only grow here, as a log does. One that the group has
  // rewritten in place keeps its inode for those who have it open, so that waits for the return.
  // So does one that a bind mount shows: if the group has come back, a rename would take the ranks'
  // own mount off it. An append would fill a file's holes.
  Result<> stage(const OfferedFile& file, const std::optional<FileState>& base, Stream& stream) {
    Fd draft = local::make_early_draft(real_.top());
    if (!draft) return fail_errno("cannot make a file in {}", real_.root());
    Bytes buffer;
    while (const auto offset = FERRY_TRY(receive_message<std::optional<off_t>>(stream))) {
      if (lseek(draft.get(), *offset, SEEK_SET) < 0)
        return fail_errno("cannot write {}", file.path);
      FERRY_TRY(write_all(draft.get(), FERRY_TRY(receive_block(stream, buffer))));
    }
    if (ftruncate(draft.get(), static_cast<off_t>(file.state.size)) != 0)
      return fail_errno("cannot write {}", file.path);
    const bool is_finished = FERRY_TRY(receive_message<bool>(stream));
    const auto reserve = [&](const Extent& extent) {
      return fallocate(draft.get(), FALLOC_FL_KEEP_SIZE, extent.start, extent.size()) == 0;
    };
    if (!std::ranges::all_of(file.reserved, reserve) || !give_rights(draft.get(), file) ||
        !set_time_of_modification(draft.get(), file.state.modified))
      return {};
    const Result<FileState> state = state_of_open(draft.get(), file.path);
    if (!state) return {};
    if (base && file.has_kept_inode && have_equal_rights(*base, *state) &&
        (is_finished || base->size > 0) && real_.status_of(file.path).links == 1 &&
        !has_holes(draft.get(), *state) && starts_with(draft.get(), *base)) {
      FileState grown = *state;
      grown.inode = base->inode;
      grown.born = base->born;
      note_staged({&file, std::move(draft), base, true}, grown);
    } else if (is_finished && (!base || !file.has_kept_inode || is_unshared(file.path)) &&
               !(base && real_.is_bound(file.path)) && fsync(draft.get()) == 0) {
      note_staged({&file, std::move(draft), base}, *state);
    }
    return {};
  }

  static bool starts_with(int file, const FileState& earlier) {
    local::Status start = local::status_at(file, "").value_or(local::Status());
    if (start.size < earlier.size) return false;
    start.size = earlier.size;
    const Result<FileState> state = local::read_state_at(file, start, "an early copy");
    return state && have_equal_contents(*state, earlier);
  }

  void note_staged(Staged staged, const FileState& next) {
    const std::string& path = staged.file->path;
    EarlyCopy& copy = copies_[path];
    copy = {path, !staged.file->left, staged.here ? staged.here : copy.present, next};
    staged_.push_back(std::move(staged));
    has_changed_ = true;
  }

  // Whoever appends here meanwhile loses nothing, and the return then keeps both versions.
  Result<> extend(const Staged& staged) const {
    const Fd place = local::open_below(real_.top(), staged.file->path, O_PATH);
    const Fd target = FERRY_TRY(open_file(path_to(place.get()), O_WRONLY | O_APPEND | O_NONBLOCK));
    Bytes block(block_bytes_max);
    for (auto at = static_cast<off_t>(staged.here->size);;) {
      const ssize_t count = pread(staged.draft.get(), block.data(), block.size(), at);
      if (count <= 0) break;
      FERRY_TRY(write_all(target.get(), ByteView(block).first(count)));
      at += count;
    }
    if (real_.status_of(staged.file->path).size != staged.file->state.size)
      return fail("it has another size than the group's");
    if (!set_time_of_modification(target.get(), staged.file->state.modified) ||
        fsync(target.get()) != 0)
      return fail_errno("cannot append to it");
    return {};
  }

  Result<> rename(const Staged& staged) const {
    const auto directory = open_directory_of(staged.file->path);
    const std::string name = last_name_of(staged.file->path);
    const int draft = staged.draft.get();
    if (!(staged.here
              ? local::replace_by_early_draft(real_.root(), id_, draft, directory.top(), name)
              : local::link_early_draft(draft, directory.top(), name)) ||
        !directory.finish_change())
      return fail_errno("cannot give it its name");
    return {};
  }

  void give_name(const Staged& staged) {
    const std::string& path = staged.file->path;
    EarlyCopy& copy = copies_.at(path);
    if (staged.here && (!is_untouched(look(path).value_or(FileState()), staged.here) ||
                        real_.is_open(path, OpenFor::writing)))
      return copy.next.reset();
    const Result<> named = check_not_abandoned().and_then(
        [&] { return staged.is_extension ? extend(staged) : rename(staged); });
    if (!named) return log_info("files: no early copy of {}: {}", path, named.error().message);
    copy.present = std::exchange(copy.next, std::nullopt);
    if (copy.present) copy.present->changed = real_.status_of(path).times.changed;
    taken_.push_back(path);
  }

  RealFiles real_;
  local::MarkId id_;
  std::uint32_t generation_;
  std::map<std::string, EarlyCopy> copies_;
  bool has_changed_ = false;
  std::set<std::string> directories_;  // of the offer, in which files may get their names
  std::vector<const OfferedFile*> new_directories_;
  std::vector<Staged> staged_;
  std::vector<std::string> taken_;
};

Result<EarlyRoot> open_early_root(const std::string& root, local::MarkId id) {
  return EarlyRoot(FERRY_TRY(RealFiles::open(root)), id,
                   FERRY_TRY(local::read_early_list(root, id)));
}

}  // namespace

Result<std::vector<std::string>> take_early_copies(
    local::MarkId id, Stream& stream, const std::function<void(std::string_view)>& at_point) {
  const auto root = FERRY_TRY(receive_message<std::string>(stream));
  const auto generation = FERRY_TRY(receive_message<std::uint32_t>(stream));
  EarlyRoot early = FERRY_TRY(open_early_root(root, id));
  return early.take(generation, stream, at_point);
}

void withdraw_early_copies(const std::string& root, local::MarkId id,
                           const std::function<bool(const std::string&)>& is_outdated) {
  Result<EarlyRoot> early = open_early_root(root, id);
  if (!early) return;
  std::vector<std::string> paths = early->new_names();
  std::erase_if(paths, std::not_fn(is_outdated));
  early->withdraw(paths);
}

}  // namespace ferry::image::home
