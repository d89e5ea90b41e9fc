#include "image/home/apply.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>
#include <ranges>

#include "base/hang_watch.h"
#include "base/log.h"
#include "image/files/file.h"
#include "image/files/file_flags.h"
#include "image/home/open_way.h"
#include "image/home/own_copies.h"
#include "image/home/rewrite.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::home {
namespace {

using local::call_below;
using local::directory_of;
using local::open_below;
using Kind = Step::Kind;

local::Status status_of(int place) {
  return local::status_at(place, "").value_or(local::Status());
}

// Always the same name, so that the next return clears what a loss of power has left.
std::string spare_name() {
  return fmt::format("{}next-{:016x}", local::store_prefix, 0);
}

// What this node does not allow, such as a group that the user is not in, is left out, and the
// mode then gives nobody more than before.
Result<> set_rights(int place, const Properties& properties, const std::string& name) {
  Metadata wanted = FERRY_TRY(local::metadata_at(place));
  // Attributes need the right to write.
  if (properties.attributes) chmod(path_to(place).c_str(), wanted.mode | S_IRUSR | S_IWUSR);
  wanted.mode = properties.mode.value_or(wanted.mode) & ALLPERMS;
  wanted.owner = properties.owner.value_or(wanted.owner);
  wanted.group = properties.group.value_or(wanted.group);
  if (properties.attributes) {
    wanted.attributes = properties.attributes->attributes;
    wanted.flags = properties.attributes->flags;
    wanted.label = properties.attributes->label;
  }
  const AcceptedLosses none;
  std::set<std::string> warnings;
  FERRY_TRY(apply_metadata({path_to(place), name}, wanted, {none, warnings}));
  for (const std::string& warning : warnings) log_warning("files: {}", warning);
  return {};
}

// What a rewrite takes from the group and from others, they lose before its first byte.
Properties narrowed_first(const Step& step) {
  if (!step.seen || !step.properties.mode) return {};
  const std::uint32_t taken = step.seen->mode & ~*step.properties.mode & (S_IRWXG | S_IRWXO);
  return taken == 0 ? Properties() : Properties{step.seen->mode & ~taken};
}

// Whoever may write a file may set these.
Result<> set_user_attributes(int place, const Metadata& wanted, const std::string& shown) {
  const Metadata present = FERRY_TRY(local::metadata_at(place));
  const std::string path = path_to(place);
  for (const auto& [name, value] : present.attributes) {
    if (name.starts_with("user.") &&
        std::ranges::count(wanted.attributes, name, &ExtendedAttribute::name) == 0 &&
        removexattr(path.c_str(), name.c_str()) != 0)
      return fail_errno("cannot remove the attribute {} from {}", name, shown);
  }
  for (const auto& [name, value] : wanted.attributes) {
    if (name.starts_with("user.") &&
        setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0)
      log_warning("files: cannot give {} its attribute {}: {}", shown, name, std::strerror(errno));
  }
  return {};
}

}  // namespace

Result<> Applier::use_files_in(const std::string& directory, const Staging& staging) {
  files_ = FERRY_TRY(local::open_guarded(directory, O_PATH | O_DIRECTORY));
  are_files_staged_ = is_within(directory, staging.files());
  staged_ = staging.files();
  staging_ = FERRY_TRY(local::open_guarded(staging.directory(), O_PATH | O_DIRECTORY));
  return {};
}

void Applier::take(const Step& step) {
  if (!is_barred(step.path) && !(step.moved && is_barred(step.source))) {
    const Result<> taken = try_step(step);
    if (taken) return;
    if (outcome_) outcome_ = taken;
  }
  failed_.insert(step.path);
  if (step.kind == Kind::rename || step.kind == Kind::copy) failed_.insert(step.source);
}

bool Applier::is_barred(const std::string& path) const {
  return !failed_.empty() && path != "." &&
         (failed_.contains(path) || is_barred(directory_of(path)));
}

Result<> Applier::try_step(const Step& step) {
  FERRY_TRY(check_not_abandoned());
  const bool keeps_name = step.kind == Kind::adjust || step.kind == Kind::rewrite;
  const OpenWay way(real_.top(), directory_of(step.path), keeps_name ? X_OK : W_OK | X_OK);
  FERRY_TRY(check_as_seen(step));
  Properties at_once = step.properties;
  switch (step.kind) {
    case Kind::remove:
      return remove(step);
    case Kind::rename:
      return rename(step);
    case Kind::link:
      return link(step);
    case Kind::copy:
      return copy(step);
    case Kind::put:
      FERRY_TRY(put(step));
      break;
    case Kind::rewrite:
      FERRY_TRY(set_properties(step.path, narrowed_first(step)));
      FERRY_TRY(rewrite(step));
      break;
    case Kind::make_directory:
      FERRY_TRY(make_directory(step));
      break;
    case Kind::adjust:
      break;
  }
  if (step.path == ".") {
    last_[step.path] = at_once;
    return {};
  }
  if (at_once.restrictions != 0)
    last_[step.path].restrictions = std::exchange(at_once.restrictions, 0);
  if (at_once.modified && (!step.seen || S_ISDIR(step.seen->mode)))
    last_[step.path].modified = std::exchange(at_once.modified, std::nullopt);
  return set_properties(step.path, at_once);
}

Result<> Applier::finish() {
  for (const auto& [path, properties] : last_ | std::views::reverse) {
    if (const Result<> set = set_properties(path, properties); outcome_) outcome_ = set;
  }
  return outcome_;
}

Result<> Applier::check(bool has_worked, const char* verb, const std::string& path) const {
  if (has_worked) return {};
  const bool has_changed = errno == EEXIST || errno == ENOTEMPTY || errno == ENOENT;
  auto error = fail_errno("cannot {} {}", verb, local::joined(real_.root(), path));
  error.value().transient = has_changed;
  return error;
}

// The time of change does not count, since a step on another hard link alters it.
Result<> Applier::check_as_seen(const Step& step) const {
  if (!step.seen) return {};
  const local::Status now = real_.status_of(step.path);
  const bool sets_id = (step.properties.mode.value_or(0) & set_id_bits) != 0;
  const bool loses_nothing = (step.kind == Kind::adjust && !sets_id) || S_ISDIR(step.seen->mode);
  if (now.id.inode == step.seen->inode &&
      (loses_nothing || (now.size == step.seen->size && now.times.modified == step.seen->modified)))
    return {};
  return fail_transient("{} keeps changing", local::joined(real_.root(), step.path));
}

// A new name loses nothing, so the file may have grown since the plan, as a log does.
Result<> Applier::check_source(const Step& step) const {
  if (!step.moved || real_.status_of(step.source).id.inode == step.moved->inode) return {};
  return fail_transient("{} keeps changing", local::joined(real_.root(), step.source));
}

Result<> Applier::make_directory(const Step& step) const {
  const auto make = [&](int above, const char* name) {
    return mkdirat(above, name, step.properties.mode ? S_IRWXU : ACCESSPERMS);
  };
  return check(call_below(real_.top(), step.path, make), "make", step.path);
}

bool Applier::unlink(const std::string& path, int flags) const {
  return call_below(real_.top(), path,
                    [flags](int above, const char* name) { return unlinkat(above, name, flags); });
}

Result<> Applier::remove(const Step& step) const {
  const int flags = step.seen && S_ISDIR(step.seen->mode) ? AT_REMOVEDIR : 0;
  return check(unlink(step.path, flags), "remove", step.path);
}

Result<> Applier::rename(const Step& step) const {
  const int top = real_.top();
  const OpenWay way(top, directory_of(step.source), W_OK | X_OK);
  FERRY_TRY(check_source(step));
  // A directory has an entry for its parent.
  const OpenWay itself(top, step.source, step.moved && S_ISDIR(step.moved->mode) ? W_OK : F_OK);
  if (!step.seen && local::status_at(top, step.path))
    return fail_transient("{} keeps changing", local::joined(real_.root(), step.path));
  const Fd from = open_below(top, directory_of(step.source), O_PATH | O_DIRECTORY);
  const auto rename = [&](int above, const char* name) {
    return renameat(from.get(), last_name_of(step.source).c_str(), above, name);
  };
  return check(from && call_below(top, step.path, rename), "rename", step.source);
}

// The file first gets a name in `spare_directory`, from which one rename replaces what has its own.
Result<> Applier::give_name(int file, const Step& step, int spare_directory) const {
  const auto link_to = [&](int above, const char* name) {
    return linkat(AT_FDCWD, path_to(file).c_str(), above, name, AT_SYMLINK_FOLLOW);
  };
  if (!step.seen) return check(call_below(real_.top(), step.path, link_to), "make", step.path);
  const std::string spare = spare_name();
  const auto replace = [&](int above, const char* name) {
    if (link_to(spare_directory, spare.c_str()) != 0) return -1;
    return renameat(spare_directory, spare.c_str(), above, name);
  };
  unlinkat(spare_directory, spare.c_str(), 0);
  Result<> named = check(call_below(real_.top(), step.path, replace), "replace", step.path);
  // A rename onto another link of the same file leaves it.
  unlinkat(spare_directory, spare.c_str(), 0);
  return named;
}

Result<> Applier::link(const Step& step) const {
  const OpenWay way(real_.top(), directory_of(step.source), X_OK);
  FERRY_TRY(check_source(step));
  const Fd beside = open_below(real_.top(), directory_of(step.path), O_PATH | O_DIRECTORY);
  FERRY_TRY(check(static_cast<bool>(beside), "make", step.path));
  return give_name(open_below(real_.top(), step.source, O_PATH).get(), step, beside.get());
}

Result<> Applier::copy(const Step& step) const {
  const Fd source = open_below(real_.top(), step.source, O_PATH);
  const Fd target =
      open_below(real_.top(), step.path, O_RDONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  FERRY_TRY(check(source && target, "make", step.path));
  FERRY_TRY(rewrite_file(source.get(), target.get(), Source::must_stay,
                         local::joined(real_.root(), step.path)));
  return check(fsync(target.get()) == 0, "write out", step.path);
}

// By links, so that a store which is the source stays whole until all is durable. finish() gives
// the file its restrictions back.
Result<> Applier::put(const Step& step) {
  const OpenWay way(files_.get(), directory_of(step.source), X_OK);
  const Fd source = open_below(files_.get(), step.source, O_PATH);
  const Fd own = are_files_staged_ ? Fd() : open_own_copy(source.get(), staged_);
  if (!own && step.properties.restrictions != 0)
    local::lift_restrictions(files_.get(), step.source);
  const int file = own ? own.get() : source.get();
  if (step.properties.mode) chmod(path_to(file).c_str(), *step.properties.mode & ALLPERMS);
  Result<> named = give_name(file, step, staging_.get());
  if (named || named.error().error_number != EXDEV) return named;
  // No link leads into an XFS project or a btrfs subvolume.
  const std::uint64_t inode = status_of(source.get()).id.inode;
  if (copied_.contains(inode) && link({Kind::link, step.path, copied_[inode], step.seen}))
    return {};
  const std::string draft = local::joined(directory_of(step.path), spare_name() + "-draft");
  unlink(draft);
  named = copy_to(source.get(), step, draft).and_then([&] {
    return link({Kind::link, step.path, draft, step.seen});
  });
  unlink(draft);
  if (named) copied_[inode] = step.path;
  return named;
}

Result<> Applier::copy_to(int source, const Step& step, const std::string& path) const {
  const local::Status status = status_of(source);
  const auto make = [&](int above, const char* name) {
    return S_ISLNK(status.mode) ? symlinkat(link_target_at(source, "").c_str(), above, name)
                                : mknodat(above, name, status.type(), 0);
  };
  FERRY_TRY(check(call_below(real_.top(), path, make), "make", step.path));
  const OpenWay to_source(files_.get(), step.source, are_files_staged_ ? R_OK | W_OK : R_OK);
  if (S_ISREG(status.mode)) FERRY_TRY(rewrite({Kind::rewrite, path, step.source}));
  const Metadata metadata = FERRY_TRY(local::metadata_at(source));
  return set_properties(path,
                        {status.mode, status.times.modified, status.owner, status.group, metadata});
}

Result<> Applier::rewrite(const Step& step) const {
  const OpenWay to_target(real_.top(), step.path, R_OK | W_OK);
  const OpenWay to_source(files_.get(), step.source, are_files_staged_ ? R_OK | W_OK : R_OK);
  const Fd source = open_below(files_.get(), step.source, O_PATH);
  const Fd target = open_below(real_.top(), step.path, O_PATH);
  FERRY_TRY(check(source && target, "write", step.path));
  const bool is_spare = are_files_staged_ && status_of(source.get()).links == 1;
  return rewrite_file(source.get(), target.get(),
                      is_spare ? Source::may_be_consumed : Source::must_stay,
                      local::joined(real_.root(), step.path));
}

Result<> Applier::set_properties(const std::string& path, const Properties& properties) const {
  if (properties == Properties()) return {};
  const OpenWay way(real_.top(), directory_of(path), X_OK);
  const Fd place = open_below(real_.top(), path, O_PATH);
  FERRY_TRY(check(static_cast<bool>(place), "reach", path));
  if (properties.mode && S_ISLNK(*properties.mode)) {
    std::ignore = fchownat(place.get(), "", properties.owner.value_or(-1),
                           properties.group.value_or(-1), AT_EMPTY_PATH);
  } else if (properties.mode) {
    FERRY_TRY(set_rights(place.get(), properties, local::joined(real_.root(), path)));
  } else if (properties.attributes) {
    FERRY_TRY(set_user_attributes(place.get(), *properties.attributes,
                                  local::joined(real_.root(), path)));
  }
  if (properties.modified) {
    const std::array times{timespec{.tv_nsec = UTIME_OMIT}, to_timespec(*properties.modified)};
    const auto set = [&](int above, const char* name) {
      return utimensat(above, name, times.data(), AT_SYMLINK_NOFOLLOW);
    };
    FERRY_TRY(check(call_below(real_.top(), path, set), "set the time of", path));
  }
  return check(properties.restrictions == 0 ||
                   set_restrictions(path_to(place.get()), properties.restrictions),
               "set the flags of", path);
}

}  // namespace ferry::image::home
