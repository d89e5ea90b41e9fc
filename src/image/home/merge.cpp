// The table of docs/reference/files-go-home.md, for each name that the group has.
#include "image/home/placement.h"
#include "image/local/parallel.h"

namespace ferry::image::home {
namespace {

class NameMerger {
 public:
  NameMerger(Planning& planning, const std::string& path, Slot& slot)
      : planning_(planning),
        given_(planning.given),
        path_(path),
        slot_(slot),
        after_(planning.after.at(path)),
        detail_(planning.detail_of(path)),
        before_(is_directory(slot.before) == is_directory(&after_) ? slot.before : nullptr) {}

  // Input that only lay there, on a disk that was in the job's hands all along, is not read.
  bool needs_a_look() const {
    return before_ == nullptr || is_touched() || !has_kept_inode() || may_be_output() ||
           should_restore() || is_revived() || has_later_rights(planning_, path_);
  }

  Result<> run() {
    if (!needs_a_look()) return {};
    const FileState* here = FERRY_TRY(planning_.tree.read(slot_));
    FERRY_TRY(adjust_renamed_original());
    if (is_directory(&after_)) return merge_directory(here);
    if (here != nullptr) adjust_duplicate(*here);
    if (before_ == nullptr || !have_equal_contents(after_, *before_) ||
        (here == nullptr && is_revived()))
      return merge_changed_file(here);
    if (here == nullptr) return merge_missing_file();
    return have_equal_contents(*here, after_) ? merge_equal_file(*here) : merge_other_file(*here);
  }

 private:
  bool is_touched() const {
    return !is_unchanged(*before_, after_) || detail_.metadata.restrictions != 0;
  }
  bool is_rewritten() const { return after_.modified != before_->modified; }  // or only touched
  bool has_kept_inode() const { return detail_.original == identity_of(*before_); }
  bool may_be_output() const { return before_->changed >= given_.job_started; }
  bool is_decided() const { return given_.earlier.changed.contains(path_); }  // by another copy
  // Whether what the node has done to this name was the work of its users, and of no prolog or
  // boot.
  bool is_kept() const {
    return planning_.site == Site::kept || (given_.used_up_paths.contains(path_) &&
                                            !planning_.has_gone_back && !planning_.has_new_root);
  }
  bool should_restore() const { return !is_kept() && !is_decided(); }
  bool may_change_name() const {
    return slot_.parent == nullptr || planning_.may_change_names_in(*slot_.parent);
  }

  bool is_duplicate(const FileState& here) const {
    return is_version(here, find(given_.earlier.named, path_));
  }

  // The copy that has made a name has no earlier inode to compare with. It has broken a link if its
  // file is younger than the duplicate, and has fewer names.
  bool has_replaced_duplicate() const {
    return detail_.was_replaced || has_later_links() ||
           (detail_.is_new && after_.born > given_.earlier.named.at(path_).born &&
            detail_.links < planning_.real.status_of(slot_.real_path).links);
  }

  // Only the ledger knows of a link that was made or broken before the last move.
  bool has_later_links() const {
    const local::Version as_link = local::version_as_link(path_, after_);
    const local::Ledger& ledger = planning_.plan.history.ledger;
    return ledger.is_present(as_link) == (detail_.links > 1) &&
           ledger.is_present(as_link) != given_.earlier.ledger.is_present(as_link);
  }

  // An earlier copy has given the name up, and did not know of this version.
  bool is_revived() const {
    const local::Version version = version_of(path_, after_);
    return is_decided() && !given_.earlier.ledger.is_present(version) &&
           planning_.plan.history.ledger.is_present(version);
  }

  // Only a digest of the attributes that left is known, so two sets of changes cannot be joined.
  bool do_attributes_clash(const FileState& here) const {
    return planning_.site != Site::foreign && has_kept_inode() && slot_.holds_original() &&
           std::set{before_->attributes_digest, after_.attributes_digest, here.attributes_digest}
                   .size() == 3;
  }

  // Rights belong to the file, whatever name the node has given it.
  Result<> adjust_renamed_original() {
    if (before_ == nullptr || !has_kept_inode() || !have_equal_contents(after_, *before_) ||
        have_equal_rights(after_, *before_) || !FERRY_TRY(is_under_another_name()))
      return {};
    Slot renamed = *slot_.renamed_to;
    renamed.before = before_;
    adjust(planning_, path_, renamed);
    return {};
  }

  void adjust_duplicate(const FileState& here) {
    if (!is_duplicate(here) || !has_later_rights(planning_, path_)) return;
    const FileState* const left = std::exchange(slot_.before, &given_.earlier.named.at(path_));
    adjust(planning_, path_, slot_);
    slot_.before = left;
  }

  Result<> leave_in_store() {
    planning_.plan.unsaved.push_back(path_);
    return {};
  }

  // A return that was cut short has made the directory, and not yet given it its rights.
  Result<bool> is_half_made(const FileState* here) const {
    if (before_ != nullptr || planning_.site != Site::regained || slot_.parent == nullptr ||
        slot_.real_path.empty() || !is_directory(here) || (here->mode & ACCESSPERMS) != S_IRWXU ||
        have_equal_rights(*here, after_) || here->owner != planning_.real.user() ||
        given_.earlier.named.contains(path_))
      return false;
    return FERRY_TRY(entries_of(planning_, slot_)).empty();
  }

  Result<> merge_directory(const FileState* here) {
    if (before_ != nullptr && is_directory(here)) {
      if (do_attributes_clash(*here)) FERRY_TRY(leave_in_store());
      adjust(planning_, path_, slot_);
      return {};
    }
    // The copy that has made a directory has its latest rights, unless another has changed them.
    if (detail_.has_new_rights) planning_.plan.history.written[path_] = after_;
    const bool has_latest_rights =
        detail_.has_new_rights || (detail_.was_replaced && !given_.earlier.written.contains(path_));
    if (is_directory(here) && has_latest_rights && is_duplicate(*here)) {
      slot_.before = find(given_.earlier.named, path_);
      adjust(planning_, path_, slot_);
    }
    if (FERRY_TRY(is_half_made(here))) planning_.tree.remove(slot_);
    const bool is_lost = here == nullptr && should_restore() && slot_.renamed_to == nullptr;
    if (before_ != nullptr && !is_revived() && !is_lost) return {};
    if (!may_change_name()) return leave_in_store();
    note_renames_on_node(planning_, slot_);
    return provide_directory(planning_, path_).map([](const auto&) {});
  }

  Result<> merge_changed_file(const FileState* here) {
    planning_.plan.history.changed.insert(path_);
    planning_.plan.history.restored.erase(path_);
    note_renames_on_node(planning_, slot_);
    if (before_ != nullptr && here != nullptr && planning_.site != Site::foreign &&
        !planning_.brought.contains(path_) &&
        (slot_.holds_original() || has_fit_directories(planning_, slot_))) {
      const bool must_stay = is_version(*here, before_) && given_.paths_to_keep.contains(path_);
      if (is_version(*here, before_) && !must_stay) return update(*here);
      if (have_equal_contents(*here, after_)) return merge_equal_changes(*here);
      if (must_stay || given_.half_written.contains(identity_of(*here)))
        FERRY_TRY(set_aside(planning_, slot_));
    }
    if (!may_change_name()) return leave_in_store();
    if (here == nullptr || slot_.real_path.empty() || !is_duplicate(*here) ||
        !have_equal_contents(*here, after_))
      return bring(planning_, path_);
    if (!has_replaced_duplicate())  // another owner is then one that a rank has given it
      return is_strangers(planning_, *here, after_) ? Result<>() : bring(planning_, path_);
    put(planning_, path_, slot_);
    return {};
  }

  // Two equal appends are two. A return that is repeated meets its own work with the group's time,
  // unless it could not set that.
  Result<> merge_equal_changes(const FileState& here) {
    if (here.modified != after_.modified && has_kept_inode() && planning_.has_only_grown(slot_) &&
        planning_.owns(here) && !planning_.real.is_restricted(slot_.real_path) &&
        !given_.half_written.contains(identity_of(here)))
      return put_beside(planning_, path_, slot_);
    adjust(planning_, path_, slot_);
    return bring(planning_, path_);
  }

  // The node has the contents that left.
  Result<> update(const FileState& here) {
    if (do_attributes_clash(here)) return put_beside(planning_, path_, slot_);
    if (needs_own_inode(here)) {
      if (may_have_barred_reader(here)) return put_in_new_inode(here);
      rewrite(planning_, path_, slot_, *before_);
    } else if (may_change_name() && !was_never_writable(here)) {
      put(planning_, path_, slot_);
    } else {
      return leave_in_store();
    }
    return {};
  }

  bool may_have_barred_somebody() const {
    constexpr std::uint32_t others = S_IRGRP | S_IROTH;
    if ((after_.mode & others) == others) return false;
    if (after_.owner != before_->owner || (before_->mode & ~after_.mode & others) != 0) return true;
    return (before_->mode & others) != 0 &&
           (after_.group != before_->group ||
            after_.attributes_digest != before_->attributes_digest);
  }

  // The node's file has kept its old rights, so a reader may have opened it after the group had
  // closed it. The user's own writer must keep the file, which may be the script's log.
  bool may_have_barred_reader(const FileState& here) const {
    return may_have_barred_somebody() && planning_.owns(here) &&
           !have_equal_contents(here, after_) &&
           planning_.real.is_open(slot_.real_path, local::OpenFor::anything) &&
           !(planning_.has_writer(slot_) && planning_.real.is_written_by_user(slot_.real_path));
  }

  Result<> put_in_new_inode(const FileState& here) {
    if (!may_change_name()) return leave_in_store();
    if ((!have_equal_rights(here, *before_) && !have_equal_rights(here, after_)) ||
        planning_.real.is_restricted(slot_.real_path) ||
        planning_.real.status_of(slot_.real_path).links > detail_.links)
      return put_beside(planning_, path_, slot_);
    if (planning_.has_writer(slot_)) {
      FERRY_TRY(set_aside(planning_, slot_));
      Slot aside = slot_;
      aside.before = before_;
      adjust(planning_, path_, aside);
    }
    put(planning_, path_, *FERRY_TRY(planning_.tree.slot(path_)));
    return {};
  }

  // The copy of another user's file is the user's own.
  bool was_never_writable(const FileState& here) const {
    return has_kept_inode() && slot_.holds_original() && have_equal_rights(here, *before_) &&
           !planning_.real.may_write(slot_.real_path);
  }

  // A rename is all or nothing, so it serves wherever nobody could tell the difference.
  bool needs_own_inode(const FileState& here) const {
    const RealFiles& real = planning_.real;
    if (!given_.can_move_files || !has_kept_inode() || !S_ISREG(here.mode) ||
        !real.may_write(slot_.real_path))
      return false;
    if (!slot_.holds_original()) return planning_.has_writer(slot_);
    // Without a time of birth, the group's file may be a new one, and the node's link a backup.
    if (here.born == Duration() && real.status_of(slot_.real_path).links > detail_.links)
      return false;
    return !have_equal_rights(here, *before_) || !planning_.owns(here) || !may_change_name() ||
           is_shared() || real.is_restricted(slot_.real_path);
  }

  bool is_shared() const {
    return detail_.links > 1 || planning_.real.status_of(slot_.real_path).links > 1 ||
           planning_.real.is_open(slot_.real_path, local::OpenFor::anything) ||
           planning_.real.is_bound(slot_.real_path);
  }

  // From here on, the group has the contents that left.
  Result<> merge_missing_file() {
    if (is_decided()) return {};
    if (!is_rewritten() && FERRY_TRY(is_under_another_name())) return {};
    if (!is_touched() && !should_restore()) {
      if (may_be_output() || !has_kept_inode() || !planning_.versions.before.contains(path_))
        planning_.missing.push_back(path_);
      return {};
    }
    if (!may_change_name()) return leave_in_store();
    if (!is_touched() && planning_.site != Site::foreign) planning_.plan.restored.push_back(path_);
    return restore(planning_, path_);
  }

  Result<bool> is_under_another_name() const {
    const Slot* other = slot_.renamed_to;
    if (other == nullptr || other->path().empty() || !other->holds(identity_of(*before_)))
      return false;
    const FileState* there = FERRY_TRY(planning_.tree.read(other->path()));
    return there != nullptr && there->changed >= before_->changed &&
           (have_equal_contents(*there, after_) ||
            planning_.real.starts_with(other->real_path, after_));
  }

  Result<> merge_equal_file(const FileState& here) {
    if (do_attributes_clash(here)) return put_beside(planning_, path_, slot_);
    if (planning_.site != Site::foreign && !have_equal_rights(after_, *before_)) {
      if (!slot_.holds_original() && here.owner != before_->owner &&
          is_strangers(planning_, here, after_))
        return may_change_name() ? bring(planning_, path_) : leave_in_store();
      if (slot_.holds_original() && !has_kept_inode() && !planning_.owns(here)) return update(here);
    }
    if (slot_.holds_original() && planning_.site != Site::foreign &&
        (has_kept_inode() ? has_other_holes(here) : is_shared()))
      return update(here);
    adjust(planning_, path_, slot_);
    return {};
  }

  // To dig a hole or reserve space sets the time, and no byte. File systems count a little apart.
  bool has_other_holes(const FileState& here) const {
    if (!is_rewritten() || here.modified != before_->modified) return false;
    const auto [less, more] = std::minmax(
        {detail_.allocated_bytes, planning_.real.status_of(slot_.real_path).allocated_bytes});
    return more - less > 64 * kibibyte + more / 1024;
  }

  // The group's version may be the only one, so it goes only if the node's is known to follow it.
  Result<> merge_other_file(const FileState& here) {
    if (is_decided()) return {};
    if (is_version(here, find(given_.earlier.restored, path_)))
      return is_rewritten() || after_.modified > here.modified ? restore(planning_, path_)
                                                               : Result<>();
    if (planning_.site == Site::foreign) return bring(planning_, path_);
    if (is_stale(planning_, slot_, after_) || !FERRY_TRY(is_superseded(here)))
      return may_change_name() ? bring(planning_, path_) : leave_in_store();
    if (slot_.holds_original() && has_kept_inode()) adjust(planning_, path_, slot_);
    if (was_early_copy()) planning_.to_save.push_back(path_);
    return {};
  }

  // Whoever has overwritten it may not have known that it had come.
  bool was_early_copy() const { return is_kept() && given_.early_paths.contains(path_); }

  Result<bool> is_superseded(const FileState& here) {
    if (planning_.has_only_grown(slot_)) return true;
    if (is_rewritten()) return false;
    // Other bytes under the same times come from a mapping, or from a bad disk.
    if (slot_.holds_original() && here.changed == before_->changed && here.size != UINT64_MAX)
      return !planning_.real.has_true_times() || planning_.has_writer(slot_) ||
             std::ranges::count(given_.seal.mapped_inodes, here.inode) > 0;
    if (FERRY_TRY(is_under_another_name())) return true;
    // Whoever has overwritten it may have meant the name that the group has taken it from.
    const bool is_renamed = slot_.real_path != path_;
    if (!may_be_output()) {
      if (planning_.has_new_root || is_renamed) planning_.to_save.push_back(path_);
      return true;
    }
    const bool is_later = here.modified >= before_->modified;
    // An older version in a new inode may be another job's duplicate, in place of a lost file.
    if (is_kept() || planning_.is_under_seal(here)) {
      const bool follows = is_later || here.changed < given_.ranks_left || slot_.holds_original() ||
                           (here.born != Duration() && here.born <= before_->changed);
      if (follows && is_renamed) planning_.to_save.push_back(path_);
      return follows;
    }
    // A prolog may have staged it again, even into the same inode. But it would have closed it.
    if (!planning_.has_writer(slot_)) return false;
    planning_.to_save.push_back(path_);
    return true;
  }

  Planning& planning_;
  const Circumstances& given_;
  const std::string& path_;
  Slot& slot_;
  const FileState& after_;
  const local::FileDetail& detail_;
  const FileState*
      before_;  // null if the name is new, or has gone from a directory to a file or back
};

// Without a move, only one of the two renames of a directory would have worked.
void note_double_renames(Planning& planning) {
  std::map<Identity, std::string> names;
  for (const auto& [path, after] : planning.after) {
    if (is_directory(&after)) names[planning.detail_of(path).original] = path;
  }
  for (const Slot& slot : planning.tree.slots()) {
    if (!is_directory(slot.before) || slot.renamed_to == nullptr || slot.parent == nullptr ||
        slot.parent->renamed_to != nullptr || planning.given.earlier.changed.contains(slot.path()))
      continue;
    const auto name = names.find(identity_of(*slot.before));
    const std::string other = slot.renamed_to->path();
    if (name != names.end() && name->second != slot.path() && name->second != other)
      planning.plan.clashes.push_back(
          {.path = name->second, .other_path = other, .is_renamed = true});
  }
}

// One file after another, a disk would give only a small part of what it can.
Result<> read_ahead(Planning& planning) {
  std::vector<Slot*> slots;
  for (const auto& [path, after] : planning.after) {
    Slot* const slot = FERRY_TRY(planning.tree.slot(path));
    if (slot->file && NameMerger(planning, path, *slot).needs_a_look()) slots.push_back(slot);
  }
  return local::for_each_in_parallel(slots.size(), [&](std::size_t index) {
    return planning.tree.read(*slots[index]).map([](const auto*) {});
  });
}

}  // namespace

Result<> plan_merge(Planning& planning) {
  note_double_renames(planning);
  FERRY_TRY(read_ahead(planning));
  for (const auto& [path, after] : planning.after) {
    Slot& slot = *FERRY_TRY(planning.tree.slot(path));
    FERRY_TRY(NameMerger(planning, path, slot).run());
  }
  return {};
}

}  // namespace ferry::image::home
