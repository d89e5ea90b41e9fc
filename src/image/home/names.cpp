// The node's own file gets the group's name for it, so that a process which has it open, or works
// in it, keeps it. Where that cannot be, the later stages see a removal and a new file.
#include "image/home/placement.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using local::directory_of;

class Namer {
 public:
  explicit Namer(Planning& planning) : planning_(planning), tree_(planning.tree) {
    if (planning.site == Site::foreign) return;
    for (const auto& entry : planning.before) originals_.emplace(identity_of(entry.second), &entry);
    for (const auto& [path, state] : planning.after) kept_.insert(original_of(path));
  }

  Result<> run() {
    for (const auto& [path, before] : planning_.before) FERRY_TRY(locate(path, before));
    if (planning_.site == Site::foreign) return {};
    forget_old_links();
    for (const auto& [path, after] : planning_.after) {
      if (path != ".") FERRY_TRY(give_name(path, after));
    }
    note_new_names();
    return {};
  }

 private:
  Identity original_of(const std::string& path) const {
    const Identity original = planning_.detail_of(path).original;
    return planning_.after.contains(path) && originals_.contains(original) ? original : Identity();
  }

  std::string interim_tag() const { return "moving-" + planning_.given.tag; }

  // Whether an earlier plan, which was cut short, has given the file this name.
  bool has_new_name(const Slot& slot) const {
    const std::string path = slot.path();
    const Identity original = original_of(path);
    return original.born != Duration() && slot.holds(original) && !had_name(original, path);
  }

  bool had_name(Identity original, const std::string& path) const {
    const FileState* before = find(planning_.versions.before, path);
    return before != nullptr && identity_of(*before) == original;
  }

  // Those that it did not have when it left.
  Result<std::vector<Slot*>> other_names_of(Identity original) {
    std::vector<Slot*> slots;
    if (original.born == Duration() || planning_.site == Site::foreign) return slots;
    if (!paths_) {
      std::set<std::uint64_t> inodes;
      for (const auto& [identity, entry] : originals_) inodes.insert(identity.inode);
      paths_ = planning_.real.find(inodes);
    }
    for (auto [each, end] = paths_->equal_range(original.inode); each != end; ++each) {
      Slot* const slot = FERRY_TRY(tree_.slot(each->second));
      if (slot->holds(original) && !slot->holds_original() && !had_name(original, each->second))
        slots.push_back(slot);
    }
    return slots;
  }

  // Finds the slot that answers to a name which left: the same name in the same directory, unless
  // an earlier plan has begun to rename it.
  Result<> locate(const std::string& path, const FileState& before) {
    const auto above = places_.find(directory_of(path));
    Slot* slot = nullptr;
    if (above == places_.end()) {
      slot = FERRY_TRY(tree_.slot(path));
    } else if (above->second != nullptr) {
      slot = FERRY_TRY(tree_.child(*above->second, last_name_of(path)));
    }
    if (slot == nullptr || !slot->holds(identity_of(before))) {
      if (slot != nullptr && has_new_name(*slot)) slot = nullptr;
      slot = FERRY_TRY(follow(before, slot));
    }
    places_[path] = slot;
    if (slot == nullptr || slot->holds_original()) return {};
    slot->before = &before;
    if (!slot->holds_original()) return {};
    holders_.emplace(identity_of(before), slot);
    unmoved_.emplace(identity_of(before), slot);
    return {};
  }

  // A rename sets the file's time of change, so an older time shows that the disk has lost one.
  bool has_earlier_name(const Slot& slot, const FileState& before) const {
    const auto is_around = [&](const std::string& path) { return is_within(slot.real_path, path); };
    return slot.file && slot.file->changed < before.changed &&
           would_have_travelled(planning_, slot) &&
           std::ranges::none_of(planning_.given.left_out, is_around);
  }

  Result<Slot*> follow(const FileState& before, Slot* old_slot) {
    const Identity original = identity_of(before);
    const std::vector<Slot*> others = FERRY_TRY(other_names_of(original));
    // A copy of another user's file could not have its owner, and a directory may hold such files.
    for (Slot* const other : others) {
      if ((!is_directory(&before) && planning_.owns(before)) || !has_earlier_name(*other, before))
        continue;
      if (old_slot != nullptr && old_slot->file) {
        // The rename had replaced that file.
        if (old_slot->is_directory() || old_slot->before != nullptr ||
            !has_earlier_name(*old_slot, before))
          break;
        FERRY_TRY(set_aside(planning_, *old_slot));
      }
      return other;
    }
    // If the group has the old name too, its new one is a link, and the node has done the rename.
    const auto rotated = std::ranges::find_if(others, [&](const Slot* other) {
      return !has_new_name(*other) && other->name.find(interim_tag()) == std::string::npos;
    });
    if (old_slot != nullptr && rotated != others.end() &&
        original_of(old_slot->path()) == original) {
      old_slot->renamed_to = *rotated;
      return old_slot;
    }
    for (Slot* const other : others) {
      if (has_new_name(*other) || other->name.find(interim_tag()) != std::string::npos)
        return other;
    }
    if (old_slot != nullptr && !others.empty()) old_slot->renamed_to = others.front();
    return old_slot;
  }

  // What looked like a rename on the node may be an old hard link in a directory that has moved.
  void forget_old_links() {
    for (const auto& [path, slot] : places_) {
      if (slot != nullptr && slot->renamed_to != nullptr && slot->renamed_to->holds_original())
        slot->renamed_to = nullptr;
    }
  }

  Result<> give_name(const std::string& path, const FileState& after) {
    const Identity original = original_of(path);
    if (!original && !is_directory(&after)) return {};
    Slot& target = *FERRY_TRY(tree_.slot(path));
    if (target.before != nullptr && identity_of(*target.before) == original) return {};
    if (original.born != Duration() && target.holds(original)) {
      target.before = &originals_.at(original)->second;
      return {};
    }
    if (!planning_.given.can_move_files) return {};
    // The names in a directory need it at once. A directory that the group has only made anew
    // stays.
    if (is_directory(&after) && (!target.is_directory() || FERRY_TRY(will_move(target)) ||
                                 FERRY_TRY(is_anothers_directory(target, after))))
      FERRY_TRY(make_way(target, after));
    return original ? move_here(path, after, original) : Result<>();
  }

  // A file that was overwritten here is no longer the one that the group has renamed.
  // Nor is a directory whose name the group has used again, if others have worked here by that
  // name. A process within it may have made the changes, but that guess must not cost a file.
  Result<bool> is_intact(Slot& slot) const {
    if (slot.holds_original() && slot.is_directory()) {
      if (has_earlier_name(slot, *slot.before) &&
          !had_name(identity_of(*slot.before), slot.real_path))
        return true;
      const FileState* anew = find(planning_.after, slot.path());
      // A later move gives it another time of birth.
      return !is_directory(anew) ||
             FERRY_TRY(is_undisturbed(slot, std::min(anew->born, anew->modified))) ||
             (FERRY_TRY(has_lost_nothing(slot)) && planning_.real.is_worked_in(slot.real_path));
    }
    const FileState* here = slot.holds_original() ? FERRY_TRY(tree_.read(slot)) : nullptr;
    return here != nullptr && (have_equal_contents(*here, *slot.before) ||
                               (planning_.has_only_grown(slot) &&
                                (slot.before->size > 0 || planning_.has_writer(slot))));
  }

  // A name that is newer than the departure would have set both times of change.
  bool has_stayed_behind(const Slot& slot) const {
    const Slot& directory = *slot.parent;
    return std::ranges::count(planning_.given.left_out, slot.real_path) > 0 ||
           (slot.file && directory.file &&
            std::min(slot.file->changed, directory.file->changed) <= directory.before->changed &&
            !would_have_travelled(planning_, slot));
  }

  // What was written to an empty file before the group used the name again was meant for that file.
  Result<bool> is_undisturbed(Slot& slot, Duration name_reused) const {
    if (!slot.file) return slot.before == nullptr;
    if (!slot.holds_original()) return slot.before == nullptr && has_stayed_behind(slot);
    if (!slot.is_directory()) {
      const bool is_earlier = slot.file->changed < name_reused;
      return FERRY_TRY(is_intact(slot)) || (is_earlier && planning_.has_only_grown(slot));
    }
    FERRY_TRY(entries_of(planning_, slot));
    for (const auto& [name, entry] : slot.children) {
      if (!FERRY_TRY(is_undisturbed(*entry, name_reused))) return false;
    }
    return true;
  }

  Result<bool> has_lost_nothing(Slot& slot) const {
    if (slot.before == nullptr || slot.renamed_to != nullptr) return true;
    if (!slot.holds_original()) return false;
    if (!slot.is_directory()) return slot.before->size == 0 || FERRY_TRY(is_intact(slot));
    for (const auto& [name, entry] : slot.children) {
      if (!FERRY_TRY(has_lost_nothing(*entry))) return false;
    }
    return true;
  }

  // If the group has made it anew, it is the user's.
  Result<bool> is_anothers_directory(Slot& slot, const FileState& after) const {
    if (!slot.file || planning_.owns(*slot.file) || slot.file->owner == after.owner) return false;
    return planning_.real.may_write(slot.real_path) ||
           FERRY_TRY(entries_of(planning_, slot)).empty();
  }

  // Whether the group has the slot's file, but not under this name. After another copy of the root,
  // the ledger must agree, since that copy may have renamed it back.
  Result<bool> will_move(Slot& slot) const {
    if (!slot.holds_original() || slot.parent == nullptr) return false;
    const Identity original = identity_of(*slot.before);
    if (!kept_.contains(original) || original_of(slot.path()) == original ||
        !planning_.may_change_names_in(*slot.parent) || !is_given_up(slot))
      return false;
    return is_intact(slot);
  }

  bool is_given_up(const Slot& slot) const {
    return planning_.given.earlier.ledger.lines().empty() ||
           !planning_.plan.history.ledger.is_present(version_of(slot.real_path, *slot.before));
  }

  Result<> move_here(const std::string& path, const FileState& after, Identity original) {
    Slot* source = nullptr;
    for (auto each = unmoved_.lower_bound(original);
         source == nullptr && each != unmoved_.end() && each->first == original;
         each = unmoved_.erase(each)) {
      if (FERRY_TRY(will_move(*each->second))) source = each->second;
    }
    const bool is_rename = source != nullptr;
    for (auto [each, end] = holders_.equal_range(original); source == nullptr && each != end;
         ++each) {
      if (may_link(*each->second)) source = each->second;
    }
    if (source == nullptr) source = FERRY_TRY(find_rotated(original, after));
    if (source == nullptr || !FERRY_TRY(has_clear_way(path, *source))) return {};
    Slot& occupant = *FERRY_TRY(tree_.slot(path));
    if (!FERRY_TRY(make_way(occupant, after))) return {};
    if (const Slot& directory = *FERRY_TRY(tree_.slot(directory_of(path))); !directory.file)
      note_renames_on_node(planning_, directory);
    FERRY_TRY(provide_directory(planning_, directory_of(path)));
    Slot& target = *FERRY_TRY(tree_.slot(path));
    is_rename ? tree_.rename(*source, target) : tree_.link(*source, target);
    if (source->before == nullptr) target.before = &originals_.at(original)->second;
    return {};
  }

  // The file that the node has renamed, if the group has it under its old name and with equal
  // contents.
  Result<Slot*> find_rotated(Identity original, const FileState& after) {
    const auto& [old_path, before] = *originals_.at(original);
    const Slot* const old = places_.at(old_path);
    if (is_directory(&after) || old == nullptr || old->renamed_to == nullptr ||
        old->renamed_to->path().empty() || original_of(old_path) != original ||
        !have_equal_contents(after, before))
      return nullptr;
    Slot* const slot = FERRY_TRY(tree_.slot(old->renamed_to->path()));
    const FileState* here = FERRY_TRY(tree_.read(*slot));
    return here != nullptr && slot->holds(original) && have_equal_contents(*here, after) &&
                   planning_.real.may_write(slot->real_path)
               ? slot
               : nullptr;
  }

  // The group must have the file under both names, so a write here would have reached the new one
  // too. The kernel may forbid a link to another user's file.
  bool may_link(const Slot& slot) const {
    return !slot.is_directory() && slot.holds_original() && slot.holds(original_of(slot.path())) &&
           planning_.real.may_write(slot.real_path);
  }

  // Whether the directories above the path are there, or can be made.
  Result<bool> has_clear_way(const std::string& path, const Slot& source) {
    const Slot& parent = *FERRY_TRY(tree_.slot(directory_of(path)));
    for (const Slot* above = &parent; above->parent != nullptr; above = above->parent) {
      if (above == &source ||
          (above->file && !can_stand_for(planning_, *above, find(planning_.after, above->path()))))
        return false;
    }
    return planning_.may_change_names_in(parent);
  }

  // Frees a name for `after`, unless one rename can replace its file. False if that has to stay.
  Result<bool> make_way(Slot& slot, const FileState& after) {
    if (!slot.file) return true;
    if (FERRY_TRY(will_move(slot))) return move_away(slot);
    if (!planning_.may_change_names_in(*slot.parent) || !FERRY_TRY(is_as_it_left(slot)))
      return false;
    if (slot.is_directory()) return move_away(slot);
    if (is_directory(&after)) tree_.remove(slot);
    return true;
  }

  Result<bool> is_as_it_left(Slot& slot) {
    const FileState* here = FERRY_TRY(tree_.read(slot));
    if (here == nullptr || !is_version(*here, slot.before) || !is_given_up(slot)) return false;
    if (!slot.is_directory()) return true;
    for (Slot* const entry : FERRY_TRY(entries_of(planning_, slot))) {
      if (!FERRY_TRY(will_move(*entry)) && !FERRY_TRY(is_as_it_left(*entry))) return false;
    }
    return true;
  }

  // Not into the staging directory, which is cleared after a loss of power.
  Result<bool> move_away(Slot& slot) {
    const std::string interim = FERRY_TRY(tree_.second_name(slot.path(), interim_tag()));
    tree_.rename(slot, *FERRY_TRY(tree_.slot(interim)));
    return true;
  }

  void note_new_names() {
    History& history = planning_.plan.history;
    for (const auto& [path, slot] : places_) {
      const std::string now = slot != nullptr ? slot->path() : "";
      if (now == path) continue;
      history.changed.insert(path);
      if (const FileState* after = find(planning_.after, now)) history.named[now] = *after;
    }
    for (const Step& step : tree_.steps_on_names()) {
      if (step.kind == Step::Kind::link) history.named[step.path] = planning_.after.at(step.path);
    }
  }

  Planning& planning_;
  PlannedTree& tree_;
  std::map<Identity, const FileStates::value_type*> originals_;
  std::set<Identity> kept_;                 // the originals that the group still has
  std::map<std::string, Slot*> places_;     // by the path that left; null if it has none
  std::multimap<Identity, Slot*> holders_;  // of the originals
  std::multimap<Identity, Slot*> unmoved_;  // those of them that may yet be renamed
  std::optional<std::multimap<std::uint64_t, std::string>> paths_;  // the node's, by inode
};

}  // namespace

Result<> plan_names(Planning& planning) {
  return Namer(planning).run();
}

}  // namespace ferry::image::home
