#include "image/home/early_sender.h"

#include <fcntl.h>

#include <ranges>

#include "base/log.h"
#include "base/timeouts/home.h"
#include "image/home/free_room.h"
#include "image/home/planning.h"
#include "image/local/decoys.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/removal_times.h"
#include "image/local/store.h"
#include "image/local/tree_sender.h"

namespace ferry::image::home {
namespace {

// So the looks at a store of many files take a small part of a core, and so do the searches for
// writers among many ranks.
constexpr int pause_per_cpu_time = 100;
// The other files of an offer are opened by their names.
constexpr std::size_t held_files_max = 128;
// A file is sent again no sooner than this rate or this share of the time allows, so that a long
// history takes little of the network. The same share holds for the readings of doubtful files.
constexpr double early_bytes_per_second = 16 * mebibyte;
constexpr int pause_per_transfer_time = 20;

Duration cpu_time_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

FileState plain_state(const local::Status& status) {
  return local::state_of(status, {}, 0);
}

std::optional<std::uint64_t> read_digest(int top, const std::string& path,
                                         const local::Status& status) {
  const auto state = open_in_store(top, path, plain_state(status)).and_then([&](const Fd& file) {
    return local::read_state_at(file.get(), status, path);
  });
  return state ? std::optional(state->contents_digest) : std::nullopt;
}

// A rename that has published a file has set its time of change. So has a move, and a later link.
Duration time_of_last_step(const local::Status& status, const local::Record& record) {
  return status.links == 1 && status.times.changed > record.activated ? status.times.changed
                                                                      : status.times.modified;
}

}  // namespace

Result<EarlySender::Look> EarlySender::look(std::span<const int> ranks) {
  const Duration began = cpu_time_of_this_thread();
  search_cpu_time_ = reading_cpu_time_ = {};
  const bool has_news = FERRY_TRY(find_news(ranks));
  if (!has_news) walk_.found.clear();
  const Duration walk_time =
      cpu_time_of_this_thread() - began - search_cpu_time_ - reading_cpu_time_;
  return Look{has_news,
              walk_time * pause_per_cpu_time + reading_cpu_time_ * pause_per_transfer_time};
}

Result<bool> EarlySender::find_news(std::span<const int> ranks) {
  if (!top_) {
    has_offered_ =
        local::has_gone_ahead(FERRY_TRY(local::read_ledger(stored_)), local::Ahead::copies);
    top_ = FERRY_TRY(local::open_guarded(stored_.tree(), O_PATH | O_DIRECTORY));
  }
  walk_ = StoreWalk::of(top_.get(), stored_.record);
  const auto is_recent = [&](const local::Status& status) {
    return !local::is_before_tick_of(answered_until_, status.times.changed);
  };
  const auto is_unsettled = [](const Sent& sent) { return !sent.is_taken || sent.is_doubtful; };
  const auto is_mapped = [this](const local::Status& each) { return writers_.is_mapped(each); };
  const auto all = walk_.found | std::views::values;
  const bool has_changes = std::ranges::any_of(all, is_recent) ||
                           std::ranges::any_of(sent_ | std::views::values, is_unsettled);
  if (has_changes || !gone_since_.empty()) FERRY_TRY(guard_against_cleaners());
  const bool has_true_times = local::has_true_times(top_.get());
  if (has_changes || !has_true_times) find_writers_if_due(ranks);
  if (!has_changes) names_seen_ = walk_.began;
  if (!has_changes && (has_true_times || std::ranges::none_of(all, is_mapped))) return false;
  if (walk_.is_torn && !is_overdue()) {
    waiting_since_ = waiting_since_.value_or(Clock::now());
    return false;
  }
  EarlyOffer offer = FERRY_TRY(EarlyOffer::begin(stored_, top_.get(), freed_));
  note_removals(offer.find_removed(walk_));
  const std::vector<Pending> pending = find_pending(offer);
  // A marker must not pass a file that waits for its turn.
  if (std::ranges::any_of(pending, [this](const Pending& file) {
        const auto sent = sent_.find(file.path);
        return sent != sent_.end() && !sent->second.was_declined &&
               Clock::now() < sent->second.next_transfer;
      }))
    return false;
  const bool may_have_lost_names = std::ranges::any_of(
      all, [&](const local::Status& each) { return S_ISDIR(each.mode) && is_recent(each); });
  if (!needs_round(pending) && !((has_offered_ || !removed_.empty()) && may_have_lost_names)) {
    answered_until_ = walk_.began;
    waiting_since_.reset();
    return false;
  }
  for (const auto& [path, digest, is_doubtful] : pending) {
    OfferedFile& file = offer.add(path, walk_);
    if (digest) file.state.contents_digest = *digest;
    file.has_digest |= digest.has_value();
    if (is_doubtful) doubtful_.insert(path);
  }
  offer_ = offer.finish(walk_);
  hold_files();
  return true;
}

// A cleaner that took such a decoy would end a job that it has not harmed. No cleaner renames a
// file, but one that has removed it may still be on its way to the decoy.
void EarlySender::drop_outlived_decoys() {
  const std::map<std::string, Instant> earlier = std::exchange(gone_since_, {});
  const auto is_outlived = [&](const std::string& path, const FileState& listed) {
    if (walk_.found.contains(path)) return false;
    const Instant since = earlier.contains(path) ? earlier.at(path) : Clock::now();
    gone_since_[path] = since;
    return Clock::now() >= since + timeouts::decoy_linger ||
           std::ranges::any_of(walk_.found | std::views::values, [&](const local::Status& each) {
             return each.id.inode == listed.inode && each.times.born == listed.born;
           });
  };
  if (const Result<> dropped = local::drop_later_decoys(stored_, is_outlived); !dropped)
    log_debug("files: decoys stay: {}", dropped.error().message);
}

// A file has a decoy before it has a copy, or that copy would go when a cleaner takes the file.
Result<> EarlySender::guard_against_cleaners() {
  FERRY_TRY(local::check_intact(stored_));
  drop_outlived_decoys();
  std::vector<local::StateChange> changed;
  for (const auto& [path, status] : walk_.found) {
    if (status.times.changed > stored_.record.activated)
      changed.push_back({path, plain_state(status)});
  }
  if (const Result<> added = local::add_later_decoys(stored_, changed); !added)
    log_debug("files: no decoys: {}", added.error().message);
  return {};
}

// The store's own watch on removals reaches only some hundred directories.
void EarlySender::note_removals(FileStates removed) {
  std::vector<std::string> paths;
  for (const auto& [path, left] : removed) {
    if (!S_ISDIR(left.mode) && !removed_.contains(path)) paths.push_back(path);
  }
  if (names_seen_) local::note_removal_time(stored_, paths, *names_seen_);
  removed_ = std::move(removed);
  names_seen_ = walk_.began;
}

// What a search has cleared stays so, since a later writer sets the file's times. On a tmpfs a
// mapping may not. A write to a log that was open needs no search, and any other change does.
void EarlySender::find_writers_if_due(std::span<const int> ranks) {
  const auto needs_search = [this](const local::Status& status) {
    return S_ISREG(status.mode) && !writers_.is_from_earlier_tick(status) &&
           (!writers_.is_open(status) || writers_.is_locked(status));
  };
  const bool is_due = Clock::now() >= next_search_;
  if (!is_due && std::ranges::none_of(walk_.found | std::views::values, needs_search)) return;
  const Duration began = cpu_time_of_this_thread();
  writers_ = local::Writers(ranks);
  const Duration cpu_time = cpu_time_of_this_thread() - began;
  (is_due ? search_cpu_time_ : reading_cpu_time_) += cpu_time;
  next_search_ = Clock::now() + cpu_time * pause_per_cpu_time;
}

// Size and time prove nothing for a mapping or a long write. So such a file is read at each look,
// and once more when its writers have gone. None if the first node has this version.
std::optional<EarlySender::Pending> EarlySender::check(const std::string& path,
                                                       const EarlyOffer& offer) {
  const local::Status& status = walk_.found.at(path);
  const FileState now = plain_state(status);
  const auto known = sent_.find(path);
  Sent* const sent = known != sent_.end() ? &known->second : nullptr;
  const bool looks_unchanged = sent != nullptr ? sent->is_taken && looks_like(now, sent->offered)
                                               : offer.is_as_it_left(path, now);
  Pending file{path, {}, S_ISREG(status.mode) && !writers_.shows_changes(status)};
  const bool may_differ_unseen = (sent != nullptr && sent->is_doubtful) ||
                                 (writers_.is_mapped(status) && !local::has_true_times(top_.get()));
  if (looks_unchanged && !may_differ_unseen) return std::nullopt;
  if (!looks_unchanged && writers_.is_locked(status)) return file;
  if (S_ISREG(status.mode)) {
    const Duration began = cpu_time_of_this_thread();
    file.digest = file.is_doubtful || looks_unchanged || (sent != nullptr && sent->busy_since)
                      ? read_digest(top_.get(), path, status)
                      : offer.digest_on_arrival(now);
    reading_cpu_time_ += cpu_time_of_this_thread() - began;
  }
  if (!looks_unchanged) return file;
  if (sent == nullptr)
    return file.digest == offer.digest_of_left(path) ? std::nullopt : std::optional(file);
  if (!sent->has_digest || file.digest != sent->offered.contents_digest) return file;
  sent->is_doubtful = file.is_doubtful;
  return std::nullopt;
}

// Files go in the order in which they were finished, so that a marker does not pass the data that
// it speaks for. Within one tick of the clock, the marker is the smaller file.
std::vector<EarlySender::Pending> EarlySender::find_pending(const EarlyOffer& offer) {
  std::erase_if(sent_, [this](const auto& each) {
    return !walk_.found.contains(each.first) || S_ISDIR(walk_.found.at(each.first).mode);
  });
  std::vector<Pending> pending;
  for (const auto& [path, status] : walk_.found) {
    if (S_ISDIR(status.mode) || offer.is_stop_file(path)) continue;
    if (std::optional<Pending> file = check(path, offer)) pending.push_back(std::move(*file));
  }
  std::ranges::stable_sort(pending, {}, [this](const Pending& file) {
    const local::Status& status = walk_.found.at(file.path);
    return std::pair(time_of_last_step(status, stored_.record), UINT64_MAX - status.size);
  });
  return pending;
}

// A version that the node has declined is offered again only now and then, or along with others.
bool EarlySender::needs_round(const std::vector<Pending>& pending) const {
  return std::ranges::any_of(pending, [this](const Pending& file) {
    const auto sent = sent_.find(file.path);
    return sent == sent_.end() || !sent->second.was_declined ||
           !looks_like(plain_state(walk_.found.at(file.path)), sent->second.offered) ||
           Clock::now() >= sent->second.answered + timeouts::early_retry;
  });
}

// A descriptor keeps the room of a file that the ranks remove, and they may need that at once.
void EarlySender::hold_files() {
  constexpr std::uint64_t free_bytes_per_held_byte = 3;
  std::uint64_t needed_bytes = 64 * mebibyte;  // the files may still grow
  for (const OfferedFile& file : offer_) needed_bytes += free_bytes_per_held_byte * file.state.size;
  if (free_bytes_in(top_.get()) < needed_bytes ||
      (local::is_in_memory(top_.get()) && free_memory_bytes_() < needed_bytes))
    return;
  for (const OfferedFile& file : offer_ | std::views::reverse) {
    if (!S_ISREG(file.state.mode) || !file.obstacle.empty() || held_.size() == held_files_max)
      continue;
    if (Result<Fd> opened = open(file)) held_[file.path] = std::move(*opened);
  }
}

Result<Fd> EarlySender::open(const OfferedFile& file) const {
  const auto held = held_.find(file.path);
  if (held == held_.end()) return open_in_store(top_.get(), file.path, file.state);
  return Fd(fcntl(held->second.get(), F_DUPFD_CLOEXEC, 0));
}

bool EarlySender::is_overdue() const {
  return waiting_since_ && Clock::now() >= *waiting_since_ + timeouts::early_patience;
}

// A file that was written during the walk may be later than one that the walk had passed.
void EarlySender::note_progress() {
  for (OfferedFile& file : offer_) {
    const auto sent = sent_.find(file.path);
    const std::optional<Instant> since =
        sent != sent_.end() ? sent->second.busy_since : std::nullopt;
    file.has_waited = is_overdue() || (since && Clock::now() >= *since + timeouts::early_patience);
    if (file.progress == Progress::gone) continue;
    if (S_ISREG(file.state.mode))
      file.progress = progress_of(open(file).value_or(Fd()).get(), file.state);
    if (!S_ISDIR(file.state.mode) && file.state.changed >= walk_.began)
      file.progress = std::max(file.progress, Progress::growing_slowly);
    // Without ferry, the lock would tell the script that the file is not finished.
    if (S_ISREG(file.state.mode) && writers_.is_locked(walk_.found.at(file.path))) {
      file.progress = Progress::changing;
      file.has_waited = true;
    }
    // Only a transfer would show that a mapping is still in use, so two looks must agree first.
    if (since && !sent->second.is_taken && file.has_digest && sent->second.has_digest &&
        file.state.size == sent->second.offered.size &&
        file.state.contents_digest != sent->second.offered.contents_digest &&
        writers_.is_mapped(walk_.found.at(file.path)))
      file.progress = std::max(file.progress, Progress::changing);
    if (sent != sent_.end() && sent->second.was_declined && file.obstacle.empty() &&
        Clock::now() < sent->second.next_transfer)
      file.obstacle = "it has just been declined";
  }
}

// The node may have lost copies, or have one from an earlier store of a file that is as it left.
bool EarlySender::knows_all_of(const std::vector<local::EarlyCopy>& held) {
  std::set<std::string> offered;
  for (const OfferedFile& file : offer_) offered.insert(file.path);
  std::set<std::string> listed;
  bool knows_all = true;
  for (const local::EarlyCopy& copy : held) {
    listed.insert(copy.path);
    const auto now = walk_.found.find(copy.path);
    if (now != walk_.found.end() && !S_ISDIR(now->second.mode) && !copy.is_new &&
        !offered.contains(copy.path))
      knows_all &= !sent_.try_emplace(copy.path).second;
  }
  const auto is_lost = [&](const auto& each) {
    return each.second.is_taken && !listed.contains(each.first);
  };
  return std::erase_if(sent_, is_lost) == 0 && knows_all;
}

// A node that has never answered has no copies, and is not barred on their account.
Result<> EarlySender::send(Stream& stream) {
  if (!has_offered_) FERRY_TRY(local::note_gone_ahead(stored_, local::Ahead::copies));
  has_offered_ = true;
  if (!removed_.empty() && !has_offered_removals_) {
    FERRY_TRY(local::note_gone_ahead(stored_, local::Ahead::removals));
    has_offered_removals_ = true;
  }
  FERRY_TRY(send_message(stream, stored_.record.generation));
  const auto held = FERRY_TRY(receive_each<local::EarlyCopy>(stream));
  const auto assumed = std::exchange(freed_, FERRY_TRY(receive_each<std::string>(stream)));
  std::vector<std::string> lost;
  const bool is_offer_valid = knows_all_of(held) && assumed == freed_;
  if (is_offer_valid) {
    for (const local::EarlyCopy& copy : held) {
      if (is_gone_from_store(top_.get(), copy.path, walk_)) lost.push_back(copy.path);
    }
  } else {
    offer_.clear();
    if (assumed != freed_) names_seen_.reset();  // it has not looked for all that has left
    walk_.began = {};                            // so that the next look finds it all again
  }
  FERRY_TRY(local::check_intact(stored_));  // so the ranks have removed those, and no cleaner
  note_progress();
  FERRY_TRY(send_each(stream, offer_));
  FERRY_TRY(send_each(stream, lost));
  FERRY_TRY(send_each(stream, local::as_changes(is_offer_valid ? removed_ : FileStates())));
  FERRY_TRY(send_files(stream));
  held_.clear();
  const auto answers = FERRY_TRY(receive_each<Answer>(stream));
  if (answers.size() != offer_.size()) return fail("the answers do not fit the offer");
  freed_ = FERRY_TRY(receive_each<std::string>(stream));
  note_answers(answers, FERRY_TRY(receive_message<bool>(stream)));
  return send_message(stream, true);
}

Result<> EarlySender::send_files(Stream& stream) {
  while (const auto index = FERRY_TRY(receive_message<std::optional<std::uint64_t>>(stream))) {
    if (*index >= offer_.size() || !S_ISREG(offer_[*index].state.mode))
      return fail("a file was asked for that was not offered");
    const OfferedFile& file = offer_[*index];
    const Instant began = Clock::now();
    FERRY_TRY(send_early_contents(stream, file, [&] { return open(file); }));
    const std::chrono::duration<double> at_rate(static_cast<double>(file.state.size) /
                                                early_bytes_per_second);
    sent_[file.path].next_transfer =
        began + std::min(std::chrono::duration_cast<Duration>(at_rate),
                         (Clock::now() - began) * pause_per_transfer_time);
  }
  return {};
}

void EarlySender::note_answers(const std::vector<Answer>& answers, bool is_postponed) {
  for (std::size_t index = 0; index < offer_.size(); ++index) {
    const OfferedFile& file = offer_[index];
    const auto& [kind, reason] = answers[index];
    if (!reason.empty() && told_.insert(file.path).second)
      to_tell_.push_back(
          fmt::format("{} ({})", local::joined(stored_.record.root, file.path), reason));
    if (S_ISDIR(file.state.mode)) continue;
    Sent& sent = sent_[file.path];
    sent.offered = file.state;
    sent.has_digest = file.has_digest;
    sent.is_taken = kind == Answer::Kind::taken;
    sent.is_doubtful = doubtful_.contains(file.path);
    sent.was_declined = kind == Answer::Kind::declined;
    sent.answered = Clock::now();
    if (sent.is_taken && file.progress == Progress::resting) sent.busy_since.reset();
    if (kind == Answer::Kind::busy) sent.busy_since = sent.busy_since.value_or(Clock::now());
  }
  if (is_postponed) {
    waiting_since_ = waiting_since_.value_or(Clock::now());
  } else {
    answered_until_ = walk_.began;
    waiting_since_.reset();
  }
}

std::vector<std::string> EarlySender::finish() {
  held_.clear();
  offer_.clear();
  doubtful_.clear();
  walk_.found.clear();
  return std::exchange(to_tell_, {});
}

}  // namespace ferry::image::home
