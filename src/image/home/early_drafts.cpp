#include "image/home/early_drafts.h"

#include <fcntl.h>

#include <ranges>

#include "base/hang_watch.h"
#include "image/files/file.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::home {
namespace {

// Each may take two descriptors. More files go in several batches, and those of a larger directory
// wait in it under a hidden name.
constexpr std::size_t nameless_drafts_max = 128;

std::array<timespec, 2> times_of_copy(const OfferedFile& file) {
  return {timespec{.tv_nsec = UTIME_OMIT}, to_timespec(file.state.modified)};
}

bool make_symbolic_link(const OfferedFile& file, int directory, const std::string& name) {
  return symlinkat(file.target.c_str(), directory, name.c_str()) == 0 &&
         utimensat(directory, name.c_str(), times_of_copy(file).data(), AT_SYMLINK_NOFOLLOW) == 0;
}

bool make_at_free_name(const EarlyDraft& draft, int directory, const std::string& name) {
  if (S_ISDIR(draft.next.mode)) return mkdirat(directory, name.c_str(), S_IRWXU) == 0;
  return S_ISLNK(draft.next.mode) ? make_symbolic_link(*draft.file, directory, name)
                                  : local::link_early_draft(draft.contents.get(), directory, name);
}

}  // namespace

Result<> give_offered_properties(int descriptor, const OfferedFile& file) {
  const AcceptedLosses none;
  std::set<std::string> warnings;
  FERRY_TRY(apply_metadata({path_to(descriptor), file.path}, file.metadata, {none, warnings}));
  if (!warnings.empty()) return fail("{}", *warnings.begin());
  if (futimens(descriptor, times_of_copy(file).data()) != 0)
    return fail_errno("cannot set its time");
  return {};
}

std::size_t EarlyDrafts::count_drafts() const {
  std::size_t count = 0;
  for (const Unit& unit : units_) count += unit.drafts.size() - unit.gathered;
  return count;
}

// Two directories cannot have the hidden name at once.
Result<> EarlyDrafts::begin_unit(bool replaces) {
  if (count_drafts() >= nameless_drafts_max || (!units_.empty() && units_.back().gathered > 0))
    FERRY_TRY(publish());
  units_.push_back({replaces});
  return {};
}

Result<> EarlyDrafts::add(EarlyDraft draft) {
  units_.back().drafts.push_back(std::move(draft));
  if (count_drafts() <= nameless_drafts_max) return {};
  FERRY_TRY(publish_before(units_.size() - 1));
  Unit& unit = units_.back();
  if (count_drafts() <= nameless_drafts_max) return {};
  if (unit.gathered == 0) {
    root_.announce(*unit.drafts.front().file, {}, unit.drafts.front().next);
    FERRY_TRY(root_.save());
  }
  return gather(unit);
}

void EarlyDrafts::drop_unit() {
  if (units_.back().gathered > 0) {
    remove_hidden(units_.back());
    root_.confirm(units_.back().drafts.front().file->path);
  }
  units_.pop_back();
}

void EarlyDrafts::remove_hidden(const Unit& unit) const {
  const auto parent = root_.open_directory_of(unit.drafts.front().file->path);
  if (local::remove_tree(parent.top(), local::early_draft_name(root_.id()))) parent.finish_change();
}

Result<> EarlyDrafts::gather(Unit& unit) const {
  const std::string& top = unit.drafts.front().file->path;
  const auto parent = root_.open_directory_of(top);
  for (; unit.gathered < unit.drafts.size(); ++unit.gathered) {
    EarlyDraft& draft = unit.drafts[unit.gathered];
    const std::string hidden = local::joined(local::early_draft_name(root_.id()),
                                             local::relative_to(draft.file->path, top));
    const Fd directory = local::open_below(parent.top(), local::directory_of(hidden), O_PATH);
    if (!make_at_free_name(draft, directory.get(), last_name_of(hidden)))
      return fail_errno("cannot make {}", draft.file->path);
    draft.contents = Fd();
  }
  return parent.finish_change() ? Result<>() : fail_errno("cannot sync the directory above it");
}

Result<> EarlyDrafts::name_directory(Unit& unit, int parent) const {
  FERRY_TRY(gather(unit));
  const std::string& top = unit.drafts.front().file->path;
  const std::string hidden = local::early_draft_name(root_.id());
  for (const EarlyDraft& draft : unit.drafts | std::views::reverse) {
    if (!S_ISDIR(draft.next.mode)) continue;
    const Fd made =
        local::open_below(parent, local::joined(hidden, local::relative_to(draft.file->path, top)),
                          O_RDONLY | O_DIRECTORY);
    FERRY_TRY(give_offered_properties(made.get(), *draft.file));
    if (fsync(made.get()) != 0) return fail_errno("cannot sync it");
  }
  if (renameat2(parent, hidden.c_str(), parent, last_name_of(top).c_str(), RENAME_NOREPLACE) != 0)
    return fail_errno("cannot give it its name");
  return {};
}

// Whoever appends here meanwhile loses nothing, and the return then keeps both versions.
Result<> EarlyDrafts::extend(const EarlyDraft& draft) const {
  const Fd place = local::open_below(root_.real().top(), draft.file->path, O_PATH);
  const Fd target = FERRY_TRY(open_file(path_to(place.get()), O_WRONLY | O_APPEND | O_NONBLOCK));
  Bytes block(block_bytes_max);
  for (auto at = static_cast<off_t>(draft.here->size);;) {
    const ssize_t count = pread(draft.contents.get(), block.data(), block.size(), at);
    if (count <= 0) break;
    FERRY_TRY(write_all(target.get(), ByteView(block).first(count)));
    at += count;
  }
  if (local::status_at(target.get(), "").value_or(local::Status()).size != draft.next.size)
    return fail("it has another size than the group's");
  if (futimens(target.get(), times_of_copy(*draft.file).data()) != 0 || fsync(target.get()) != 0)
    return fail_errno("cannot append to it");
  return {};
}

Result<> EarlyDrafts::name_file(const EarlyDraft& draft, int directory) const {
  const std::string& path = draft.file->path;
  const std::string name = last_name_of(path);
  if (draft.here && (!is_untouched(root_.look(path).value_or(FileState()), draft.here) ||
                     root_.real().is_open(path, local::OpenFor::writing)))
    return fail("it has been changed there");
  if (draft.is_extension) return extend(draft);
  const std::string interim = local::early_draft_name(root_.id());
  const bool is_named =
      !draft.here ? make_at_free_name(draft, directory, name)
                  : make_at_free_name(draft, directory, interim) &&
                        renameat(directory, interim.c_str(), directory, name.c_str()) == 0;
  return is_named ? Result<>() : fail_errno("cannot give it its name");
}

Result<> EarlyDrafts::publish() {
  return publish_before(units_.size());
}

// The directories are synced only after the last name, so that the names come close together.
Result<> EarlyDrafts::publish_before(std::size_t end) {
  if (end == 0) return {};
  const auto batch = std::span(units_).first(end);
  for (const Unit& unit : batch) {
    const std::string& top = unit.drafts.front().file->path;
    if (unit.replaces && root_.has_only_idle_copies(top)) root_.withdraw(root_.names_within(top));
    for (const EarlyDraft& draft : unit.drafts) root_.announce(*draft.file, draft.here, draft.next);
  }
  FERRY_TRY(root_.save());
  at_point_("early.staged");
  std::map<std::string, local::TimedDirectory> directories;
  for (Unit& unit : batch) {
    FERRY_TRY(check_not_abandoned());
    const EarlyDraft& first = unit.drafts.front();
    const int directory = directories
                              .try_emplace(local::directory_of(first.file->path),
                                           root_.open_directory_of(first.file->path))
                              .first->second.top();
    const Result<> named =
        S_ISDIR(first.next.mode) ? name_directory(unit, directory) : name_file(first, directory);
    if (!named) remove_hidden(unit);
    for (const EarlyDraft& draft : unit.drafts) {
      root_.confirm(draft.file->path, named.has_value());
      *draft.answer = named ? Answer{Answer::Kind::taken}
                            : Answer{Answer::Kind::declined, named.error().message};
    }
  }
  for (const auto& [path, directory] : directories) {
    if (!directory.finish_change()) return fail_errno("cannot sync {}", path);
  }
  at_point_("early.named");
  units_.erase(units_.begin(), units_.begin() + std::ssize(batch));
  return {};
}

}  // namespace ferry::image::home
