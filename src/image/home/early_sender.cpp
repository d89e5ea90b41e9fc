#include "image/home/early_sender.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/timeouts/home.h"
#include "image/files/file.h"
#include "image/files/reserved_space.h"
#include "image/home/planning.h"
#include "image/local/credentials.h"
#include "image/local/early_list.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/walk.h"
#include "image/proc.h"

namespace ferry::image::home {
namespace {

// Each may have a descriptor until it is sent. The others go in the next rounds.
constexpr std::size_t offered_files_max = 128;
// An offer must fit into a message.
constexpr std::size_t reserved_extents_max = 1024;
// A file is sent again no sooner than this rate allows, so that a long history takes little of the
// network.
constexpr double early_bytes_per_second = 16 * mebibyte;

// A descriptor keeps the room of a file that the ranks remove, and they may need that at once.
bool has_room_to_hold(int top, const std::vector<OfferedFile>& offer) {
  constexpr std::uint64_t free_bytes_per_held_byte = 3;
  std::uint64_t needed_bytes = 64 * mebibyte;  // the files may still grow
  for (const OfferedFile& file : offer) needed_bytes += free_bytes_per_held_byte * file.state.size;
  struct statvfs disk{};
  return fstatvfs(top, &disk) == 0 && disk.f_bavail * disk.f_frsize >= needed_bytes;
}

// A file that is not held is opened anew for each call, so no wait for the network keeps its room.
Result<Fd> open_offered(int top, const Fd& held, const OfferedFile& file) {
  const Fd named = held ? Fd() : local::open_below(top, file.path, O_PATH);
  const int place = held ? held.get() : named.get();
  const std::optional<local::Status> now = local::status_at(place, "");
  if (!now || identity_of(local::state_of(*now, {}, 0)) != identity_of(file.state))
    return fail("{} was removed or replaced before it was sent", file.path);
  if (held) return Fd(fcntl(place, F_DUPFD_CLOEXEC, 0));
  return open_file(path_to(place), O_RDONLY | O_NONBLOCK | O_NOATIME);
}

// A file that has shrunk meanwhile does not count as finished.
Result<> send_contents(Stream& stream, const std::function<Result<Fd>()>& open,
                       const FileState& offered) {
  Bytes block;
  const auto size = static_cast<off_t>(offered.size);
  for (Extent data; (data = next_extent(FERRY_TRY(open()).get(), data.end, size)).size() > 0;) {
    for (off_t at = data.start; at < data.end; at += std::ssize(block)) {
      block.assign(std::min<std::uint64_t>(data.end - at, block_bytes_max), {});
      if (pread(FERRY_TRY(open()).get(), block.data(), block.size(), at) < 0)
        return fail_errno("cannot read a file of the store");
      FERRY_TRY(send_message(stream, std::optional(at)));
      FERRY_TRY(send_block(stream, block));
    }
  }
  FERRY_TRY(send_message(stream, std::optional<off_t>()));
  const std::optional<local::Status> now = local::status_at(FERRY_TRY(open()).get(), "");
  return send_message(stream, now && looks_like(local::state_of(*now, {}, 0), offered));
}

}  // namespace

struct EarlySender::Lists {
  FileStates origin;
  FileStates baseline;
  FileStates passed;
  local::Originals originals;
  std::map<Identity, std::string> first_names;
};

// Only the user's own files go ahead.
void EarlySender::list(int directory, const std::string& path, FileStates& found) const {
  const Fd opened = local::open_below(directory, last_name_of(path), O_RDONLY | O_DIRECTORY);
  if (!opened) return;
  keep_access_time(opened.get());
  for (const auto& name : local::list_names(opened.get()).value_or(std::vector<local::Name>())) {
    const std::optional<local::Status> status = local::status_at(opened.get(), name.text);
    if (!status || local::is_own_name(name.text) || local::is_ticket_name(name.text)) continue;
    if (status->times.modified == local::late_placeholder_time ||
        std::ranges::count(stored_.record.placeholders,
                           local::Placeholder{status->id.inode, status->times.born}) > 0)
      continue;
    const bool is_own_file = S_ISREG(status->mode) && status->owner == geteuid();
    if (!is_own_file && !S_ISDIR(status->mode)) continue;
    const std::string below = local::joined(path, name.text);
    found[below] = local::state_of(*status, {}, 0);
    if (S_ISDIR(status->mode)) list(opened.get(), below, found);
  }
}

Result<bool> EarlySender::look() {
  if (!top_) {
    has_offered_ = local::has_early_copies(FERRY_TRY(local::read_ledger(stored_)));
    top_ = FERRY_TRY(local::open_guarded(stored_.tree(), O_PATH | O_DIRECTORY));
  }
  const Duration previous_look = std::exchange(last_look_, local::file_time_now());
  FileStates found{
      {".", local::state_of(local::status_at(top_.get(), "").value_or(local::Status()), {}, 0)}};
  list(top_.get(), ".", found);
  const auto is_recent = [&](const auto& entry) {
    return !local::is_before_tick_of(previous_look, entry.second.changed);
  };
  if (!std::exchange(has_waiting_files_, false) && std::ranges::none_of(found, is_recent))
    return false;
  const auto originals = FERRY_TRY(local::Originals::read(stored_));
  if (!originals) return false;
  Lists lists{FERRY_TRY(local::read_origin(stored_)),
              FERRY_TRY(local::read_states(stored_.file("baseline"))),
              FERRY_TRY(local::read_passed(stored_)), *originals};
  for (const auto& [path, state] : lists.origin) lists.first_names[identity_of(state)] = path;
  std::erase_if(sent_, [&](const auto& entry) { return !found.contains(entry.first); });
  add_changed_files(found, lists);
  directories_.clear();
  const bool may_have_lost_names = std::ranges::any_of(
      found, [&](const auto& entry) { return S_ISDIR(entry.second.mode) && is_recent(entry); });
  if (open_.empty()) offer_.clear();
  if (!has_room_to_hold(top_.get(), offer_)) {
    for (auto& [path, file] : open_) file = Fd();
  }
  return !open_.empty() || (has_offered_ && may_have_lost_names);
}

// Files go in the order of their last writes, so that a marker does not pass the data that it
// speaks for. Within one tick of the clock, the marker is the smaller file. A version that the node
// has declined keeps no others waiting.
void EarlySender::add_changed_files(const FileStates& found, const Lists& lists) {
  std::set<std::tuple<bool, Duration, std::uint64_t, std::string>> queue;
  for (const auto& [path, now] : found) {
    if (!S_ISREG(now.mode) || !is_changed(path, now, lists)) continue;
    const auto sent = sent_.find(path);
    const bool was_declined = sent != sent_.end() && looks_like(now, sent->second.offered);
    queue.emplace(was_declined, now.modified, UINT64_MAX - now.size, path);
  }
  for (const auto& [was_declined, time, smallness, path] : queue) {
    const auto sent = sent_.find(path);
    const Duration retry = was_declined ? timeouts::early_retry : Duration();
    if (open_.size() < offered_files_max &&
        (sent == sent_.end() || Clock::now() >= sent->second.next_offer + retry)) {
      add_file(path, found, lists);
      continue;
    }
    has_waiting_files_ = true;
    if (!was_declined) return;
  }
}

bool EarlySender::is_changed(const std::string& path, const FileState& now,
                             const Lists& lists) const {
  if (lists.passed.contains(path)) return false;
  if (const auto sent = sent_.find(path); sent != sent_.end())
    return !sent->second.taken || !looks_like(now, *sent->second.taken);
  const FileState* first = find(lists.baseline, path);
  return first == nullptr || first->size != now.size || first->modified != now.modified;
}

std::optional<OfferedFile> EarlySender::describe(const std::string& path, const Lists& lists) {
  const Fd place = local::open_below(top_.get(), path, O_PATH);
  const std::optional<local::Status> status = local::status_at(place.get(), "");
  const Result<Metadata> metadata = local::metadata_at(place.get());
  if (!status || !metadata || metadata->restrictions != 0) return {};
  OfferedFile file{path, local::state_of(*status, *metadata, 0), *metadata};
  if (const FileState* left = find(lists.origin, path)) file.left = *left;
  const Identity original = lists.originals.of(path, identity_of(file.state));
  file.has_kept_inode = file.left && original == identity_of(*file.left);
  if (!file.has_kept_inode && lists.first_names.contains(original)) {
    file.old_path = lists.first_names.at(original);
    file.old_state = lists.origin.at(file.old_path);
  }
  if (S_ISDIR(status->mode)) return file;
  // The node's own file must get a new name by a link, since others may have it open.
  if (!S_ISREG(status->mode) || (status->links > 1 && original)) return {};
  Fd opened = open_file(path_to(place.get()), O_RDONLY | O_NONBLOCK | O_NOATIME).value_or(Fd());
  if (!opened) return {};
  // Reserved space looks like a hole, and the return would not give it to an equal copy.
  if (has_holes(opened.get(), file.state)) file.reserved = reserved_extents(opened.get());
  for (Extent& extent : file.reserved)
    extent.end = std::min(extent.end, static_cast<off_t>(file.state.size));
  std::erase_if(file.reserved, [](const Extent& extent) { return extent.end <= extent.start; });
  if (file.reserved.size() > reserved_extents_max) return {};
  open_[path] = std::move(opened);
  return file;
}

// The return renames a directory as a whole, and closes it before any file appears in it.
bool EarlySender::add_directory(const std::string& path, const FileStates& found,
                                const Lists& lists) {
  if (directories_.contains(path)) return directories_.at(path);
  std::optional<OfferedFile> directory;
  if (path == "." || add_directory(local::directory_of(path), found, lists))
    directory = describe(path, lists);
  const FileState* first = find(lists.baseline, path);
  const bool may_go =
      directory && S_ISDIR(directory->state.mode) && directory->old_path.empty() &&
      (!directory->left || ((directory->has_kept_inode || path == ".") && first != nullptr &&
                            have_equal_rights(directory->state, *first)));
  if (may_go) offer_.push_back(std::move(*directory));
  return directories_[path] = may_go;
}

void EarlySender::add_file(const std::string& path, const FileStates& found, const Lists& lists) {
  const auto sent = sent_.find(path);
  if (!add_directory(local::directory_of(path), found, lists)) return;
  std::optional<OfferedFile> file = describe(path, lists);
  if (!file || !S_ISREG(file->state.mode)) return;
  if (sent != sent_.end() && sent->second.taken) {
    file->has_kept_inode = identity_of(file->state) == identity_of(*sent->second.taken);
  } else if (!file->left) {  // an earlier store may have sent it
    file->has_kept_inode = file->state.born <= stored_.record.activated;
  }
  offer_.push_back(std::move(*file));
}

// A node that has never answered has no copies, and is not barred on their account.
Result<> EarlySender::send(Stream& stream) {
  if (!has_offered_) FERRY_TRY(local::note_early_copies(stored_));
  has_offered_ = true;
  std::erase_if(offer_, [this](const OfferedFile& file) {
    return open_.contains(file.path) && !open_.at(file.path) &&
           !local::open_below(top_.get(), file.path, O_PATH);
  });
  FERRY_TRY(send_message(stream, stored_.record.root));
  FERRY_TRY(send_message(stream, stored_.record.generation));
  FERRY_TRY(send_each(stream, offer_));
  std::vector<std::string> lost = FERRY_TRY(receive_each<std::string>(stream));
  std::erase_if(lost, [this](const std::string& path) {
    return local::open_below(top_.get(), path, O_PATH) || !local::has_vanished(errno);
  });
  FERRY_TRY(send_each(stream, lost));
  while (const auto index = FERRY_TRY(receive_message<std::optional<std::uint64_t>>(stream))) {
    if (*index >= offer_.size() || !open_.contains(offer_[*index].path))
      return fail("a file was asked for that was not offered");
    const OfferedFile& file = offer_[*index];
    const std::chrono::duration<double> pause(static_cast<double>(file.state.size) /
                                              early_bytes_per_second);
    sent_[file.path].next_offer = Clock::now() + std::chrono::duration_cast<Duration>(pause);
    const auto open = [&] { return open_offered(top_.get(), open_.at(file.path), file); };
    FERRY_TRY(send_contents(stream, open, file.state));
  }
  has_sent_ = true;
  return {};
}

void EarlySender::finish(const std::vector<std::string>& taken) {
  open_.clear();
  const std::vector<OfferedFile> offer = std::exchange(offer_, {});
  if (!std::exchange(has_sent_, false)) {
    last_look_ = {};  // so that the next look finds it all again, and the lost names too
    return;
  }
  for (const OfferedFile& file : offer) {
    if (S_ISDIR(file.state.mode)) continue;
    Sent& sent = sent_[file.path];
    sent.offered = file.state;
    sent.next_offer = std::max(sent.next_offer, Clock::now());
    const bool was_taken = std::ranges::count(taken, file.path) > 0;
    if (was_taken) sent.taken = file.state;
    has_waiting_files_ |= !was_taken;
  }
}

}  // namespace ferry::image::home
