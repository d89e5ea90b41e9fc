#include "image/home/apply.h"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "base/hang_watch.h"
#include "base/log.h"
#include "image/files/file.h"
#include "image/files/file_flags.h"
#include "image/home/open_way.h"
#include "image/home/rewrite.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using local::directory_of;
using local::open_below;
using Kind = Step::Kind;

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

}  // namespace

Result<> Applier::use_files_in(const std::string& directory) {
  files_ = FERRY_TRY(open_file(directory, O_PATH | O_DIRECTORY));
  are_files_staged_ = is_within(directory, staging_.files());
  return {};
}

void Applier::take(const Step& step) {
  if (!is_barred(step.path) && !(step.moved && is_barred(step.source))) {
    const Result<> taken = try_step(step);
    if (taken) return;
    if (outcome_) outcome_ = taken;
  }
  failed_.insert(step.path);
  if (step.kind == Kind::rename) failed_.insert(step.source);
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
      return link(real_.top(), step);
    case Kind::put:
      FERRY_TRY(put(step));
      break;
    case Kind::rewrite:
      FERRY_TRY(rewrite(step));
      break;
    case Kind::make_directory:
      FERRY_TRY(
          check(mkdirat(real_.top(), step.path.c_str(), at_once.mode ? S_IRWXU : ACCESSPERMS) == 0,
                "make", step.path));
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
  const bool loses_nothing = step.kind == Kind::adjust || S_ISDIR(step.seen->mode);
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

Result<> Applier::remove(const Step& step) const {
  const int flags = step.seen && S_ISDIR(step.seen->mode) ? AT_REMOVEDIR : 0;
  return check(unlinkat(real_.top(), step.path.c_str(), flags) == 0, "remove", step.path);
}

Result<> Applier::rename(const Step& step) const {
  const int top = real_.top();
  const OpenWay way(top, directory_of(step.source), W_OK | X_OK);
  FERRY_TRY(check_source(step));
  // A directory has an entry for its parent.
  const OpenWay itself(top, step.source, step.moved && S_ISDIR(step.moved->mode) ? W_OK : F_OK);
  if (!step.seen && local::status_at(top, step.path))
    return fail_transient("{} keeps changing", local::joined(real_.root(), step.path));
  return check(renameat(top, step.source.c_str(), top, step.path.c_str()) == 0, "rename",
               step.source);
}

Result<> Applier::link(int from, const Step& step) const {
  const OpenWay way(from, directory_of(step.source), X_OK);
  FERRY_TRY(check_source(step));
  const char* const source = step.source.c_str();
  if (!step.seen)
    return check(linkat(from, source, real_.top(), step.path.c_str(), 0) == 0, "make", step.path);
  const std::string spare = staging_.spare_name();
  unlink(spare.c_str());  // a rename onto another link of the same file leaves it
  return check(linkat(from, source, AT_FDCWD, spare.c_str(), 0) == 0 &&
                   renameat(AT_FDCWD, spare.c_str(), real_.top(), step.path.c_str()) == 0,
               "replace", step.path);
}

// By links, so that a store which is the source stays whole until all is durable. finish() gives
// the file its restrictions back.
Result<> Applier::put(const Step& step) const {
  if (step.properties.restrictions != 0) local::lift_restrictions(files_.get(), step.source);
  return link(files_.get(), step);
}

Result<> Applier::rewrite(const Step& step) const {
  const OpenWay to_target(real_.top(), step.path, R_OK | W_OK);
  const OpenWay to_source(files_.get(), step.source, are_files_staged_ ? R_OK | W_OK : R_OK);
  const Fd source = open_below(files_.get(), step.source, O_PATH);
  const Fd target = open_below(real_.top(), step.path, O_PATH);
  FERRY_TRY(check(source && target, "write", step.path));
  const bool is_spare =
      are_files_staged_ && local::status_at(source.get(), "").value_or(local::Status()).links == 1;
  const Result<> written = rewrite_file(source.get(), target.get(),
                                        is_spare ? Source::may_be_consumed : Source::must_stay,
                                        local::joined(real_.root(), step.path));
  // A program that runs here keeps its old text.
  return !written && written.error().error_number == ETXTBSY ? put(step) : written;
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
  }
  if (properties.modified) {
    const std::array times{timespec{.tv_nsec = UTIME_OMIT}, to_timespec(*properties.modified)};
    FERRY_TRY(check(utimensat(real_.top(), path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) == 0,
                    "set the time of", path));
  }
  return check(properties.restrictions == 0 ||
                   set_restrictions(path_to(place.get()), properties.restrictions),
               "set the flags of", path);
}

}  // namespace ferry::image::home
