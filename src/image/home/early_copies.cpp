// A round of early copies, on the first node.
#include "image/home/early_copies.h"

#include <fcntl.h>

#include "base/log.h"
#include "image/home/early_drafts.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using local::directory_of;
using Reply = Answer::Kind;

Answer declined(std::string reason) {
  return {Reply::declined, std::move(reason)};
}

bool draft_starts_with(int draft, const FileState& earlier) {
  local::Status start = local::status_at(draft, "").value_or(local::Status());
  if (start.size < earlier.size) return false;
  start.size = earlier.size;
  const Result<FileState> state = local::read_state_at(draft, start, "an early copy");
  return state && have_equal_contents(*state, earlier);
}

// Gives the state that the copy will have.
Result<FileState> finish_draft(int draft, const OfferedFile& file) {
  for (const Extent& extent : file.reserved) {
    if (fallocate(draft, FALLOC_FL_KEEP_SIZE, extent.start, extent.size()) != 0)
      return fail_errno("cannot reserve its space");
  }
  FERRY_TRY(give_offered_properties(draft, file));
  const std::optional<local::Status> status = local::status_at(draft, "");
  if (!status) return fail_errno("cannot read its copy");
  return local::read_state_at(draft, *status, file.path);
}

// What has been written over seconds, a little at a time, is a log. Anything else that grows is a
// file that is half written. Only a digest from the look shows that its start is still that of
// then.
bool counts_as_finished(const OfferedFile& file, Progress progress) {
  return progress == Progress::resting ||
         (progress == Progress::growing_slowly && file.has_waited && file.has_digest);
}

class EarlyRound {
 public:
  EarlyRound(EarlyRoot& root, Stream& stream, std::vector<OfferedFile> offer,
             const std::set<std::string>& lost, const FileStates& removed)
      : root_(root),
        stream_(stream),
        offer_(std::move(offer)),
        lost_(lost),
        removed_(removed),
        answers_(offer_.size()) {
    for (const OfferedFile& file : offer_) offered_.insert(file.path);
  }

  Result<> run(EarlyRoom room, EarlyDrafts drafts) {
    root_.follow_linked_copies(offer_);
    for (std::size_t index = 0; index < offer_.size(); ++index) {
      if (!stays_below_root(offer_[index].path)) return fail("a path leads out of its root");
      judge(index);
    }
    for (const Unit& unit : units_) {
      if (!must_wait_) FERRY_TRY(stage(unit, room, drafts));
    }
    FERRY_TRY(send_message(stream_, std::optional<std::uint64_t>()));
    if (const Result<> done = conclude(drafts); !done) decline_the_rest(done.error());
    FERRY_TRY(send_each(stream_, answers_));
    FERRY_TRY(send_each(stream_, root_.freed_names()));
    return send_message(stream_, must_wait_);
  }

 private:
  struct Wanted {
    std::size_t index = 0;
    std::optional<FileState> here;  // the version that has the name, with its digest
    bool is_same_file = false;      // as that
  };
  // A file in a directory that the node has, or a directory that it lacks and all that is in it.
  struct Unit {
    std::vector<Wanted> members;
    std::string obstacle;
    bool is_in_flux = false;
    bool replaces = false;  // an earlier directory of copies
  };

  Result<> conclude(EarlyDrafts& drafts) {
    if (must_wait_) return root_.save();
    FERRY_TRY(drafts.publish());
    root_.withdraw(without_last_versions());
    if (const Result<> freed = root_.free_names(removed_, time_of_last_unsent()); !freed)
      log_debug("files: no removal goes ahead: {}", freed.error().message);
    root_.forget_settled_links(offered_);
    return root_.save();
  }

  // The user must hear of a disk that is too full even for the list.
  void decline_the_rest(const Error& error) {
    for (Answer& answer : answers_) {
      if (answer.kind == Reply::postponed && !must_wait_) answer = declined(error.message);
    }
  }

  void judge(std::size_t index) {
    const OfferedFile& file = offer_[index];
    const std::string above = directory_of(file.path);
    if (file.path != "." && !directories_.contains(above)) {
      answers_[index].kind = refusals_[above];  // the user hears of that directory
    } else if (file.path != "." && directories_.at(above)) {
      join_new_directory(index, *directories_.at(above));
    } else if (S_ISDIR(file.state.mode)) {
      judge_directory(index);
    } else if (const std::optional<Wanted> wanted = judge_file(index, nullptr)) {
      units_.push_back({{*wanted}});
    }
    if (S_ISDIR(file.state.mode)) refusals_[file.path] = answers_[index].kind;
  }

  // The group has another directory under that name, and the offer has all that is in it.
  bool is_replaced(const OfferedFile& file, const FileState& here) const {
    return root_.has_copy(file.path, here) && !root_.find(file.path)->is_copy_of(file.lineage) &&
           std::ranges::all_of(root_.names_within(file.path), [this](const std::string& path) {
             return offered_.contains(path) || lost_.contains(path);
           });
  }

  // One that the script has made too serves if it is open to the same people.
  void judge_directory(std::size_t index) {
    const OfferedFile& file = offer_[index];
    const std::optional<FileState> here = root_.look(file.path);
    if (file.progress == Progress::gone) {
      must_wait_ |= !file.has_waited;
      answers_[index].kind = Reply::busy;
    } else if (!file.obstacle.empty()) {
      answers_[index] = declined(file.obstacle);
    } else if (!file.left && (!here || is_replaced(file, *here))) {
      directories_[file.path] = units_.size();
      units_.push_back({{{index}}});
      if (here && !root_.has_only_idle_copies(file.path))
        units_.back().obstacle =
            "that directory was made anew, and is in use or has been changed there";
      units_.back().replaces = here.has_value();
    } else if (here && (file.left ? identity_of(*here) == identity_of(*file.left) &&
                                        (here->mode & ~file.left->mode & ACCESSPERMS) == 0
                                  : have_equal_rights(*here, file.state))) {
      directories_[file.path] = std::nullopt;
      answers_[index].kind = Reply::taken;
      if (file.left) root_.watch_directory(file.path, *here);
      if (root_.has_copy(file.path, *here)) root_.note_lineage(file.path, file.lineage);
    } else {
      answers_[index] = declined("that directory is gone there, or has other rights");
    }
  }

  void join_new_directory(std::size_t index, std::size_t unit_index) {
    const OfferedFile& file = offer_[index];
    Unit& unit = units_[unit_index];
    if (S_ISDIR(file.state.mode) && file.obstacle.empty()) {
      directories_[file.path] = unit_index;
      unit.members.push_back({index});
    } else if (const std::optional<Wanted> wanted = judge_file(index, &unit)) {
      unit.members.push_back(*wanted);
    } else if (answers_[index].kind == Reply::declined) {
      unit.obstacle =
          fmt::format("for {}, {}", file.path, std::exchange(answers_[index].reason, {}));
    }
    unit.is_in_flux |= file.progress == Progress::gone;
  }

  // The script may have taken that very version away.
  bool has_had(const OfferedFile& file, const std::optional<FileState>& here) const {
    const EarlyCopy* copy = root_.find(file.path);
    if (copy == nullptr || !copy->present ||
        (here && !copy->is_used_up && !root_.has_copy(file.path, *here)))
      return false;
    return copy->present->size == file.state.size &&
           copy->present->modified == file.state.modified &&
           (file.has_digest ? have_equal_contents(*copy->present, file.state)
                            : copy->is_copy_of(file.lineage));
  }

  // The return gives the node's own file its new name if somebody here works with it.
  bool may_copy_renamed(const OfferedFile& file) const {
    const std::optional<FileState> old = root_.look(file.old_path);
    if (!old || identity_of(*old) != identity_of(file.old_state))
      return root_.find(file.old_path) != nullptr;
    return (is_untouched(*old, file.old_state) || root_.has_copy(file.old_path, *old)) &&
           root_.is_unshared(file.old_path);
  }

  std::string obstacle_to(const OfferedFile& file, const std::optional<FileState>& here) const {
    if (!file.obstacle.empty()) return file.obstacle;
    if (!here && file.left && root_.find(file.path) == nullptr)
      return "it has been removed or renamed there";
    if (here && (S_ISDIR(here->mode) || here->owner != root_.real().user() ||
                 (!root_.has_copy(file.path, *here) && !is_untouched(*here, file.left))))
      return "it has been changed there too";
    if (here && root_.real().is_open(file.path, local::OpenFor::writing))
      return "a process there has it open for writing";
    if (!file.old_path.empty() && file.old_state.owner != root_.real().user())
      return "it has another owner";
    if (!file.old_path.empty() && !may_copy_renamed(file))
      return "it was renamed, and its old name is in use or has been changed there";
    return "";
  }

  // None if the file has its answer.
  std::optional<Wanted> judge_file(std::size_t index, const Unit* new_directory) {
    const OfferedFile& file = offer_[index];
    const bool is_made_anew = new_directory != nullptr && new_directory->replaces;
    const std::optional<FileState> here = is_made_anew ? std::nullopt : root_.look(file.path);
    if (!is_made_anew && has_had(file, here)) {
      answers_[index].kind = Reply::taken;
      root_.note_lineage(file.path, file.lineage);
      return std::nullopt;
    }
    if (std::string obstacle = obstacle_to(file, here); !obstacle.empty()) {
      answers_[index] = declined(std::move(obstacle));
      return std::nullopt;
    }
    Wanted wanted{index};
    if (here && root_.has_copy(file.path, *here)) {
      wanted.here = root_.find(file.path)->present;
      wanted.is_same_file = root_.find(file.path)->is_copy_of(file.lineage);
      if (wanted.is_same_file) root_.note_lineage(file.path, file.lineage);
    } else if (here) {
      wanted.here = file.left;
      wanted.is_same_file = file.lineage.original == identity_of(*file.left);
    }
    if (counts_as_finished(file, file.progress) || may_extend(wanted, file.progress)) return wanted;
    note_busy(wanted, file.progress, new_directory != nullptr);
    return std::nullopt;
  }

  // A marker in this round may speak for a version of the file that the look has just missed. So
  // the round waits, unless the script's read of that file would fail.
  void note_busy(const Wanted& wanted, Progress progress, bool is_in_new_directory) {
    const OfferedFile& file = offer_[wanted.index];
    answers_[wanted.index].kind = Reply::busy;
    if (progress != Progress::gone) unfinished_.insert(wanted.index);
    if (!wanted.here && !is_in_new_directory) return;
    must_wait_ |= !file.has_waited;
    if (wanted.here && file.has_waited && progress >= Progress::changing)
      answers_[wanted.index].reason = "the ranks keep rewriting it, or have locked it";
  }

  // A link of the script's shows an append, as it would without ferry. Another name that has left
  // with the group must stay as it left. After a move, a file may be the same without a proof.
  bool may_extend(const Wanted& wanted, Progress progress) const {
    const OfferedFile& file = offer_[wanted.index];
    if (!wanted.here || !S_ISREG(wanted.here->mode) || progress >= Progress::changing ||
        file.state.size < wanted.here->size ||
        (wanted.here->size == 0 && !counts_as_finished(file, progress)))
      return false;
    if (root_.real().status_of(file.path).links > 1)
      return wanted.is_same_file && identity_of(*wanted.here) != file.lineage.original;
    return wanted.is_same_file || (file.lineage.on_arrival && !file.lineage.original);
  }

  // A file that the group has rewritten in place keeps its inode for those who have it open, so
  // that waits for the return. So does one that a bind mount shows: if the group has come back, a
  // rename would take the ranks' own mount off it.
  Result<> check_replaceable(const Wanted& wanted) const {
    const std::string& path = offer_[wanted.index].path;
    if (wanted.is_same_file && !root_.is_unshared(path))
      return fail("it was rewritten in place, and is open or has another name there");
    if (wanted.here && root_.real().is_bound(path)) return fail("a bind mount shows it there");
    return {};
  }

  // None if the file is busy. An append would fill a file's holes.
  Result<std::optional<EarlyDraft>> fetch(const Wanted& wanted, int directory, Unit& unit) {
    const OfferedFile& file = offer_[wanted.index];
    EarlyDraft draft{&file, &answers_[wanted.index], {}, file.state, wanted.here};
    draft.next.inode = 0;
    if (!S_ISREG(file.state.mode)) {
      FERRY_TRY(check_replaceable(wanted));
      return std::optional(std::move(draft));
    }
    draft.contents = local::make_early_draft(directory);
    const int contents = draft.contents.get();
    if (!draft.contents) return fail_errno("cannot make a file without a name there");
    FERRY_TRY(send_message(stream_, std::optional<std::uint64_t>(wanted.index)));
    const Progress progress = FERRY_TRY(receive_early_contents(stream_, file, contents));
    draft.next = FERRY_TRY(finish_draft(contents, file));
    draft.is_extension =
        may_extend(wanted, progress) && have_equal_rights(*wanted.here, draft.next) &&
        !has_holes(contents, draft.next) && draft_starts_with(contents, *wanted.here);
    if (draft.is_extension) {
      draft.next.inode = wanted.here->inode;
      draft.next.born = wanted.here->born;
      return std::optional(std::move(draft));
    }
    if (!counts_as_finished(file, progress)) {
      unit.is_in_flux |= progress == Progress::gone;
      note_busy(wanted, progress, unit.members.size() > 1);
      return std::nullopt;
    }
    FERRY_TRY(check_replaceable(wanted));
    if (fsync(contents) != 0) return fail_errno("cannot sync its copy");
    return std::optional(std::move(draft));
  }

  // Gives the number of files, without the directories.
  Result<std::size_t> fetch_all(Unit& unit, EarlyRoom& room, EarlyDrafts& drafts) {
    std::vector<const OfferedFile*> files;
    files.reserve(unit.members.size());
    for (const Wanted& wanted : unit.members) files.push_back(&offer_[wanted.index]);
    const auto directory = root_.open_directory_of(files.front()->path);
    if (!unit.obstacle.empty()) return fail("{}", unit.obstacle);
    if (!room.book(directory.top(), files)) return fail("there is too little room for a copy");
    std::size_t count = 0;
    for (const Wanted& wanted : unit.members) {
      if (must_wait_ || unit.is_in_flux) return 0;
      std::optional<EarlyDraft> draft = FERRY_TRY(fetch(wanted, directory.top(), unit));
      if (!draft) continue;
      count += S_ISDIR(draft->next.mode) ? 0 : 1;
      FERRY_TRY(drafts.add(std::move(*draft)));
    }
    return must_wait_ || unit.is_in_flux ? 0 : count;
  }

  // An error of the stream shows again at the next message.
  Result<> stage(Unit unit, EarlyRoom& room, EarlyDrafts& drafts) {
    FERRY_TRY(drafts.begin_unit(unit.replaces));
    const Result<std::size_t> count = fetch_all(unit, room, drafts);
    if (count && *count > 0) return {};
    drafts.drop_unit();
    for (const Wanted& wanted : unit.members) {
      const bool is_directory = S_ISDIR(offer_[wanted.index].state.mode);
      answers_[wanted.index].kind = !count         ? Reply::declined
                                    : is_directory ? Reply::taken
                                                   : Reply::busy;
    }
    if (!count) answers_[unit.members.front().index].reason = count.error().message;
    return {};
  }

  // A finished file that has not come may be the successor of any that was written before it was
  // made. One that is still being written has replaced nothing.
  Duration time_of_last_unsent() const {
    Duration made = Duration::min();
    for (std::size_t index = 0; index < offer_.size(); ++index) {
      const FileState& file = offer_[index].state;
      if (S_ISDIR(file.mode) || answers_[index].kind == Reply::taken || unfinished_.contains(index))
        continue;
      made = std::max(made,
                      file.born != Duration() ? std::min(file.born, file.modified) : file.modified);
    }
    return made;
  }

  // A directory stays or goes as a whole.
  std::set<std::string> without_last_versions() const {
    std::set<std::string> lost = lost_;
    std::erase_if(lost, [this](const auto& path) { return root_.find(path) == nullptr; });
    const Duration made = time_of_last_unsent();
    std::set<std::string> staying;
    for (const std::string& path : lost) {
      const EarlyCopy* copy = root_.find(path);
      if (copy != nullptr && copy->present && !S_ISDIR(copy->present->mode) &&
          copy->present->modified <= made && !root_.is_missing(path))
        staying.insert(top_among(lost, path));
    }
    const std::set<std::string> all = lost;
    std::erase_if(lost, [&](const auto& path) { return staying.contains(top_among(all, path)); });
    return lost;
  }

  EarlyRoot& root_;
  Stream& stream_;
  const std::vector<OfferedFile> offer_;
  const std::set<std::string>& lost_;  // copies under new names, which the group no longer has
  const FileStates& removed_;          // likewise, what had left
  std::set<std::string> offered_;
  std::vector<Answer> answers_;
  // Those of the offer in which files may get their names. A new one has the index of its unit.
  std::map<std::string, std::optional<std::size_t>> directories_;
  std::map<std::string, Reply> refusals_;  // for what is in the other directories
  std::vector<Unit> units_;
  std::set<std::size_t> unfinished_;  // of the offer
  bool must_wait_ = false;            // for a file to rest
};

}  // namespace

Result<> take_early_copies(const std::string& root, local::MarkId id,
                           const EarlyNeighbours& neighbours, Stream& stream,
                           const std::function<void(std::string_view)>& at_point) {
  const auto generation = FERRY_TRY(receive_message<std::uint32_t>(stream));
  EarlyRoot early = FERRY_TRY(EarlyRoot::open(root, id));
  FERRY_TRY(early.admit_store(generation));
  FERRY_TRY(send_each(stream, early.list().copies));
  FERRY_TRY(send_each(stream, early.freed_names()));
  auto offer = FERRY_TRY(receive_each<OfferedFile>(stream));
  const std::set<std::string> new_names = early.new_names();
  std::set<std::string> lost;
  for (const std::string& path : FERRY_TRY(receive_each<std::string>(stream))) {
    if (new_names.contains(path)) lost.insert(path);
  }
  FileStates removed;
  for (const auto& [path, left] : FERRY_TRY(receive_each<local::StateChange>(stream))) {
    if (left && stays_below_root(path)) removed[path] = *left;
  }
  FERRY_TRY(EarlyRound(early, stream, std::move(offer), lost, removed)
                .run({early, neighbours, lost}, {early, at_point}));
  return receive_message<bool>(stream).map([](bool) {});
}

}  // namespace ferry::image::home
